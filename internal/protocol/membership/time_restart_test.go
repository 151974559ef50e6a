package membership

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/clustertime"
	"github.com/roamkv/roamkv/internal/protocol/membership/messages"
)

// setUnsynchronizedErrors steps the clocks as a boot or an operator does.
func setUnsynchronizedErrors(nodes []*testNode, wallError time.Duration) {
	for _, node := range nodes {
		node.wallError, node.isWallClockSynchronized = wallError, false
	}
}

// synchronizeWallClocks acts as the nodes' time daemons.
func synchronizeWallClocks(nodes []*testNode) {
	for _, node := range nodes {
		node.wallError, node.isWallClockSynchronized = 0, true
	}
}

func startClusterWithTimeDaemons(t *testing.T, nodeCount int) *cluster {
	c := startSynchronizedCluster(t, nodeCount)
	synchronizeWallClocks(c.nodes)
	c.run(3 * time.Second)
	return c
}

// requireWait runs for longer than any timeout, and expects every node to know the reason.
func (c *cluster) requireWait(expected clustertime.WaitReason) {
	c.t.Helper()
	c.run(30 * time.Second)
	for _, node := range c.listRunning() {
		require.False(c.t, node.isSynchronized(), node.name)
		require.Equal(c.t, expected, node.layer.GetTimeStatus().Wait.Reason, node.name)
	}
}

func (c *cluster) requireStartWithError(expected time.Duration) {
	c.t.Helper()
	require.InDelta(c.t, expected, c.waitForFirstTime().getTimeError(), float64(timeTolerance))
}

// acceptWallClocks runs 'roamkv step-time --apply' on a follower, or on the only node.
func (c *cluster) acceptWallClocks() {
	c.t.Helper()
	requester := append(c.listFollowers(), c.findLeader())[0]
	wait := requester.layer.GetTimeStatus().Wait
	step := clustertime.Step{Offset: wait.GetStep()}
	c.waitUntil("the requester has cluster time", func() bool {
		if offset, isKnown := step.GetRemainingOffset(requester.readClusterTime(), requester.layer.GetTimeStatus().Wait); isKnown {
			requester.layer.RequestTimeStep(offset)
		}
		return requester.isSynchronized()
	})
}

// T6: the hosts boot with the same wrong time.
func TestFullRestartAwaitsTimeDaemons(t *testing.T) {
	for _, nodeCount := range []int{1, 3, 7} {
		for _, wallError := range []time.Duration{2 * time.Hour, 5 * time.Second, -40 * time.Second, -time.Hour} {
			t.Run(fmt.Sprintf("%d nodes by %v", nodeCount, wallError), func(t *testing.T) {
				c := startClusterWithTimeDaemons(t, nodeCount)
				coordinators := append(c.listFollowers(), c.findLeader())
				c.crashAllForOutage(time.Minute)
				setUnsynchronizedErrors(c.nodes, wallError)
				c.startAll()
				synchronizeWallClocks(coordinators[:len(coordinators)/2])
				c.requireWait(clustertime.AwaitsSynchronization)
				synchronizeWallClocks(coordinators[:len(coordinators)/2+1])
				c.requireStartWithError(0)
			})
		}
	}
}

// T6: the other two clocks are right.
func TestFullRestartIgnoresOneClockThatIsBehind(t *testing.T) {
	for index := range 3 {
		for _, claimsSynchronization := range []bool{false, true} {
			c := startClusterWithTimeDaemons(t, 3)
			c.crashAllForOutage(time.Minute)
			c.nodes[index].wallError, c.nodes[index].isWallClockSynchronized = -40*time.Second, claimsSynchronization
			c.startAll()
			c.requireStartWithError(0)
		}
	}
}

