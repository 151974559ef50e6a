package membership

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/testing/knownissue"
)

// crashAllForOutage returns the highest cluster time before the crash.
func (c *cluster) crashAllForOutage(outage time.Duration) (usedTime time.Duration) {
	for _, node := range c.listRunning() {
		usedTime = max(usedTime, node.readClusterTime().Cluster)
	}
	c.crashAll()
	c.now += outage
	return usedTime
}

// waitForFirstTime returns the first node that is synchronized.
func (c *cluster) waitForFirstTime() *testNode {
	c.t.Helper()
	c.waitUntil("a node has cluster time", func() bool { return slices.ContainsFunc(c.listRunning(), (*testNode).isSynchronized) })
	return c.filterNodes((*testNode).isSynchronized)[0]
}

// startFiveCoordinators returns a cluster that has a leader after a restart without one of its nodes.
func startFiveCoordinators(t *testing.T) *cluster {
	c := newCluster(t, 1, 3, nil)
	c.addNode("zone3")
	c.addNode("zone4")
	c.startAll()
	c.waitUntilPlacedAndStable()
	require.Len(t, c.listFollowers(), 4)
	return c
}

// T6: an uptime of 0 is a power loss just after the first grant with a time.
func TestFullRestartNeverSetsTimeBack(t *testing.T) {
	for _, uptime := range []time.Duration{0, 950 * time.Millisecond, 30*time.Second + 700*time.Millisecond} {
		for _, wallError := range []time.Duration{-time.Hour, -10 * time.Second, -2 * time.Second, -time.Second, 0} {
			t.Run(fmt.Sprintf("%v after %v", wallError, uptime), func(t *testing.T) {
				c := newCluster(t, 1, 3, nil)
				c.syncLatency = 50 * time.Millisecond
				c.startAll()
				c.waitForFirstTime()
				c.run(uptime)
				usedTime := c.crashAllForOutage(0)
				c.syncLatency = time.Millisecond
				setWallErrors(c.nodes, wallError)
				c.startAll()
				first := c.waitForFirstTime()
				require.Greater(t, first.readClusterTime().Cluster, usedTime)
				require.LessOrEqual(t, first.getTimeError(), time.Duration(0), "deadlines pass early")
			})
		}
	}
}

// T6: the node with the right clock starts last.
func TestOneRightClockPreventsStepAtFullRestart(t *testing.T) {
	for _, rightError := range []time.Duration{0, -5 * time.Second} {
		for index, nodeCount := range []int{3, 3, 3, 5, 5} {
			c := startSynchronizedCluster(t, 3)
			if nodeCount == 5 {
				c = startFiveCoordinators(t)
			}
			c.crashAllForOutage(10 * time.Second)
			setWallErrors(c.nodes, 2*time.Hour)
			c.nodes[index].wallError = rightError
			for _, node := range slices.Delete(slices.Clone(c.nodes), index, index+1) {
				node.start()
			}
			c.run(5 * time.Second)
			c.startAll()
			require.InDelta(t, rightError, c.waitForFirstTime().getTimeError(), float64(timeTolerance))
		}
	}
}

// T6: every coordinator is wrong, but they are a minority of the members.
func TestMembersPreventStepAtFullRestart(t *testing.T) {
	c := startSynchronizedCluster(t, 11)
	setWallErrors(append(c.listFollowers(), c.findLeader()), 2*time.Hour)
	c.crashAll()
	c.startAll()
	require.InDelta(t, 0, c.waitForFirstTime().getTimeError(), float64(timeTolerance))
}

func TestLongOutageEndsAtWallClocks(t *testing.T) {
	for name, prepare := range map[string]func(*cluster) []*testNode{
		"all coordinators":       func(c *cluster) []*testNode { return c.nodes },
		"one coordinator absent": func(c *cluster) []*testNode { return c.nodes[1:] },
		"one clock reset": func(c *cluster) []*testNode {
			c.nodes[0].wallError = -wallOrigin - c.now
			return c.nodes
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startFiveCoordinators(t)
			c.crashAllForOutage(24 * time.Hour)
			for _, node := range prepare(c) {
				node.start()
			}
			require.InDelta(t, 0, c.waitForFirstTime().getTimeError(), float64(timeTolerance))
		})
	}
}

