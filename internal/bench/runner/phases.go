package runner

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/roamkv/roamkv/internal/bench/exchange"
	"github.com/roamkv/roamkv/internal/bench/measure"
	"github.com/roamkv/roamkv/internal/bench/schedule"
	"github.com/roamkv/roamkv/internal/bench/target"
	"github.com/roamkv/roamkv/internal/bench/worker"
	"github.com/roamkv/roamkv/internal/bench/workload"
)

const (
	// redundancyTimeout limits the wait for full redundancy, before and after the traffic.
	redundancyTimeout = 30 * time.Second
	// homesLeadTime is how long before an event its placement is recorded.
	homesLeadTime = 100 * time.Millisecond
)

func (r *runner) writeSchedules(context.Context) (err error) {
	r.config.Progress.BeginPhase("generating the schedule", 0)
	paths := make(map[int]string)
	for _, node := range r.plan.ListNodes(r.plan.MachineIndex) {
		paths[node] = r.workspace.getSchedulePath(node)
		hasFullHistory := !r.plan.IsResumed || len(r.workspace.listHistories(node)) > 0
		r.supervisors = append(r.supervisors, &supervisor{runner: r, node: node, hasFullHistory: hasFullHistory})
	}
	if r.scheduleWriter, err = schedule.CreateWriter(r.load, paths); err != nil {
		return err
	}
	if end := r.getPrecomputedEnd(); end != workload.Forever {
		return r.scheduleWriter.WriteUntil(end) // extendSchedule continues
	}
	r.schedule, err = r.scheduleWriter.WriteRest()
	return err
}

// isInitial reports whether the node starts before the traffic.
func (s *supervisor) isInitial() bool { return s.node < s.load.Nodes && !s.plan.IsResumed }

func (r *runner) startCluster(ctx context.Context) (err error) {
	ctx, cancel := r.withTimeout(ctx)
	defer cancel()
	r.monitor = newMonitor(r.load, r.clock)
	if len(r.plan.Machines) > 1 && len(r.supervisors) > 0 {
		r.monitor.totals.Machines = []measure.Machine{measureMachineSpeed(r.plan.MachineIndex)}
	}
	var readyCount atomic.Int64
	return r.showProgress("starting the cluster", int64(len(r.supervisors)), readyCount.Load, func() error {
		deployment, err := r.config.Target.Deploy(ctx, r.plan)
		if err != nil {
			return err
		}
		r.deployment = deployment
		if _, hasProbe := deployment.(target.Prober); r.load.RealProbe && !hasProbe {
			return fmt.Errorf("the workload has real_probe, but the target %s has no probe", r.plan.Target)
		}
		return r.forEachNode(ctx, func(ctx context.Context, s *supervisor) error {
			defer readyCount.Add(1)
			if !s.isInitial() {
				return nil
			}
			if err := s.startWorker(0); err != nil {
				return err
			}
			return s.current.Load().runCommand(ctx, worker.Command{Action: worker.Join})
		})
	})
}

func (r *runner) loadRecords(ctx context.Context) error {
	ctx, cancel := r.withTimeout(ctx)
	defer cancel()
	total := int64((r.load.Records + r.load.OfflineRecords) / r.plan.CountNodeMachines())
	return r.showProgress("loading the records", total, func() int64 { return r.monitor.getState().loadedKeys }, func() error {
		err := r.forEachNode(ctx, func(ctx context.Context, s *supervisor) error {
			if !s.isInitial() {
				return nil
			}
			if err := s.current.Load().runCommand(ctx, worker.Command{Action: worker.Load}); err != nil {
				return err
			}
			return s.saveStaleCopy()
		})
		if err != nil {
			return err
		}
		return r.waitUntilRedundant(ctx)
	})
}

// waitForRelease waits until the offline records have left the memory of this machine's nodes.
func (r *runner) waitForRelease(ctx context.Context) error {
	if r.load.OfflineRecords == 0 {
		return nil
	}
	ctx, cancel := r.withTimeout(ctx)
	defer cancel()
	r.config.Progress.BeginPhase("waiting until the offline records have left the memory", 0)
	// Another machine's writes may still add to this one's memory.
	if err := r.waitForMachines(ctx, "written"); err != nil {
		return err
	}
	return r.forEachNode(ctx, func(ctx context.Context, s *supervisor) error {
		if !s.isInitial() {
			return nil
		}
		return s.current.Load().runCommand(ctx, worker.Command{Action: worker.WaitForRelease})
	})
}

// waitUntilRedundant gives up without an error, since the report shows the result.
func (r *runner) waitUntilRedundant(ctx context.Context) error {
	for deadline := r.clock.Now() + redundancyTimeout; r.monitor.getState().health.IsDegraded && r.clock.Now() < deadline; {
		if err := r.clock.SleepUntil(ctx, r.clock.Now()+worker.SampleInterval); err != nil {
			return err
		}
	}
	return nil
}