// T6: without time daemons, one clock that is behind and two that are ahead give the same readings.
func TestFullRestartWithoutTimeDaemonsWaitsIfOneClockRefutesOthers(t *testing.T) {
	for _, wallErrors := range [][2]time.Duration{{-40 * time.Second, 0}, {0, 2 * time.Hour}} {
		for index := range 3 {
			c := startSynchronizedCluster(t, 3)
			c.crashAllForOutage(time.Minute)
			setWallErrors(c.nodes, wallErrors[1])
			c.nodes[index].wallError = wallErrors[0]
			// Unless the node with the lower clock leads, it joins half a lease after the others.
			c.shouldDrop = func(sent *packet) bool { return sent.from == c.nodes[index] && sent.kind == messages.JoinRequestKind }
			formerIncarnation := c.latestMap.LastIncarnation
			c.startAll()
			c.waitUntil("the others have joined", func() bool { return c.latestMap.LastIncarnation >= formerIncarnation+2 })
			c.run(DefaultConfig().LeaseDuration / 2)
			c.heal()
			c.requireWait(clustertime.AwaitsAgreement)
			setWallErrors(c.nodes, 0)
			c.requireStartWithError(0)
		}
	}
}

// T6: the clocks have drifted apart, one of them far, and any one node stays down.
func TestFullRestartWithoutTimeDaemonsToleratesDrift(t *testing.T) {
	for absentIndex := range 5 {
		c := startFiveCoordinators(t)
		for index, wallError := range []time.Duration{-30 * time.Second, -2 * time.Second, 0, 2 * time.Second, 4 * time.Second} {
			c.nodes[index].wallError = wallError
		}
		c.run(3 * time.Second)
		c.crashAllForOutage(time.Hour)
		startedAt := c.now
		for _, node := range slices.Delete(slices.Clone(c.nodes), absentIndex, absentIndex+1) {
			node.start()
		}
		require.LessOrEqual(t, c.waitForFirstTime().getTimeError().Abs(), 2*time.Second+timeTolerance)
		require.Less(t, c.now-startedAt, 4*time.Second)
	}
}

// T6: the clocks were ahead before the outage, and only a daemon that has run since shows that they no longer are.
func TestFullRestartDistrustsClocksThatWereWrong(t *testing.T) {
	for _, hadWrongSource := range []bool{false, true} {
		for _, wallError := range []time.Duration{time.Minute, 0} {
			c := startClusterWithTimeDaemons(t, 3)
			for _, node := range c.nodes {
				node.wallError, node.isWallClockSynchronized = time.Minute, hadWrongSource
			}
			c.run(3 * time.Second)
			c.crashAllForOutage(10 * time.Minute)
			setWallErrors(c.nodes, wallError)
			c.startAll()
			c.requireWait(clustertime.AwaitsCorrection)
			if synchronizeWallClocks(c.nodes); hadWrongSource {
				c.requireWait(clustertime.AwaitsCorrection)
				c.acceptWallClocks()
			}
			c.requireStartWithError(0)
		}
	}
}

// T6: as on a laptop whose virtual machine was paused, and whose clock was then set.
func TestRestartOnOneHostWithoutTimeDaemonNeverWaits(t *testing.T) {
	for _, wallErrors := range [][2]time.Duration{{2 * time.Hour, 2 * time.Hour}, {2 * time.Hour, 0}, {0, -time.Hour}} {
		c := startSynchronizedCluster(t, 1)
		setWallErrors(c.nodes, wallErrors[0])
		c.run(3 * time.Second)
		usedTime := c.crashAllForOutage(time.Minute)
		setWallErrors(c.nodes, wallErrors[1])
		c.startAll()
		require.InDelta(t, usedTime+time.Second, c.waitForFirstTime().readClusterTime().Cluster, float64(time.Second))
	}
}

