package membership

import (
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/membership/messages"
	"github.com/roamkv/roamkv/internal/testing/knownissue"
)

// startZonedCluster returns a stable cluster. Each letter of zones is the zone of one node.
func startZonedCluster(t *testing.T, zones string) *cluster {
	c := newCluster(t, 1, len(zones), nil)
	for index, node := range c.nodes {
		node.zone = zones[index : index+1]
	}
	c.startAll()
	c.waitUntilPlacedAndStable()
	return c
}

func (c *cluster) hasLeaderAndLeases() bool {
	return c.findLeader() != nil && len(c.filterNodes(func(node *testNode) bool { return !node.hasLease() })) == 0
}

func (c *cluster) restartAllExcept(absent ...*testNode) {
	c.crashAll()
	for _, node := range c.nodes {
		if !slices.Contains(absent, node) {
			node.start()
		}
	}
}

// stopAndSuspend drains and stops a node of three, and waits for its suspension.
func (c *cluster) stopAndSuspend(node *testNode) {
	node.layer.Leave()
	c.waitUntil("the node has left", node.layer.HasLeft)
	node.crash()
	c.waitUntilSuspended(node)
}

func (c *cluster) waitUntilSuspended(node *testNode) {
	c.waitUntil("the node is suspended", func() bool {
		leader := c.findLeader()
		return leader != nil && leader.layer.coordinator.Identity.Starts.IsSuspended(*leader.layer.coordinator.State.Coordinators.Marked.Coordinators.FindByName(node.name))
	})
	c.run(100 * time.Millisecond)
}

// M17.
func TestCoordinatorsSurviveAnyZone(t *testing.T) {
	for zones, expectedCount := range map[string]int{
		"abc": 3, "abca": 3, "abcaaaa": 3, "abcd": 4, "aaaa": 4, "abcab": 5, "aaabbc": 5, "aaaaabcd": 5, "abcabcabc": 6, "abcdef": 5, "aaaaa": 5,
	} {
		t.Run(zones, func(t *testing.T) {
			c := startZonedCluster(t, zones)
			coordinators := c.findLeader().layer.Status().Coordinators
			require.Len(t, coordinators, expectedCount)
			require.Equal(t, expectedCount, c.latestMap.CountExpectedCoordinators())
			zoneCounts := map[string]int{}
			for _, entry := range coordinators {
				zoneCounts[entry.Zone]++
			}
			for zone, count := range zoneCounts {
				require.True(t, len(zoneCounts) == 1 && zones[2] == 'a' || 2*(expectedCount-count) > expectedCount, "zone %s has %d", zone, count)
			}
		})
	}
}

// M17.
func TestRestartElectsLeaderWithoutAnyOneNode(t *testing.T) {
	for _, zones := range []string{"abcd", "abcab", "abcabc", "abcdefg"} {
		for index := range zones {
			t.Run(fmt.Sprintf("%s/%d", zones, index), func(t *testing.T) {
				c := startZonedCluster(t, zones)
				restored := c.nodes[(index+1)%len(zones)]
				oldDisk, oldID, epoch := restored.disk, restored.layer.Status().RaftID, c.latestMap.Epoch
				c.nodes[(index+2)%len(zones)].pause(time.Second)
				c.waitUntil("the map changes", func() bool { return c.latestMap.Epoch > epoch })
				c.run(2 * time.Second)
				c.waitUntilPlacedAndStable()
				// A disk without the log of its Raft ID would count as a second absent coordinator (M6).
				if id := restored.layer.Status().RaftID; id != 0 && id != oldID {
					oldDisk = restored.disk
					c.updateParameters(clustermap.Parameters{MaxKeyBytes: 2048})
				}
				restored.crash()
				restored.disk = oldDisk
				c.restartAllExcept(c.nodes[index])
				c.waitUntil("the others have leases", c.hasLeaderAndLeases)
			})
		}
	}
}