func (r *runner) runTraffic(ctx context.Context) error {
	r.monitor.setStart(r.start)
	r.hasTrafficBegun.Store(true)
	end := r.start + r.load.Duration.Duration()
	for index := range r.load.Events {
		if eventEnd := r.load.Events[index].GetEnd(); eventEnd != workload.Forever {
			end = max(end, r.start+eventEnd)
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	var observers sync.WaitGroup
	defer observers.Wait()
	defer cancel()
	observers.Go(func() { r.monitor.sampleServers(ctx, r.deployment, r.start) })
	if len(r.supervisors) > 0 {
		observers.Go(func() { r.monitor.sampleMachine(ctx, r.start) })
	}
	for index := range r.load.Events {
		observers.Go(func() { r.recordHomes(ctx, index) })
	}

	description := "running the traffic, from " + r.formatStart()
	getElapsed := func() int64 { return (r.clock.Now() - r.start).Milliseconds() }
	return r.showProgress(description, r.load.Duration.Duration().Milliseconds(), getElapsed, func() error {
		trafficCtx, cancel := r.withFailure(ctx)
		defer cancel()
		trafficCtx, cancel = context.WithTimeout(trafficCtx, end+worker.GracePeriod+r.config.Timeout-r.clock.Now())
		defer cancel()
		var group sync.WaitGroup
		startTask := func(run func(context.Context) error) {
			group.Go(func() {
				if err := run(trafficCtx); err != nil && ctx.Err() == nil {
					r.reportFailure(err)
				}
			})
		}
		startTask(r.extendSchedule)
		if r.load.RealProbe && r.plan.MachineIndex == exchange.Leader {
			startTask(r.runBalancer)
		}
		for _, s := range r.supervisors {
			startTask(s.runTraffic)
		}
		group.Wait()
		// The workers' last samples complete the timeline.
		_ = r.clock.SleepUntil(trafficCtx, end+worker.SampleInterval)
		if r.failure.Load() == nil {
			return nil
		}
		return r.stopTraffic(ctx)
	})
}

// stopTraffic follows a failure.
func (r *runner) stopTraffic(ctx context.Context) (err error) {
	if r.schedule == nil {
		if r.schedule, err = r.scheduleWriter.WriteEnd(); err != nil {
			return err
		}
	}
	return r.forEachNode(ctx, func(ctx context.Context, s *supervisor) error { return s.stopTraffic(ctx) })
}

// formatStart returns the start of the traffic by the wall clock.
func (r *runner) formatStart() string {
	return time.Now().Add(r.start - r.clock.Now()).UTC().Format("15:04:05.000 MST")
}

// recordHomes asks the local nodes in turn for the placement, until one answers.
func (r *runner) recordHomes(ctx context.Context, eventIndex int) {
	event := &r.load.Events[eventIndex]
	at := r.start + event.At.Duration()
	if !event.IsFault() || r.clock.SleepUntil(ctx, at-homesLeadTime) != nil {
		return
	}
	for _, s := range r.supervisors {
		if current := s.getRunningProcess(); current != nil && r.clock.Now() < at+homesLeadTime {
			ctx, cancel := context.WithTimeout(ctx, homesLeadTime/2)
			answer, err := current.sendCommand(worker.Command{Action: worker.GetHomes})(ctx)
			cancel()
			if err == nil && answer.Homes != nil {
				r.homes[eventIndex] = answer.Homes
				return
			}
		}
	}
}

// waitForRedundancy keeps sampling until the last event has been repaired.
func (r *runner) waitForRedundancy(ctx context.Context) error {
	defer func() {
		r.totals = r.monitor.close()
		r.totals.MaxScheduleDelay = r.maxScheduleDelay
		r.totals.Cluster.DiskBytes = measureDirectory(r.plan.DataDirectory)
	}()
	const fullCopyCount = 3
	var lastWindowEnd time.Duration
	survivorCount := r.load.CountAllNodes()
	for _, event := range r.load.Events {
		if event.IsFault() {
			lastWindowEnd = max(lastWindowEnd, event.GetWindowEnd())
		}
		if event.GetEnd() == workload.Forever {
			survivorCount -= len(event.ListNodes())
		}
	}
	if lastWindowEnd == 0 || survivorCount < fullCopyCount || r.failure.Load() != nil {
		return nil
	}
	r.config.Progress.BeginPhase("waiting for redundancy", 0)
	waitCtx, cancel := r.withFailure(ctx)
	defer cancel()
	if r.clock.SleepUntil(waitCtx, r.start+lastWindowEnd) == nil {
		_ = r.waitUntilRedundant(waitCtx) // The run continues after a failure.
	}
	return context.Cause(ctx)
}

// readFinalValues reads every key once. The running nodes each take a range.
func (r *runner) readFinalValues(ctx context.Context) error {
	readCtx, cancel := r.withTimeout(ctx)
	defer cancel()
	ctx, cancel = context.WithTimeout(ctx, 2*r.config.Timeout)
	defer cancel()
	readers := r.finalState.RunningNodes
	getBoundary := func(index int) uint32 {
		return uint32(uint64(r.schedule.KeyCount) * uint64(index) / uint64(len(readers)))
	}
	total := int64(r.schedule.KeyCount) / int64(len(r.finalState.Machines))
	return r.showProgress("reading every record", total, func() int64 { return r.monitor.getState().readKeys }, func() error {
		var group sync.WaitGroup
		for _, s := range r.supervisors {
			if index := slices.Index(readers, s.node); index >= 0 {
				group.Go(func() {
					command := worker.Command{Action: worker.ReadKeys, FirstKey: getBoundary(index), EndKey: getBoundary(index + 1)}
					if err := s.current.Load().runCommand(readCtx, command); err != nil && ctx.Err() == nil {
						r.reportFailure(err)
					}
				})
			}
		}
		group.Wait()
		// The other machines need this one's nodes until they have finished too.
		if err := r.waitForMachines(ctx, "read"); err != nil {
			return err
		}
		return r.stopCluster()
	})
}
