package faulttest

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/frontend/admin"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/test/faulttest/internal/call"
)

// This file has the faults that a cluster in three zones survives with no loss and no operator.
// Each kill is a power loss of the node's machine, which drops its unsynced writes.

var runsAllTwoFailures = flag.Bool("two-failures", false, "run every combination of cluster size, fault and failed nodes in the tests of two failures")

const (
	// largeNodeCount has owner logs with the default settings, and smallNodeCount has none.
	smallNodeCount, largeNodeCount = 9, 24
	twoFailuresPartitionCount      = 64
	// maxFailoverTime and maxRestartTime are the promised times until every key is served.
	maxFailoverTime, maxRestartTime = 3 * time.Second, 10 * time.Second
	// maxOverloadDelay is the longest delay that an overload explains (M16). A longer one fails the test.
	maxOverloadDelay = 4200 * time.Millisecond
	// syncLag is for how long a disk has stopped syncing at a power loss. No node is replaced for less.
	syncLag = 100 * time.Millisecond
)

var buildVolatileBinaries = sync.OnceValues(func() (string, error) {
	directory := filepath.Join(loggingBinaryDirectory, "volatile")
	return directory, buildBinaries(directory, dropUnsyncedWrites, logUnbatchedWrites)
})

// victimKind selects three nodes in different zones. The first two fail, and the third is left with their shared state.
type victimKind struct {
	name          string
	selectVictims func(*cluster, admin.Status) []*node
}

var (
	votersOfPartition = victimKind{"voters", func(c *cluster, status admin.Status) []*node {
		// Prefer the voters with the most coordinators, and of those the coordinators.
		var best []*node
		coordinators := c.listCoordinators(status)
		for _, key := range listKeyOfEachPartition("probe") {
			voters := c.locateKey(key).voters
			if others := excludeNodes(voters, coordinators...); best == nil || len(others) < len(excludeNodes(best, coordinators...)) {
				best = append(excludeNodes(voters, others...), others...)
			}
		}
		return best
	}}
	holdersOfLog = victimKind{"holders", func(c *cluster, status admin.Status) []*node {
		owner := c.pickNode()
		return append([]*node{owner}, excludeNodes(c.listHolders(status, owner), owner)...)
	}}
	leaderAndCoordinators = victimKind{"leader and coordinator", func(c *cluster, status admin.Status) []*node {
		victims := []*node{c.findNode(status.Leader)}
		for _, n := range c.listCoordinators(status) {
			if !slices.ContainsFunc(victims, func(victim *node) bool { return victim.zone == n.zone }) {
				victims = append(victims, n)
			}
		}
		return victims
	}}
)

// twoFailures is one run of a test of this file.
type twoFailures struct {
	*cluster
	status  admin.Status
	victims []*node
	// keys has a record in each partition, and the counters of each node.
	keys []string
	// wasOverloaded is what the leader reported just before the failure.
	wasOverloaded bool
}

// runTwoFailures runs script for each cluster size and victimKind. Without the flag -two-failures, it runs only the named ones.
func runTwoFailures(t *testing.T, defaultNames []string, script func(*twoFailures)) {
	for _, nodeCount := range []int{smallNodeCount, largeNodeCount} {
		for _, kind := range []victimKind{votersOfPartition, holdersOfLog, leaderAndCoordinators} {
			name := fmt.Sprintf("%d nodes, %s", nodeCount, kind.name)
			if nodeCount == smallNodeCount && kind.name == holdersOfLog.name || !*runsAllTwoFailures && !slices.Contains(defaultNames, name) {
				continue
			}
			t.Run(name, func(t *testing.T) {
				runScenario(t, newTwoFailuresOptions(t, nodeCount), func(c *cluster) {
					if nodeCount == largeNodeCount {
						c.waitUntilGrouped()
					}
					f := &twoFailures{cluster: c, status: c.waitUntilBalanced()}
					f.victims = kind.selectVictims(c, f.status)
					c.logEvent("the victims are %v, the leader is %s, and the coordinators are %v", f.victims, f.status.Leader, c.listCoordinators(f.status))
					script(f)
				})
			})
		}
	}
}

func newTwoFailuresOptions(t *testing.T, nodeCount int) clusterOptions {
	if testing.Short() {
		t.Skip("the fault suite does not run with -short")
	}
	directory, err := buildVolatileBinaries()
	require.NoError(t, err)
	return clusterOptions{
		nodeCount: nodeCount, zoneCount: 3, partitionCount: twoFailuresPartitionCount, durability: roamkv.DiskDurability, binaryDirectory: directory,
		isSerial: true, pinsLayout: true, bypassesProxies: nodeCount == largeNodeCount,
	}
}