// M6.
func TestCoordinatorWithFullDiskReportsItsLog(t *testing.T) {
	c := startZonedCluster(t, "abc")
	full, restarted := c.listFollowers()[0], c.listFollowers()[1]
	full.diskError = syscall.ENOSPC
	restarted.restartWithDisk(restarted.disk)
	c.waitUntil("the restarted node has a lease", restarted.hasLease)
	full.diskError = nil
	c.waitUntilStable()
}

// M18.
func TestPausedThirdCoordinatorFormsQuorumAfterCrashOfAnother(t *testing.T) {
	for _, pause := range []time.Duration{2 * time.Second, time.Minute} {
		for index := range 6 {
			t.Run(fmt.Sprintf("%v/%d", pause, index), func(t *testing.T) {
				c := startZonedCluster(t, "abc")
				paused, crashed := c.nodes[index%3], c.nodes[(index+1+index/3)%3]
				paused.pause(pause)
				c.run(pause - 100*time.Millisecond)
				crashed.crash()
				c.run(time.Second)
				c.waitUntil("the others have leases", c.hasLeaderAndLeases)
			})
		}
	}
}

// runRejectedLinksThenCrash cuts off one of three nodes by a firewall that refuses connections.
// Another node crashes before the links are repaired.
func runRejectedLinksThenCrash(t *testing.T, hasExitWatchers bool) *cluster {
	c := startZonedCluster(t, "abc")
	isolated, crashed := c.listFollowers()[0], c.listFollowers()[1]
	for _, node := range c.nodes {
		node.layer.Config.HasExitWatcher = hasExitWatchers
		node.layer.Config.IsRefused = func(address string) bool { return (node == isolated) != (address == isolated.address) }
	}
	c.isolate(isolated)
	c.run(2 * time.Second)
	crashed.crash()
	c.heal()
	for _, node := range c.listRunning() {
		node.layer.Config.IsRefused = func(address string) bool { return address == crashed.address }
	}
	c.run(5 * time.Second)
	return c
}

// M18.
func TestRejectedCoordinatorFormsQuorumAfterCrashOfAnother(t *testing.T) {
	require.True(t, runRejectedLinksThenCrash(t, true).hasLeaderAndLeases())
}

func TestRejectedCoordinatorFormsQuorumWithoutExitWatchers(t *testing.T) {
	c := runRejectedLinksThenCrash(t, false)
	knownissue.ExpectFailure(t, "K292", func(t knownissue.T) { require.True(t, c.hasLeaderAndLeases()) })
}

// M18: the successor is promoted first, so there are never only two Raft voters.
func TestThirdCoordinatorIsRemovedAfterItsSuccessorVotes(t *testing.T) {
	c := startZonedCluster(t, "abca")
	c.listFollowers()[0].crash()
	c.waitUntil("the coordinator is replaced", func() bool {
		for _, node := range c.listRunning() {
			require.GreaterOrEqual(t, len(node.layer.GetRegistry().Coordinators.ListRaftVoters()), messages.DefaultRaftVoterCount)
		}
		return c.isStable()
	})
}

// M18.
func TestRestartDoesNotAwaitSuspendedCoordinator(t *testing.T) {
	for name, stopNode := range map[string]func(*cluster, *testNode){
		"drain": (*cluster).stopAndSuspend,
		"exit notice": func(c *cluster, node *testNode) {
			node.crashWithWatcher()()
			c.waitUntilSuspended(node)
		},
		"refused connection": func(c *cluster, node *testNode) {
			node.crash()
			for _, other := range c.listRunning() {
				other.layer.Config.IsRefused = func(address string) bool { return address == node.address }
			}
			c.waitUntilSuspended(node)
		},
		"long silence": func(c *cluster, node *testNode) {
			node.crash()
			c.run(DefaultConfig().SuspensionDelay)
			c.waitUntilSuspended(node)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startZonedCluster(t, "abc")
			stopNode(c, c.nodes[0])
			for _, restarted := range []struct {
				node *testNode
				disk [][]byte
			}{{c.nodes[1], c.nodes[1].disk}, {c.nodes[2], nil}} {
				restarted.node.restartWithDisk(restarted.disk)
				c.waitUntilStable()
			}
			c.restartAllExcept(c.nodes[0])
			c.waitUntilStable()
			c.startAll()
			c.waitUntilStable()
			require.Len(t, c.findLeader().layer.Status().Coordinators, messages.DefaultRaftVoterCount)
		})
	}
}

