package membership

import (
	"errors"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/protocol/health"
)

var (
	firstSeed = flag.Uint64("first-seed", 0, "first seed of TestRandomFaults")
	seedCount = flag.Uint64("seed-count", 30, "number of seeds of TestRandomFaults")
)

// faultInjector applies random faults within the fault model.
type faultInjector struct {
	*cluster
	oldDisks map[*testNode][][]byte
	// badDiskNode is the one node whose disk may be old or empty.
	badDiskNode *testNode
}

func TestRandomFaults(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runRandomFaults(t, seed)
		})
	}
}

func TestSeedReproducesRun(t *testing.T) {
	for seed := range uint64(3) {
		require.Equal(t, runRandomFaults(t, seed), runRandomFaults(t, seed))
	}
}

// runRandomFaults runs a fault phase and then a phase that must converge. It
// returns the digest of the traffic.
func runRandomFaults(t *testing.T, seed uint64) uint64 {
	c := newCluster(t, seed, 2+int(seed%7), func(config *Config) {
		config.LargeClusterSize, config.LeaseScalingSize, config.FanOut = 4+2*int(seed%2), 6, 2
		config.SuspensionDelay, config.CheckpointInterval = time.Second, time.Duration(1+seed%5)*time.Second
		config.MaxLogEntries, config.MaxHistoryChanges, config.MaxRetiredStarts = 4+int(seed%50), 3, int(seed%3)
	})
	for _, node := range c.nodes {
		node.hardwareRate = 0.976 + 0.048*c.random.Float64()
		node.seeds = nil
		for _, other := range c.nodes {
			node.seeds = append(node.seeds, other.address)
		}
	}
	c.startAll()
	c.waitUntil("there is a leader", func() bool { return c.findLeader() != nil })
	c.maxDelay = time.Duration(c.random.IntN(40)) * time.Millisecond
	c.syncLatency = time.Duration(c.random.IntN(50)) * time.Millisecond
	c.lossRate = 0.1 * c.random.Float64()
	injector := &faultInjector{cluster: c, oldDisks: map[*testNode][][]byte{}}
	for range 60 {
		injector.injectFault()
		c.run(injector.drawDuration(time.Second))
	}
	c.heal()
	c.lossRate = 0
	for _, node := range c.listRunning() {
		node.layer.SetDiskFailed(false)
		node.layer.SetHealth(health.Report{})
		if node.diskError != nil || node.layer.IsDraining() {
			node.diskError = nil
			node.crash()
		}
	}
	c.startAll()
	c.waitUntilStable()
	return c.trace
}

// drawDuration favors short durations, which land inside elections and recoveries.
func (f *faultInjector) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(f.random.Int64N(int64(limit >> f.random.IntN(4))))
}

func (f *faultInjector) injectFault() {
	node := f.nodes[f.random.IntN(len(f.nodes))]
	if leader := f.findLeader(); leader != nil && f.random.IntN(4) == 0 {
		node = leader
	}
	if f.isStable() && f.badDiskNode != nil && f.badDiskNode.layer != nil {
		f.badDiskNode = nil
	}
	if node.layer == nil {
		f.restart(node)
		return
	}
	switch f.random.IntN(20) {
	case 0, 1:
		node.crash()
		node.diskError = nil
	case 2, 3, 4:
		f.restart(node)
	case 5, 6:
		node.pause(f.drawDuration(2 * time.Second))
	case 7:
		f.isolate(f.filterNodes(func(other *testNode) bool { return other == node || f.random.IntN(4) == 0 })...)
	case 8:
		peers := f.filterNodes(func(*testNode) bool { return f.random.IntN(2) == 0 })
		f.shouldDrop = func(sent *packet) bool { return sent.from == node && slices.Contains(peers, sent.to) }
	case 9:
		f.oldDisks[node] = node.disk
	case 10:
		node.layer.Drain()
		f.run(f.drawDuration(time.Second))
		node.layer.Leave()
	case 11:
		node.layer.SetHealth(health.Report{IsInMinority: true})
	case 12:
		node.layer.SetDiskFailed(f.random.IntN(2) == 0)
	case 13:
		node.diskError = errors.New("input/output error")
	case 14:
		for _, node := range f.nodes {
			f.restart(node)
		}
	default:
		f.heal()
		for _, node := range f.nodes {
			if node.layer == nil || !node.layer.HasWorkingDisk() || node.layer.HasLeft() {
				f.restart(node)
			}
		}
		f.run(f.drawDuration(3 * time.Second))
	}
}

func (f *faultInjector) restart(node *testNode) {
	disk := node.disk
	if (f.badDiskNode == nil || f.badDiskNode == node) && f.random.IntN(2) == 0 {
		f.badDiskNode, disk = node, f.oldDisks[node]
	}
	node.diskError = nil
	node.restartWithDisk(disk)
}