// T6: the leader's clock is ahead by less than a lease.
func TestLongLeaseDoesNotFavorClockOfLeader(t *testing.T) {
	for index := range 3 {
		c := startSynchronizedCluster(t, 3)
		c.findLeader().layer.RequestSettings(SettingsRequest{Parameters: clustermap.Parameters{LeaseDuration: 10 * time.Second}, Epoch: c.latestMap.Epoch})
		c.run(time.Second)
		c.crashAll()
		c.startAll()
		c.waitUntil("there is a leader", func() bool { return c.findLeader() != nil })
		append(c.listFollowers(), c.findLeader())[index].wallError = 8 * time.Second
		require.InDelta(t, 0, c.waitForFirstTime().getTimeError(), float64(timeTolerance))
	}
}

// T6: the followers' readings wait for the leader, at each moment before the start.
func TestRaceLeaderIsPausedWhileReadingClocks(t *testing.T) {
	const pause = 3 * time.Second
	for delay := time.Duration(0); delay < 900*time.Millisecond; delay += 20 * time.Millisecond {
		c := startSynchronizedCluster(t, 3)
		c.crashAllForOutage(time.Minute)
		c.startAll()
		c.waitUntil("there is a leader", func() bool { return c.findLeader() != nil })
		leader, followers := c.findLeader(), c.listFollowers()
		c.run(delay)
		for range 2 {
			leader.pause(pause)
			c.run(30 * time.Millisecond)
			for _, follower := range followers {
				follower.pause(pause + 30*time.Millisecond)
			}
			c.run(pause + 30*time.Millisecond)
		}
		require.InDelta(t, 0, c.waitForFirstTime().getTimeError(), float64(timeTolerance), "with a pause after %v", delay)
	}
}

// T4: the only member that did not use the time of the suspend is the only one with an estimate.
func TestRaceOnlySuspendedMemberHasEstimate(t *testing.T) {
	const duration = 20 * time.Second
	for _, isReported := range []bool{true, false} {
		c := startSynchronizedCluster(t, 3)
		suspended, others := c.listFollowers()[0], []*testNode{c.findLeader(), c.listFollowers()[1]}
		if suspended.suspend(duration); isReported {
			suspended.reportedSuspends += duration
			others[1].crash()
		} else {
			// The leader keeps committing the time, but cannot expel the member.
			others[0].layer.config.MaxClockDrift = 1000
		}
		c.run(duration - stepInterval)
		usedTime := others[0].readClusterTime().Cluster
		others[0].crash()
		others[1].crash()
		c.run(timeCommitInterval)
		c.startAll()
		require.Greater(t, c.waitForFirstTime().readClusterTime().Cluster, usedTime)
	}
}

// T6: the cluster has seen all clocks jump. They may have been corrected during the outage.
func TestFullRestartAfterJumpOfAllClocksKeepsTime(t *testing.T) {
	for _, outage := range []time.Duration{0, 10 * time.Minute} {
		for _, wallError := range []time.Duration{2 * time.Hour, 0} {
			c := startSynchronizedCluster(t, 3)
			setWallErrors(c.nodes, 2*time.Hour)
			c.run(3 * time.Second)
			for range 2 {
				c.crashAllForOutage(outage)
				setWallErrors(c.nodes, wallError)
				c.startAll()
				require.Less(t, c.waitForFirstTime().getTimeError().Abs(), 3*time.Second, "outage is %v, and wallError is %v", outage, wallError)
			}
		}
	}
}

// T6: the coordinators' clocks have jumped by less or more than those of the other members.
func TestFullRestartAfterUnevenJumpKeepsTime(t *testing.T) {
	for _, difference := range []time.Duration{-20 * time.Second, 20 * time.Second, 3 * time.Hour} {
		c := startSynchronizedCluster(t, 11)
		setWallErrors(c.nodes, 2*time.Hour+difference)
		setWallErrors(append(c.listFollowers(), c.findLeader()), 2*time.Hour)
		c.run(3 * time.Second)
		c.crashAll()
		c.startAll()
		require.Less(t, c.waitForFirstTime().getTimeError().Abs(), 3*time.Second, "difference is %v", difference)
	}
}