// M18: the suspended coordinator returns, and commits with one of the others. That one's disk
// then goes back to the time of the suspension.
func TestRaceOldDiskPrecedesEndOfSuspension(t *testing.T) {
	c := startZonedCluster(t, "abc")
	returned, restored, lagging := c.nodes[0], c.nodes[1], c.nodes[2]
	c.stopAndSuspend(returned)
	oldDisk, incarnation := restored.disk, lagging.self
	returned.start()
	c.shouldDrop = func(sent *packet) bool { return sent.to == lagging && c.isRaftMessage(sent, raftpb.MsgApp) }
	c.waitUntil("it has recovered", func() bool { return !returned.layer.coordinator.IsRecovering() })
	c.heal()
	lagging.crash()
	c.waitUntilExpelled(incarnation)
	restored.crash()
	restored.disk = oldDisk
	c.restartAllExcept(returned)
	c.run(3 * time.Second)
	require.Nil(t, c.findLeader())
	c.startAll()
	c.waitUntilStable()
}

// M18: the leader's fence reaches nobody, and the other two go on without it.
func TestRaceFenceIsNotCommitted(t *testing.T) {
	c := newCluster(t, 1, 3, func(config *Config) { config.SuspensionDelay = time.Second })
	c.startAll()
	c.waitUntilPlacedAndStable()
	leader, fenced, restored := c.findLeader(), c.listFollowers()[0], c.listFollowers()[1]
	c.isolate(fenced)
	own, fencedID := leader.layer.coordinator, fenced.layer.coordinator.Identity.ID
	c.waitUntil("the leader has a fence", func() bool { return own.Identity.Starts.GetStart(fencedID).IsFence() })
	c.isolate(leader)
	oldDisk, incarnation := restored.disk, leader.self
	c.waitUntil("the former leader is expelled", func() bool { return !c.latestMap.IsMember(incarnation) })
	c.isolate(fenced)
	restored.restartWithDisk(oldDisk)
	c.run(3 * time.Second)
	require.True(t, restored.layer.coordinator.IsRecovering())
	c.heal()
	c.waitUntilStable()
}

// M19.
func TestDeclarationEndsWaitForAbsentCoordinator(t *testing.T) {
	for name, test := range map[string]struct {
		zones string
		fail  func(*cluster)
	}{
		"three nodes crash":     {"abc", func(c *cluster) { c.restartAllExcept(c.nodes[1]) }},
		"zones of one node":     {"abcaa", func(c *cluster) { c.restartAllExcept(c.nodes[1]) }},
		"a crash during a roll": {"abc", func(c *cluster) { c.stopAndSuspend(c.nodes[0]); c.nodes[1].crash(); c.nodes[0].start() }},
	} {
		t.Run(name, func(t *testing.T) {
			c := startZonedCluster(t, test.zones)
			test.fail(c)
			c.run(3 * time.Second)
			require.Nil(t, c.findLeader())
			caller := c.nodes[len(c.nodes)-1]
			require.Error(t, removeNode(c, caller, c.nodes[1].name, clientapi.RemoveOnly))
			require.Nil(t, c.findLeader())
			require.NoError(t, removeNode(c, caller, c.nodes[1].name, clientapi.DeclareDiskLost))
			c.waitUntilStable()
			c.startAll()
			c.waitUntilStable()
		})
	}
}

func TestThreeCoordinatorsElectLeaderAfterCrashDuringRoll(t *testing.T) {
	c := startZonedCluster(t, "abc")
	c.stopAndSuspend(c.nodes[0])
	c.nodes[1].crash()
	c.nodes[0].start()
	c.run(10 * time.Second)
	knownissue.ExpectFailure(t, "K235", func(t knownissue.T) { require.True(t, c.hasLeaderAndLeases()) })
}