func listKeyOfEachPartition(prefix string) []string {
	keys, hasher := make([]string, twoFailuresPartitionCount), clustermap.New(clustermap.Settings{PartitionCount: twoFailuresPartitionCount})
	for slices.Contains(keys, "") {
		key := newKey(prefix)
		keys[hasher.HashKey(key)] = key
	}
	return keys
}

// failDuringWrites calls inject while every node increments counters, and the victims a record in each partition.
func (f *twoFailures) failDuringWrites(inject func()) {
	var steps []func()
	var written counters
	for index, key := range listKeyOfEachPartition(counterKeyPrefix) {
		added := &counter{session: f.victims[index%len(f.victims)].openSession(key)}
		written, steps = append(written, added), append(steps, func() {
			added.increment()
			time.Sleep(rand.N(syncLag))
		})
	}
	stopVictims := repeatUntilStopped(steps...)
	f.t.Cleanup(stopVictims)
	others, stopOthers := f.startCounters()
	written.waitForWrites(f.cluster)
	for _, k := range slices.Concat(written, others) {
		f.keys = append(f.keys, k.key)
	}
	f.wasOverloaded = strings.Contains(fmt.Sprint(f.findNode(f.status.Leader).getStatus().Problems), "the cluster is overloaded")
	inject()
	f.unpinLayout()
	// A call to a frozen node returns only after its timeout.
	f.goroutines.Go(stopVictims)
	f.goroutines.Go(stopOthers)
}

// serveEveryKey takes over and writes every key on one of servers, and returns the time from since until the last.
func (f *twoFailures) serveEveryKey(servers []*node, since time.Time) interval {
	var group errgroup.Group
	for _, key := range f.keys {
		group.Go(func() error {
			server := pickOne(servers)
			if _, reply := server.tryOpenSession(key); reply.Outcome != call.Succeeded {
				return fmt.Errorf("%s cannot acquire and write %q: %+v; its status is %+v", server, key, reply, server.getStatus())
			}
			return nil
		})
	}
	require.NoError(f.t, group.Wait())
	f.logEvent("every key is served after %v", time.Since(since))
	return newIntervalSince(since)
}

// requireEveryKeyWithin skips a missed limit if the machine has stalled, or is too small for the cluster. The history is checked either way.
func (f *twoFailures) requireEveryKeyWithin(limit time.Duration, servers []*node, since time.Time) {
	during := f.serveEveryKey(servers, since)
	elapsed := during.end.Sub(since)
	isInTime, description := elapsed <= limit, fmt.Sprintf("every key is served within %v, but it took %v", limit, elapsed)
	isExplainedByOverload := f.wasOverloaded && elapsed <= limit+maxOverloadDelay
	// Only the proxies see a node's silence.
	if !isInTime && (isExplainedByOverload || f.options.bypassesProxies && hasMachineStalled(during)) {
		f.skippedChecks = append(f.skippedChecks, description)
		return
	}
	f.requireUnlessStalled(isInTime, during, description, excludeNodes(f.nodes, servers...)...)
}

// retireAfterRepair waits for three copies and all coordinators without lost, which then never return.
func (f *twoFailures) retireAfterRepair(lost ...*node) {
	observer := f.pickNode(lost...)
	f.waitUntil("the others have all copies and coordinators", func() bool {
		status := observer.getStatus()
		return status.State == admin.StateHealthy && len(status.Nodes) == len(f.nodes)-len(lost)
	})
	for _, n := range lost {
		n.isRetired = true
		n.kill()
	}
}

func TestTwoNodesCrash(t *testing.T) {
	runTwoFailures(t, []string{"9 nodes, voters"}, func(f *twoFailures) {
		lost := f.victims[:2]
		f.failDuringWrites(func() { f.cutPower(lost, lost, rand.N(syncLag)) })
		f.requireEveryKeyWithin(maxFailoverTime, excludeNodes(f.nodes, lost...), time.Now())
		f.retireAfterRepair(lost...)
	})
}