// T6: only the coordinators' clocks were ahead, and they are corrected during the outage.
func TestFullRestartIgnoresFormerLeadOfMinority(t *testing.T) {
	c := startSynchronizedCluster(t, 11)
	setWallErrors(append(c.listFollowers(), c.findLeader()), time.Minute)
	c.run(3 * time.Second)
	c.crashAllForOutage(10 * time.Minute)
	setWallErrors(c.nodes, 0)
	c.startAll()
	require.InDelta(t, 0, c.waitForFirstTime().getTimeError(), float64(timeTolerance))
}

// T6: the coordinators that return have a lower median than all had.
func TestFullRestartWithLowerClocksThanCommittedLeadKeepsTime(t *testing.T) {
	c := startFiveCoordinators(t)
	setWallErrors(c.nodes, 2*time.Hour+20*time.Second)
	setWallErrors(c.nodes[3:], 2*time.Hour)
	c.run(3 * time.Second)
	c.crashAll()
	for _, node := range c.nodes[1:] {
		node.start()
	}
	require.Less(t, c.waitForFirstTime().getTimeError(), time.Second)
}

// T6: a leader can commit the time before it has any member's clock.
func TestCommitWithoutSurveyKeepsLeadOfClocks(t *testing.T) {
	c := startSynchronizedCluster(t, 1)
	setWallErrors(c.nodes, 2*time.Hour)
	c.run(3 * time.Second)
	coordinator := c.findLeader().layer.coordinator
	committedTime := coordinator.state.CommittedTime

	coordinator.leader.time.survey, coordinator.leader.time.requiredCommit = clockSurvey{}, committedTime+1
	coordinator.leader.proposeTime()
	c.run(timeCommitInterval / 2)

	require.Greater(t, coordinator.state.CommittedTime, committedTime)
	c.crashAll()
	c.startAll()
	require.Less(t, c.waitForFirstTime().getTimeError().Abs(), 3*time.Second)
}

// T6: without boot clocks, this restart has the same disks and clocks as one after a shorter outage, with clocks that are still ahead.
func TestFullRestartWithCorrectedClocksAdoptsThem(t *testing.T) {
	c := startSynchronizedCluster(t, 3)
	setWallErrors(c.nodes, time.Minute)
	c.run(3 * time.Second)
	c.crashAllForOutage(10 * time.Minute)
	setWallErrors(c.nodes, 0)
	c.startAll()
	timeError := c.waitForFirstTime().getTimeError()
	require.Less(t, timeError, time.Second, "no deadline may pass early")
	knownissue.ExpectFailure(t, "K494", func(t knownissue.T) { require.Greater(t, timeError, -3*time.Second) })
}

// T6: without boot clocks, this restart has the same disks and clocks as one after an outage of two hours.
func TestFullRestartWithAllClocksAheadKeepsTime(t *testing.T) {
	c := startSynchronizedCluster(t, 3)
	c.crashAll()
	setWallErrors(c.nodes, 2*time.Hour)
	c.startAll()
	timeError := c.waitForFirstTime().getTimeError()
	knownissue.ExpectFailure(t, "K256", func(t knownissue.T) { require.Less(t, timeError, time.Second) })
}

// T5, T6: no coordinator knows the time that the other members have used.
func TestFullRestartAfterLossOfQuorumNeverSetsTimeBack(t *testing.T) {
	c := startSynchronizedCluster(t, 7)
	for _, node := range append(c.listFollowers(), c.findLeader()) {
		node.crash()
	}
	c.run(20 * time.Second)
	usedTime := c.crashAllForOutage(0)
	setWallErrors(c.nodes, -time.Hour)
	c.startAll()
	require.InDelta(t, usedTime+2*time.Second, c.waitForFirstTime().readClusterTime().Cluster, float64(2*time.Second))
}

// T5, T6: only a coordinator has used the time.
func TestFullRestartContinuesFromTimeOfLastCoordinator(t *testing.T) {
	c := startSynchronizedCluster(t, 3)
	for _, node := range c.listFollowers() {
		node.crash()
	}
	c.run(20 * time.Second)
	usedTime := c.crashAllForOutage(0)
	setWallErrors(c.nodes, -time.Hour)
	c.startAll()
	require.Greater(t, c.waitForFirstTime().readClusterTime().Cluster, usedTime)
}