// M19: either absent disk could have an entry that the others lack.
func TestRecoveryNeedsDeclarationForEachAbsentCoordinator(t *testing.T) {
	c := startZonedCluster(t, "abcab")
	c.restartAllExcept(c.nodes[3], c.nodes[4])
	require.Error(t, removeNode(c, c.nodes[0], c.nodes[3].name, clientapi.DeclareDiskLost))
	require.Nil(t, c.findLeader())
	require.NoError(t, removeNode(c, c.nodes[0], c.nodes[4].name, clientapi.DeclareDiskLost))
	c.waitUntilStable()
}

// M19: the two declared coordinators are only cut off, and one of them has a replacement.
func TestDeclarationsMakeNoSecondLeader(t *testing.T) {
	c := startZonedCluster(t, "abc")
	leader, replaced, restarted := c.findLeader(), c.listFollowers()[0], c.listFollowers()[1]
	replacement := c.addNode(replaced.zone)
	replacement.name = replaced.name
	c.isolate(restarted, replacement)
	restarted.restartWithDisk(restarted.disk)
	replacement.start()
	c.run(3 * time.Second)
	require.NotNil(t, replacement.layer.coordinator)
	for _, name := range []string{leader.name, replaced.name, leader.name} {
		_ = removeNode(c, restarted, name, clientapi.DeclareDiskLost)
	}
	require.True(t, restarted.layer.coordinator.IsRecovering())
	require.True(t, replacement.layer.coordinator.IsRecovering())
}

// M19.
func TestRaceDeclarationArrivesInLaterRecovery(t *testing.T) {
	c := startZonedCluster(t, "abc")
	absent := c.nodes[1]
	var delayed []*packet
	c.shouldDrop = func(sent *packet) bool {
		if message, isValid := sent.decode(t).(*messages.CoordinatorMessage); sent.kind == messages.RemovalRequestKind || isValid && message.PayloadKind == messages.DeclarationPayload {
			delayed = append(delayed, sent)
		}
		return false
	}
	c.restartAllExcept(absent)
	c.run(time.Second)
	require.NoError(t, removeNode(c, c.nodes[0], absent.name, clientapi.DeclareDiskLost))
	c.heal()
	c.startAll()
	c.waitUntilPlacedAndStable()

	c.restartAllExcept(absent)
	c.run(time.Second)
	for _, sent := range delayed {
		c.deliver(sent, c.now)
	}
	c.run(3 * time.Second)
	require.Nil(t, c.findLeader())
}

// M19: the declaration precedes the report of a coordinator that is starting too.
func TestDeclarationAwaitsReportOfRunningCoordinator(t *testing.T) {
	c := startZonedCluster(t, "abc")
	declared := c.nodes[1]
	c.restartAllExcept()
	c.shouldDrop = func(sent *packet) bool {
		message, isValid := sent.decode(t).(*messages.CoordinatorMessage)
		return isValid && sent.from == declared && message.IsLogReport()
	}
	c.nodes[0].layer.RemoveNode(declared.name, clientapi.DeclareDiskLost, func(error) {})
	c.run(3 * time.Second)
	require.True(t, c.nodes[0].layer.coordinator.IsRecovering())
}

// M18.
func TestThirdCoordinatorIsRemovedPermanently(t *testing.T) {
	for name, remove := range map[string]func(*cluster, *testNode){
		"decommission": func(c *cluster, node *testNode) {
			node.layer.Decommission()
			node.layer.Drain()
			c.waitUntil("the node drains", func() bool { return node.current.FindMember(node.self).Decommissioning })
			node.layer.Leave()
			c.waitUntil("the node has left", node.layer.HasLeft)
		},
		"removal": func(c *cluster, node *testNode) {
			node.crash()
			require.NoError(c.t, removeNode(c, c.nodes[1], node.name, clientapi.RemoveOnly))
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startZonedCluster(t, "abc")
			remove(c, c.nodes[0])
			require.False(t, slices.ContainsFunc(c.findLeader().layer.Status().Coordinators, func(entry clustermap.Coordinator) bool { return entry.Name == c.nodes[0].name }))
		})
	}
}

