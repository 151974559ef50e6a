package runner

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/roamkv/roamkv/internal/bench/exchange"
	"github.com/roamkv/roamkv/internal/bench/target"
	"github.com/roamkv/roamkv/internal/bench/worker"
	"github.com/roamkv/roamkv/internal/bench/workload"
)

// With real_probe, the first machine checks the nodes as a load balancer would, and publishes their states
// for each period of the traffic. From those, every machine generates the same steps just before they are due.
// See journal/design/real-probe-benchmark.md.

// These are the settings of deploy/haproxy/haproxy.cfg, whose rise is 1.
const (
	checkInterval       = 500 * time.Millisecond
	checkConnectTimeout = 500 * time.Millisecond
	checkAnswerTimeout  = 2 * time.Second
	checkFallCount      = 3
)

const (
	probePeriod = worker.SampleInterval
	// probeLeadTime is how long before a period its states are fixed. It delays the balancer's reaction.
	probeLeadTime = 150 * time.Millisecond
)

// healthChecker holds the balancer's view of the nodes, all of which begin as accepting. It is safe for concurrent use.
type healthChecker struct {
	mutex  sync.Mutex
	states []workload.ProbeState
	// failureCounts has the number of consecutive failed checks of each node.
	failureCounts []int
}

func newHealthChecker(load *workload.Workload) *healthChecker {
	checker := &healthChecker{states: make([]workload.ProbeState, load.CountAllNodes()), failureCounts: make([]int, load.CountAllNodes())}
	for node := range load.StableNodes {
		checker.states[node] = workload.ProbeDown // It is not behind the balancer.
	}
	return checker
}

func (c *healthChecker) addResult(node int, result workload.ProbeState) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if result != workload.ProbeDown {
		c.states[node], c.failureCounts[node] = result, 0
	} else if c.failureCounts[node]++; c.failureCounts[node] >= checkFallCount {
		c.states[node] = workload.ProbeDown
	}
}

func (c *healthChecker) getStates() []workload.ProbeState {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.states)
}

func (c *healthChecker) countAccepting() (count int) {
	for _, state := range c.getStates() {
		if state == workload.ProbeAccepting {
			count++
		}
	}
	return count
}

func formatProbeItem(period int) string { return fmt.Sprint("probes-", period) }

// runBalancer runs on the first machine until it has published the states for every period, or ctx ends.
func (r *runner) runBalancer(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	var checks sync.WaitGroup
	defer checks.Wait()
	defer cancel()
	checker, prober := newHealthChecker(r.load), r.deployment.(target.Prober)
	for node := r.load.StableNodes; node < r.load.CountAllNodes(); node++ {
		// As in HAProxy, the first checks are spread over one interval, and each later one follows the end of the last.
		firstAt := r.clock.Now() + checkInterval*time.Duration(node)/time.Duration(r.load.CountAllNodes())
		checks.Go(func() {
			for at := firstAt; r.clock.SleepUntil(ctx, at) == nil; at = r.clock.Now() + checkInterval {
				checker.addResult(node, prober.CheckProbe(ctx, target.ProbeRequest{
					Node: node, AcceptingCount: checker.countAccepting(), ConnectTimeout: checkConnectTimeout, AnswerTimeout: checkAnswerTimeout,
				}))
			}
		})
	}
	for at := time.Duration(0); at < r.load.Duration.Duration(); at += probePeriod {
		if err := r.clock.SleepUntil(ctx, r.start+at-probeLeadTime); err != nil {
			return err
		}
		if err := r.exchange.PublishValue(formatProbeItem(int(at/probePeriod)), checker.getStates()); err != nil {
			return err
		}
	}
	return nil
}

// writeProbedSchedule writes the schedule between the times from and until, as the states of its periods arrive.
func (r *runner) writeProbedSchedule(ctx context.Context, from, until time.Duration) error {
	for at := from; at < until; at = at.Truncate(probePeriod) + probePeriod {
		var states []workload.ProbeState
		if err := r.exchange.ReadValue(ctx, exchange.Leader, formatProbeItem(int(at/probePeriod)), &states); err != nil {
			return err
		}
		r.scheduleWriter.SetProbeStates(states)
		if err := r.scheduleWriter.WriteUntil(min(at.Truncate(probePeriod)+probePeriod, until)); err != nil {
			return err
		}
		if !r.plan.IsResumed {
			r.maxScheduleDelay = max(r.maxScheduleDelay, r.clock.Now()-r.start-at)
		}
	}
	return nil
}