// T6: the leader's clock is ahead, and the follower replicates the log but sends no reading of its clock.
func TestFullRestartIgnoresLeadOfUnconfirmedClock(t *testing.T) {
	for _, followerError := range []time.Duration{0, time.Minute} {
		c := startClusterWithTimeDaemons(t, 2)
		leader, follower := c.findLeader(), c.listFollowers()[0]
		c.shouldDrop = func(sent *packet) bool {
			return sent.from == follower && (sent.kind == messages.LeaseRequestKind || sent.kind == messages.JoinRequestKind)
		}
		setUnsynchronizedErrors([]*testNode{leader}, time.Minute)
		setUnsynchronizedErrors([]*testNode{follower}, followerError)
		c.run(15 * time.Second)
		c.crashAllForOutage(10 * time.Minute)
		c.heal()
		c.startAll()
		c.requireWait(clustertime.AwaitsCorrection)
		synchronizeWallClocks(c.nodes)
		c.requireStartWithError(0)
	}
}

// T5, T6: no node that returns has used the time, or can know that others have.
func TestFullRestartWithoutMembersThatServedNeverSetsTimeBack(t *testing.T) {
	for reason, start := range map[clustertime.WaitReason]func(*testing.T, int) *cluster{
		clustertime.AwaitsSynchronization: startClusterWithTimeDaemons,
		clustertime.AwaitsCorrection:      func(t *testing.T, nodeCount int) *cluster { return startSynchronizedCluster(t, nodeCount) },
	} {
		c := start(t, 7)
		coordinators := append(c.listFollowers(), c.findLeader())
		for _, node := range coordinators {
			node.crash()
		}
		c.run(20 * time.Second)
		c.crashAllForOutage(0)
		setUnsynchronizedErrors(c.nodes, -time.Hour)
		for _, node := range coordinators {
			node.start()
		}
		c.requireWait(reason)
		synchronizeWallClocks(c.nodes)
		c.requireStartWithError(0)
	}
}

// T6: the clocks tie, and the coordinator whose clock could decide stays absent.
func TestLeaderChangesDoNotExtendWaitForAbsentClock(t *testing.T) {
	c := startFiveCoordinators(t)
	c.crashAllForOutage(time.Minute)
	setWallErrors(c.nodes[:2], 5*time.Second)
	for _, node := range c.nodes[:4] {
		node.start()
	}
	c.waitUntil("a leader", func() bool { return c.findLeader() != nil })
	c.run(3 * time.Second)
	require.True(t, slices.ContainsFunc(c.listRunning(), (*testNode).isSynchronized))
	c.changeLeader()
	c.runWithTimeError(time.Second, 0, time.Second)
}

// T6, T8
func TestOperatorAcceptsClocksDuringWait(t *testing.T) {
	for version := uint32(wire.MinVersion); version <= wire.Version; version++ {
		c := newCluster(t, 1, 3, func(config *Config) { config.MaxFormatVersion = version })
		c.startAll()
		c.waitUntilPlacedAndStable()
		setWallErrors(c.nodes, time.Hour)
		c.run(3 * time.Second)
		c.crashAllForOutage(time.Minute)
		c.startAll()
		c.requireWait(clustertime.AwaitsCorrection)

		c.nodes[0].layer.RequestTimeStep(time.Minute) // It was approved for other clocks.
		c.requireWait(clustertime.AwaitsCorrection)
		c.acceptWallClocks()
		c.requireStartWithError(time.Hour)

		c.crashAll()
		c.startAll()
		c.requireStartWithError(time.Hour)
	}
}

// T6: a daemon steps the clock between the node's reading of it and the node's query.
func TestRaceDaemonStepsClockDuringQuery(t *testing.T) {
	c := startClusterWithTimeDaemons(t, 1)
	c.crashAllForOutage(time.Minute)
	setUnsynchronizedErrors(c.nodes, 2*time.Hour)
	c.startAll()
	c.requireWait(clustertime.AwaitsSynchronization)
	layer := c.nodes[0].layer
	layer.Config.IsWallClockSynchronized = func() bool {
		setWallErrors(c.nodes, 0)
		return true
	}
	layer.getLeader().GetTimeSource().Advance(nil)
	c.requireStartWithError(0)
}