// M18: if a full disk could miss the end of a suspension, one old disk would hide it.
func TestSuspensionEndsOnlyAfterBothOthersHaveStoredThat(t *testing.T) {
	c := startZonedCluster(t, "abc")
	returned, full := c.nodes[0], c.nodes[1]
	c.stopAndSuspend(returned)
	full.diskError = syscall.ENOSPC
	returned.start()
	c.run(3 * time.Second)
	require.True(t, returned.layer.coordinator.IsRecovering(), "it recovered without a durable report")
	full.diskError = nil
	c.waitUntilPlacedAndStable()

	full.diskError = syscall.ENOSPC
	returned.restartWithDisk(returned.disk)
	c.waitUntil("it recovers, since the suspension has ended", func() bool { return !returned.layer.coordinator.IsRecovering() })
}

// D1: without a coordinator in the slow zone, another zone would have the majority.
func TestDemotedZoneKeepsOneCoordinator(t *testing.T) {
	for _, zones := range []string{"abca", "abcab", "abcabcabc"} {
		t.Run(zones, func(t *testing.T) {
			c := startZonedCluster(t, zones)
			slow := c.filterNodes(func(node *testNode) bool { return node.zone == "c" })
			requireSpread := func() {
				c.run(5 * time.Second)
				zoneCounts, coordinators := map[string]int{}, c.findLeader().layer.Status().Coordinators
				for _, entry := range coordinators {
					zoneCounts[entry.Zone]++
				}
				require.True(t, c.latestMap.FindMemberByName(slow[0].name).Demotion.DelaysQuorums())
				require.Equal(t, 1, zoneCounts["c"], "%v", zoneCounts)
				require.Less(t, 2*max(zoneCounts["a"], zoneCounts["b"]), len(coordinators))
				require.Len(t, coordinators, c.latestMap.CountExpectedCoordinators())
				require.NotEqual(t, "c", c.findLeader().zone)
			}
			c.reportRoundTrips(c.nodes, slow...)
			requireSpread()

			// It also regains the role, which it loses while it is absent.
			for _, node := range slow {
				node.pause(2 * time.Second)
			}
			requireSpread()
		})
	}
}

// D1: a successor from another zone would need one more for the spread, and the fifth of five stays.
func TestJoinerSucceedsDemotedCoordinatorOfItsZone(t *testing.T) {
	c := startZonedCluster(t, "abca")
	slow := c.nodes[1]
	c.reportRoundTrips(c.nodes, slow)
	c.run(5 * time.Second)
	joiner := c.addNode(slow.zone)
	joiner.start()
	c.shouldDrop = func(sent *packet) bool {
		isRenewal := sent.from == joiner && sent.kind == messages.LeaseRequestKind
		if isRenewal {
			c.deliver(sent, c.now+2*tickInterval)
		}
		return isRenewal
	}
	c.run(2 * time.Second)
	require.ElementsMatch(t, []*testNode{c.nodes[0], c.nodes[2], joiner}, c.listCoordinators())
}

// K1558
func TestClusterRecoversFromStaggeredPowerLossWithoutOneNode(t *testing.T) {
	c := startZonedCluster(t, "abcabcabc")
	for _, node := range c.nodes {
		node.crash()
		c.run(1500 * time.Millisecond)
	}
	for _, node := range c.nodes[:len(c.nodes)-1] {
		node.start()
	}
	c.run(10 * time.Second)
	require.True(t, c.hasLeaderAndLeases())
}

// K1850
func TestLastOfManyDrainsKeepsSetsOfThree(t *testing.T) {
	c := startZonedCluster(t, "abcabcabc")
	for _, node := range c.nodes[:6] {
		node.layer.Drain()
		c.run(500 * time.Millisecond)
		node.layer.Leave()
		c.run(500 * time.Millisecond)
	}
	c.nodes[6].layer.Drain()
	c.run(time.Second)
	for _, partition := range c.latestMap.Partitions {
		require.Len(t, partition.Voters, 3)
	}
	c.waitUntil("a set of two", func() bool { return len(c.latestMap.Partitions[0].Voters) == 2 })
}
