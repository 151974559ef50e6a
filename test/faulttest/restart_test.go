package faulttest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/frontend/admin"
	"github.com/roamkv/roamkv/internal/protocol/placement"
	"github.com/roamkv/roamkv/test/faulttest/internal/call"
)

// restartChanges alter a stopped node. "old disk" requires an earlier saveDisk.
var restartChanges = []fault{
	{"same disk", func(*node) {}},
	{"old disk", (*node).restoreDisk},
	{"empty disk", (*node).wipeDisk},
	{"corrupt disk", (*node).corruptDisk},
	{"new address", (*node).changeAddress},
}

// saveAllDisks restarts the cluster to copy its disks, and then makes the copies old.
func (c *cluster) saveAllDisks() {
	for _, n := range c.listRunning() {
		n.kill()
		n.saveDisk()
		c.repairAll()
	}
	c.waitForProgress()
}

// Every node takes its turn, so the leader and the other coordinators do too.
func TestRestartEachNode(t *testing.T) {
	t.Parallel()
	for index, change := range restartChanges {
		t.Run(change.name, func(t *testing.T) {
			runScenario(t, clusterOptions{nodeCount: 4, durability: durabilities[index%2]}, func(c *cluster) {
				if change.name == "old disk" {
					c.saveAllDisks()
				}
				for turn, n := range c.nodes {
					n.kill()
					change.inject(n)
					if turn%2 == 1 {
						c.waitUntilExpelled(n)
					}
					c.repairAll()
					c.waitForProgress()
				}
			})
		})
	}
}

// With many partitions, the copies take longer than a restart.
func TestRestartEachReplicaAsSoonAsReady(t *testing.T) {
	t.Parallel()
	for _, change := range []fault{{"same disk", func(*node) {}}, {"empty disk", (*node).wipeDisk}} {
		for _, nodeCount := range []int{3, 5} {
			t.Run(fmt.Sprintf("%s/%d nodes", change.name, nodeCount), func(t *testing.T) {
				runScenario(t, clusterOptions{nodeCount: nodeCount, partitionCount: 4096}, func(c *cluster) {
					for _, n := range c.nodes {
						n.kill()
						change.inject(n)
						n.start()
						n.waitUntilReady()
					}
				})
			})
		}
	}
}

// With few partitions, the restarts follow each other closely.
func TestRestartEachReplicaTwiceAsSoonAsReady(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{3, 5} {
		t.Run(fmt.Sprint(nodeCount, " nodes"), func(t *testing.T) {
			runScenario(t, clusterOptions{nodeCount: nodeCount}, func(c *cluster) {
				for _, n := range slices.Repeat(c.nodes, 2) {
					n.kill()
					n.start()
					n.waitUntilReady()
				}
			})
		})
	}
}

func TestRestartAllNodes(t *testing.T) {
	t.Parallel()
	for _, change := range restartChanges {
		t.Run(change.name, func(t *testing.T) {
			runScenario(t, clusterOptions{nodeCount: 6}, func(c *cluster) {
				// The changed node is the leader, and then a node that is no coordinator.
				for _, isLeader := range []bool{true, false} {
					changed := c.findLeader()
					if !isLeader {
						changed = c.pickNonCoordinator()
					}
					c.killAll()
					changed.saveDisk()
					c.repairAll()
					c.waitForProgress()
					if c.options.durability == roamkv.MemoryDurability {
						// The other copy of its last writes must be synced before that node crashes.
						changed.kill()
					}
					c.killAll()
					change.inject(changed)
					c.repairAll()
					c.waitForProgress()
				}
			})
		})
	}
}

func TestRestartAllNodesOnNewAddresses(t *testing.T) {
	runScenario(t, clusterOptions{partitionCount: 4096}, func(c *cluster) {
		c.killAll()
		for _, n := range c.nodes {
			n.changeAddress()
		}
	})
}