// T5, T6: no node that returns has used the time, or can know that others have.
func TestFullRestartWithoutMembersThatServedNeverSetsTimeBack(t *testing.T) {
	c := startSynchronizedCluster(t, 7)
	coordinators := append(c.listFollowers(), c.findLeader())
	for _, node := range coordinators {
		node.crash()
	}
	c.run(20 * time.Second)
	usedTime := c.crashAllForOutage(0)
	setWallErrors(c.nodes, -time.Hour)
	for _, node := range coordinators {
		node.start()
	}
	startTime := c.waitForFirstTime().readClusterTime().Cluster
	knownissue.ExpectFailure(t, "K255", func(t knownissue.T) { require.Greater(t, startTime, usedTime) })
}

// T6, T8: the member has stored a time that is an hour ahead.
func TestStoredTimeFromBeforeStepIsIgnored(t *testing.T) {
	c := startSynchronizedCluster(t, 7)
	c.restartWithTimeError(time.Hour)
	isolated := c.listPlainMembers()[0]
	c.shouldDrop = func(sent *packet) bool { return sent.to == isolated || sent.from == isolated }
	c.waitUntil("the member has stored its estimate", func() bool { return isolated.layer.storedTime.Estimate != 0 })
	c.stepTimeWithout(isolated)
	c.crashAllForOutage(0)
	c.heal()
	c.startAll()
	require.Less(t, c.waitForFirstTime().getTimeError(), time.Minute)
}

// stepTimeWithout repeats a request for a step back until the leader has the new time.
func (c *cluster) stepTimeWithout(absent *testNode) {
	leader := c.findLeader()
	for deadline := c.now + 3*DefaultConfig().ContactTimeout; !leader.isSynchronized() || leader.getTimeError() > time.Minute; c.run(stepInterval) {
		require.Less(c.t, c.now, deadline, "the leader lacks the new time")
		if leader.isSynchronized() {
			leader.layer.RequestTimeStep(leader.layer.GetTimeStatus().MedianOffset)
		}
	}
	require.False(c.t, absent.layer.HasContact(absent.self, absent.Now()), "T8: a node may still answer with the old time")
}

// T8: the step is not announced to a node that is expelled while it is frozen.
func TestStepAwaitsEndOfContactOfFrozenNode(t *testing.T) {
	c := startSynchronizedCluster(t, 7)
	c.restartWithTimeError(time.Hour)
	c.run(2 * DefaultConfig().ContactTimeout)
	frozen := c.listPlainMembers()[0]
	frozen.pause(time.Minute)
	c.stepTimeWithout(frozen)
}

// T6: the wrong majority has itself slewed cluster time ahead of the right clock.
func TestRightClockBehindClusterTimePreventsStepAtFullRestart(t *testing.T) {
	const lead = 20 * time.Minute
	c := startSynchronizedCluster(t, 3)
	c.restartWithTimeError(lead)
	c.crashAllForOutage(10 * time.Second)
	setWallErrors(c.nodes[1:], 2*time.Hour)
	c.startAll()
	require.InDelta(t, lead, c.waitForFirstTime().getTimeError(), float64(time.Minute))
}

// T6: a spare member could replace the coordinator with the right clock before it starts.
func TestReplacementDoesNotEndWaitForAbsentClock(t *testing.T) {
	for _, changesLeader := range []bool{false, true} {
		t.Run(fmt.Sprintf("leader change %t", changesLeader), func(t *testing.T) {
			c := startFiveCoordinators(t)
			c.addNode("zone5")
			c.addNode("zone6")
			c.startAll()
			c.waitUntilPlacedAndStable()
			lateNode := c.listFollowers()[0]
			c.crashAllForOutage(10 * time.Second)
			for _, node := range c.nodes {
				if node != lateNode {
					node.wallError = 2 * time.Hour
					node.start()
				}
			}
			if c.run(4 * time.Second); changesLeader {
				leader := c.findLeader()
				leader.crash()
				leader.start()
			}
			c.run(4 * time.Second)
			lateNode.start()
			require.InDelta(t, 0, c.waitForFirstTime().getTimeError(), float64(timeTolerance))
		})
	}
}
