package simulator

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

var twoFailureSeedCount = flag.Uint64("two-failure-seeds", 4, "number of seeds for each case of two failures")

// twoFailureRun has a record in each partition, whose last write precedes the failures by less than a flush.
type twoFailureRun struct {
	*script
	keys []string
	// victims are two members of one replica set, and oldDisk is a copy of the first one's disk without the last writes.
	victims []*node
	oldDisk *disk
}

// runTwoFailures runs steps under load in three zones, with the production timeouts. From 24 nodes, owners have logs.
func runTwoFailures(t *testing.T, steps func(r *twoFailureRun)) {
	t.Parallel()
	for seed := range *twoFailureSeedCount {
		nodeCount := []int{9, 9, 9, 24}[seed%4]
		t.Run(fmt.Sprintf("seed %d, %d nodes", seed, nodeCount), func(t *testing.T) {
			t.Parallel()
			c, chosen := newCluster(seed, nil), newProductionSettings(nodeCount)
			chosen.zoneCount, chosen.partitionCount, chosen.immediateNoticeRate = fullCopyCount, 12, drawOne(c.random, 0.0, 1)
			chosen.faultPhase = 10 * time.Second // This sets the rate of the workload.
			require.NoError(t, c.catchFailure(func() {
				c.configure(chosen)
				c.startNodes()
				c.awaitHealth()
				r := &twoFailureRun{script: &script{newWorkload(c), t}}
				r.await("a cluster that survives a zone", c.isZoneTolerant)
				r.writeRecords()
				steps(r)
				r.stop()
				r.history.check()
			}))
		})
	}
}

func (r *twoFailureRun) writeRecords() {
	r.start()
	r.runFor(time.Second)
	newest := r.invariants.newest
	members := drawOne(r.random, newest.Partitions...).Voters
	if len(newest.Logs) > 0 && r.drawChance(0.5) {
		members = drawOne(r.random, newest.Logs...).Holders
	}
	r.victims = r.shuffleNodes(func(n *node) bool { return !clustermap.HasReplica(members, n.process.core.Self()) })[:2]
	owners := map[string]*node{}
	for id := range newest.Partitions {
		key := r.listKeysOf(clustermap.PartitionID(id), 1)[0]
		r.keys, owners[key] = append(r.keys, key), drawOne(r.random, drawOne(r.random, r.victims...), drawOne(r.random, r.nodes...))
		r.acquireAndIncrement(owners[key], key)
	}
	r.oldDisk = r.victims[0].disk.clone(0)
	for _, key := range r.keys {
		r.execute(owners[key].process, &operation{key: key, action: actionIncrement})
	}
}

// requireService writes every record through nodes outside failed, within timeout, and requires its earlier writes.
func (r *twoFailureRun) requireService(timeout time.Duration, failed ...*node) {
	deadline, callers := r.now+timeout, r.shuffleNodes(func(n *node) bool { return slices.Contains(failed, n) })
	var reads []*attempt
	for _, key := range r.keys {
		reads = append(reads, r.startOperation(drawOne(r.random, callers...), &operation{key: key}))
	}
	for _, read := range reads {
		require.NoError(r.t, r.awaitResult(read))
		require.EqualValues(r.t, 2, read.operation.result.observed.value, read.operation.key)
	}
	for _, key := range r.keys {
		r.execute(drawOne(r.random, callers...).process, &operation{key: key, action: actionIncrement})
	}
	require.LessOrEqual(r.t, r.now, deadline, "expected every key to be served within %v", timeout)
}

func (r *twoFailureRun) awaitThreeCopies() {
	r.await("three copies", func() bool {
		newest := r.invariants.newest
		return !slices.ContainsFunc(newest.Partitions, func(partition *clustermap.Partition) bool {
			return len(partition.ClosedSets) > 0 || len(partition.Voters) < fullCopyCount ||
				slices.ContainsFunc(partition.Voters, func(voter clustermap.Replica) bool { return !newest.IsMember(voter.Incarnation) })
		})
	})
}

// cutPowerInTurn leaves the leader time to open sets that their members never see.
func (r *twoFailureRun) cutPowerInTurn() {
	maxInterval := drawOne(r.random, 0, time.Millisecond, 10*time.Millisecond)
	for _, n := range r.shuffleNodes(func(*node) bool { return false }) {
		r.stopNode(n, true)
		r.runFor(r.drawDuration(0, maxInterval))
	}
}

func TestAnyTwoNodesFailPermanently(t *testing.T) {
	runTwoFailures(t, func(r *twoFailureRun) {
		for _, n := range r.victims {
			if r.drawChance(0.3) {
				n.process.beginStall(&n.process.paused)
			} else {
				r.stopNode(n, true)
				n.disk = newEmptyDisk()
			}
		}
		r.requireService(3*time.Second, r.victims...)
		r.awaitThreeCopies()
	})
}

func TestTwoNodesRestartOnEmptyDisks(t *testing.T) {
	runTwoFailures(t, func(r *twoFailureRun) {
		for _, n := range r.victims {
			r.stopNode(n, true)
			n.disk = newEmptyDisk()
		}
		r.startNodes()
		r.requireService(3*time.Second, r.victims...)
		r.awaitHealth()
	})
}

func TestZoneAndOneMoreNodeFail(t *testing.T) {
	runTwoFailures(t, func(r *twoFailureRun) {
		coordinators := r.listCoordinators(r.findLeader().process)
		failed := r.shuffleNodes(func(n *node) bool { return n.zone != r.victims[0].zone && n != r.victims[1] })
		r.cutPower(failed...)
		remaining := slices.DeleteFunc(slices.Clone(coordinators), func(n *node) bool { return n.process == nil })
		if len(remaining) < clustermap.WriteQuorumSize(len(coordinators)) {
			r.runFor(2 * time.Second)
			r.startNode(r.victims[1])
		}
		r.requireService(10*time.Second, failed...)
		r.awaitThreeCopies()
	})
}

func TestAllNodesLosePowerAndOneStaysDown(t *testing.T) {
	runTwoFailures(t, func(r *twoFailureRun) {
		r.cutPowerInTurn()
		for _, n := range r.shuffleNodes(func(n *node) bool { return n == r.victims[0] }) {
			r.startNode(n)
			r.runFor(r.drawSkewedDuration(200 * time.Millisecond))
		}
		r.requireService(10*time.Second, r.victims[0])
		r.awaitThreeCopies()
	})
}

// K5.
func TestAllNodesLosePowerAndReturnWithOldAndEmptyDisk(t *testing.T) {
	runTwoFailures(t, func(r *twoFailureRun) {
		r.cutPowerInTurn()
		r.victims[0].disk, r.victims[1].disk = r.oldDisk, newEmptyDisk()
		// The node with the only other copy may be the last to start.
		for _, n := range append(slices.Clone(r.victims), r.shuffleNodes(func(n *node) bool { return slices.Contains(r.victims, n) })...) {
			r.startNode(n)
			r.runFor(r.drawSkewedDuration(500 * time.Millisecond))
		}
		r.requireService(10 * time.Second)
		r.awaitHealth()
	})
}