// The bootstrap node's first disk must not start a second cluster, even among as many
// new nodes as the cluster began with, which are all that its join addresses name.
func TestBootstrapNodeOnFirstDisk(t *testing.T) {
	c := createCluster(t, clusterOptions{nodeCount: 3, unstartedCount: 2})
	bootstrapNode, others, unstarted := c.nodes[0], c.nodes[1:3], c.nodes[3:]
	bootstrapNode.saveDisk()
	c.repairAll()
	c.runRound(func(c *cluster) {
		bootstrapNode.kill()
		bootstrapNode.restoreDisk()
		side := append([]*node{bootstrapNode}, unstarted...)
		c.network.isolateNodes(linkDropping, side...)
		c.seeds = side
		for _, n := range side {
			n.isRetired = false
			n.start()
			c.waitUntil(n.name+" answers", func() bool { return n.getStatus().Self.Name != "" })
		}
		time.Sleep(faultDuration)
		for _, n := range side {
			require.Empty(t, n.getStatus().Leader, "%s is in a second cluster beside that of %s", n, others)
		}
	})
}

// The timeout is long, so that any error is a refusal and none is the machine's slowness.
func TestRollingRestartWithDrain(t *testing.T) {
	t.Parallel()
	for index, nodeCount := range []int{3, 5} {
		t.Run(fmt.Sprint(nodeCount, " nodes"), func(t *testing.T) {
			runScenario(t, clusterOptions{nodeCount: nodeCount, durability: durabilities[index], timeout: retryWindow / 2}, func(c *cluster) {
				for _, n := range c.nodes {
					c.drainWithoutErrors(n)
				}
			})
		})
	}
}

func (c *cluster) drainWithoutErrors(drained *node) {
	observer := c.pickNode(drained)
	c.network.resetSilence()
	displaced, kept := drained.openSession(newKey("displaced")), observer.openSession(newKey("kept"))
	startedAt, stopCreating := time.Now(), startCreatingKeys(c.t.Context(), excludeNodes(c.listRunning(), drained))
	drained.beginDrain()
	drained.waitForExit()
	var departures []admin.Departure
	c.waitUntil(observer.name+" sees the departure", func() bool {
		status := observer.getStatus()
		departures = status.Departures
		return status.Self.IsReady && getIncarnation(status, drained) == 0
	})
	c.requireUnlessStalled(len(departures) > 0 && departures[len(departures)-1].Reason == "left", newIntervalSince(startedAt),
		fmt.Sprintf("%s leaves without an expulsion, but the departures are %v", drained, departures))
	c.repairAll()
	c.waitForProgress()

	if failed, isFailed := errors.AsType[*creationError](stopCreating()); isFailed {
		c.requireUnlessStalled(false, failed.during, fmt.Sprint("a drain fails no first write on other nodes, but: ", failed), drained)
	}
	require.Equal(c.t, call.Fenced, displaced.executeUntilAnswered(call.Increment).Outcome)
	isKept := kept.execute(call.Increment).Outcome == call.Succeeded
	c.requireUnlessStalled(isKept, newIntervalSince(startedAt), "a handle on another node outlasts the drain", drained)
	for _, key := range c.load.sharedKeys {
		c.requireNoFailureUnlessStalled(key, func(o *operation) bool {
			return o.Node != drained.name && o.CalledAt.After(startedAt) && o.Reply.IsRetryable() && !c.isErrorOfPreviousRelease(o)
		}, "a drain causes no error on other nodes", drained)
	}
}

// isErrorOfPreviousRelease reports whether o met a provisional token on a node that still runs the
// previous release. That fails the acquire at once, even without a fault (H22).
func (c *cluster) isErrorOfPreviousRelease(o *operation) bool {
	return c.options.isPreviousRelease && strings.Contains(o.Reply.Error, "latest acquire is not known yet") && slices.ContainsFunc(c.nodes, func(n *node) bool {
		return n.name == o.Node && !isCurrentBuild(cmp.Or(n.binaryDirectory, c.options.binaryDirectory))
	})
}

