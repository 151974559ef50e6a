package membership

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/clustertime"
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
		for _, wallError := range []time.Duration{-time.Hour, -8 * time.Second, -2 * time.Second, -time.Second, 0} {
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
				if wallError <= -clustertime.MaxUnsynchronizedOffset {
					c.requireWait(clustertime.AwaitsCorrection)
					c.acceptWallClocks()
				}
				first := c.waitForFirstTime()
				require.Greater(t, first.readClusterTime().Cluster, usedTime)
				require.LessOrEqual(t, first.getTimeError(), time.Duration(0), "deadlines pass early")
			})
		}
	}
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
			others[0].layer.Config.MaxClockDrift = 1000
		}
		c.run(duration - stepInterval)
		usedTime := others[0].readClusterTime().Cluster
		others[0].crash()
		others[1].crash()
		c.run(time.Second)
		c.startAll()
		require.Greater(t, c.waitForFirstTime().readClusterTime().Cluster, usedTime)
	}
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