func TestTwoNodesFreeze(t *testing.T) {
	runTwoFailures(t, []string{"9 nodes, leader and coordinator", "24 nodes, holders"}, func(f *twoFailures) {
		lost := f.victims[:2]
		f.failDuringWrites(func() {
			for _, n := range lost {
				n.pause()
			}
		})
		f.requireEveryKeyWithin(maxFailoverTime, excludeNodes(f.nodes, lost...), time.Now())
		f.retireAfterRepair(lost...)
	})
}

func TestTwoNodesRestartWithEmptyDisks(t *testing.T) {
	runTwoFailures(t, []string{"9 nodes, voters"}, func(f *twoFailures) {
		emptied := f.victims[:2]
		f.failDuringWrites(func() { f.killTogether(emptied...) })
		failedAt := time.Now()
		for _, n := range emptied {
			n.wipeDisk()
			n.start()
		}
		f.requireEveryKeyWithin(maxFailoverTime, excludeNodes(f.nodes, emptied...), failedAt)
	})
}

// Without a majority of the coordinators, the node outside the zone restarts.
func TestZoneAndNodeAreLost(t *testing.T) {
	runTwoFailures(t, []string{"9 nodes, leader and coordinator"}, func(f *twoFailures) {
		lost := slices.DeleteFunc(slices.Clone(f.nodes), func(n *node) bool { return n.zone != f.victims[0].zone && n != f.victims[1] })
		f.failDuringWrites(func() { f.cutPower(lost, lost, rand.N(syncLag)) })
		servers, coordinators := excludeNodes(f.nodes, lost...), f.listCoordinators(f.status)
		if 2*len(excludeNodes(coordinators, lost...)) <= len(coordinators) {
			require.Less(f.t, len(f.nodes), largeNodeCount, "a large cluster keeps a majority")
			time.Sleep(faultDuration)
			f.victims[1].start()
		}
		f.serveEveryKey(servers, time.Now())
		f.waitUntil("the remaining zones have three copies", func() bool { return servers[0].getStatus().Health.IsSettled })
	})
}

func TestPowerLossWithOneNodeStayingDown(t *testing.T) {
	runTwoFailures(t, []string{"9 nodes, voters", "24 nodes, leader and coordinator"}, func(f *twoFailures) {
		lost := f.victims[0]
		f.failDuringWrites(func() { f.cutPower(f.nodes, f.victims[1:], syncLag) })
		lost.isRetired = true
		f.startStopped()
		f.requireEveryKeyWithin(maxRestartTime, f.listRunning(), time.Now())
		f.retireAfterRepair(lost)
	})
}

// The old disk has the node's last incarnation, so nothing shows its age. The third victim starts last.
func TestPowerLossWithOldAndEmptyDisk(t *testing.T) {
	runTwoFailures(t, []string{"9 nodes, leader and coordinator"}, func(f *twoFailures) {
		old, empty, last := f.victims[0], f.victims[1], f.victims[2]
		old.saveRunningDisk()
		f.waitUntilHealthy()
		f.failDuringWrites(func() { f.cutPower(f.nodes, f.victims[2:], syncLag) })
		old.restoreDisk()
		empty.wipeDisk()
		last.isRetired = true
		f.startStopped()
		time.Sleep(2 * faultDuration)
		last.isRetired = false
		last.start()
		f.serveEveryKey(f.nodes, time.Now())
	})
}

// M22: the operator follows the advice for two voters that stay down, while the third had stopped syncing.
func TestDeclarationsOfTwoVotersLoseNoWrite(t *testing.T) {
	runScenario(t, newTwoFailuresOptions(t, 6), func(c *cluster) {
		f := &twoFailures{cluster: c, status: c.waitUntilBalanced()}
		f.victims = votersOfPartition.selectVictims(c, f.status)
		lost := f.victims[:2]
		f.failDuringWrites(func() { f.cutPower(f.nodes, f.victims[2:], syncLag) })
		for _, n := range lost {
			n.isRetired = true
		}
		c.startStopped()
		observer := f.victims[2]
		c.waitUntil("the status advises a declaration", func() bool { return strings.Contains(fmt.Sprint(observer.getStatus().Problems), "--disk-lost") })
		var declarations errgroup.Group
		for _, n := range lost {
			declarations.Go(func() error { return observer.runBinary("remove", n.name, "--disk-lost") })
		}
		require.NoError(c.t, declarations.Wait())
		f.serveEveryKey(c.listRunning(), time.Now())
		c.acknowledgeDataLoss() // The third disk could have been old (R23).
		f.retireAfterRepair(lost...)
	})
}