// The lookups of one node arrive after a drain has reconfigured their partitions.
func TestDelayedFirstWritesOutlastDrain(t *testing.T) {
	const writerCount = 32
	runScenario(t, clusterOptions{nodeCount: 7, timeout: retryWindow / 2}, func(c *cluster) {
		drained, origin := c.nodes[len(c.nodes)-2], c.nodes[len(c.nodes)-1]
		// The lease outlasts the delay.
		require.NoError(t, runBinary("configure", "--lease-duration", "5s", "--address", origin.process.Load().httpAddress))
		c.waitForProgress()
		stopCreating := startCreatingKeys(t.Context(), slices.Repeat([]*node{origin}, writerCount))
		c.network.setLinks([]*node{origin}, excludeNodes(c.nodes, origin), linkDelaying)
		drained.beginDrain()
		time.Sleep(time.Second)
		c.network.healLinks()
		drained.waitForExit()

		require.NoError(t, stopCreating())
	})
}

// creationError is the failure of a first write.
type creationError struct {
	error
	during interval
}

// startCreatingKeys keeps the first write of a new key in flight on each of nodes. stop returns the
// first failure outside allowedOutcomes, as a *creationError.
func startCreatingKeys(ctx context.Context, nodes []*node) (stop func() error) {
	ctx, cancel := context.WithCancel(ctx)
	var writers errgroup.Group
	for _, n := range nodes {
		writers.Go(func() error {
			for ctx.Err() == nil {
				key, calledAt := newKey("created"), time.Now()
				if reply := n.attemptCall(call.Request{Action: call.Increment, Key: key}); reply.Outcome != call.Succeeded {
					return &creationError{fmt.Errorf("an increment of %s on %s returned %+v", key, n, reply), newIntervalSince(calledAt)}
				} else if reply.Value != 1 {
					n.cluster.t.Errorf("the first increment of %s returned %d", key, reply.Value)
				}
			}
			return nil
		})
	}
	return func() error {
		cancel()
		return writers.Wait()
	}
}

func TestAddAndRemoveNodes(t *testing.T) {
	runScenario(t, clusterOptions{nodeCount: 3, unstartedCount: 3}, func(c *cluster) {
		for index, removed := range c.nodes[:3] {
			c.nodes[3+index].isRetired = false
			c.repairAll()
			removed.isRetired = true
			removed.kill()
			c.removeNode(removed)
			c.waitUntilHealthy()
			c.waitForProgress()
		}
	})
}

// removeNode repeats the operator's command while it is refused, as it is until the target's lease ends.
func (c *cluster) removeNode(target *node, flags ...string) {
	c.waitUntil("the removal of "+target.name+" succeeds", func() bool {
		err := c.pickNode().runBinary(append([]string{"remove", target.name}, flags...)...)
		c.logEvent("remove %s %q: %v", target, flags, err)
		return err == nil
	})
}

// The third voter's disk could be old, so it is not read alone without the declarations (R4).
func TestLostDisksAfterFullOutage(t *testing.T) {
	runScenario(t, clusterOptions{nodeCount: 9, zoneCount: 3, durability: roamkv.DiskDurability, pinsLayout: true}, func(c *cluster) {
		c.waitUntilBalanced()
		lost := c.locateKey(newKey("targeted")).voters[:2]
		c.killTogether(c.nodes...)
		for _, n := range lost {
			n.isRetired = true
		}
		c.startStopped()
		c.waitUntil("the status names both", func() bool {
			status := c.pickNode().getStatus()
			waiting := status.Health.Waiting
			return status.State == admin.StateUnavailable && len(waiting) == len(lost) && !slices.ContainsFunc(waiting, func(wait placement.Waiting) bool {
				return !slices.Contains(lost, c.findNode(wait.Node)) || !wait.AdvisesDeclaration()
			})
		})
		for _, n := range lost {
			c.removeNode(n, "--disk-lost")
		}
		c.acknowledgeDataLoss()
	})
}
