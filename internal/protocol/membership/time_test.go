package membership

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clock"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/clustertime"
	"github.com/roamkv/roamkv/internal/protocol/membership/messages"
)

// timeTolerance covers the latency of the test network.
const timeTolerance = 20 * time.Millisecond

func (n *testNode) readClusterTime() clock.Instant {
	return n.Now().WithClusterTime(n.layer.GetTimeReference())
}

func (n *testNode) isSynchronized() bool { return n.readClusterTime().IsSynchronized() }

// getTimeError returns the node's cluster time minus the true time.
func (n *testNode) getTimeError() time.Duration {
	return n.readClusterTime().Cluster - wallOrigin - n.cluster.now
}

// suspend pauses the node and its monotonic clock.
func (n *testNode) suspend(duration time.Duration) {
	n.pause(duration)
	n.clockOffset -= duration
}

func (c *cluster) waitUntilSynchronized() {
	c.t.Helper()
	c.waitUntil("every node is synchronized", func() bool {
		return len(c.filterNodes((*testNode).isSynchronized)) == len(c.listRunning())
	})
}

func startSynchronizedCluster(t testing.TB, nodeCount int) *cluster {
	c := startCluster(t, nodeCount)
	c.waitUntilPlacedAndStable()
	c.waitUntilSynchronized()
	return c
}

// runWithTimeError checks at every step that each synchronized node's error is within
// tolerance of expected, and at the end that every node is synchronized.
func (c *cluster) runWithTimeError(duration, expected, tolerance time.Duration) {
	c.t.Helper()
	for deadline := c.now + duration; c.now < deadline; {
		c.step()
		for _, node := range c.filterNodes((*testNode).isSynchronized) {
			if (node.getTimeError() - expected).Abs() > tolerance {
				c.t.Fatalf("the cluster time of %s has an error of %v, expected %v within %v", node.name, node.getTimeError(), expected, tolerance)
			}
		}
	}
	require.Len(c.t, c.filterNodes((*testNode).isSynchronized), len(c.listRunning()))
}

func setWallErrors(nodes []*testNode, wallError time.Duration) {
	for _, node := range nodes {
		node.wallError = wallError
	}
}

// restartWithTimeError leaves cluster time wrong by timeError and the wall clocks right.
func (c *cluster) restartWithTimeError(timeError time.Duration) {
	c.crashAll()
	setWallErrors(c.nodes, timeError)
	c.startAll()
	c.runWithTimeError(5*time.Second, timeError, timeTolerance)
	setWallErrors(c.nodes, 0)
	c.run(time.Second)
}

func TestMinorityOfWrongClocksDoesNotMoveTime(t *testing.T) {
	for _, wallError := range []time.Duration{2 * time.Hour, -2 * time.Hour} {
		c := startSynchronizedCluster(t, 7)
		wrong := []*testNode{c.findLeader(), c.listPlainMembers()[0]}
		incarnations := c.listIncarnations()
		setWallErrors(wrong, wallError)
		c.runWithTimeError(10*time.Second, 0, timeTolerance)

		require.Equal(t, incarnations, c.listIncarnations())
		status := c.listFollowers()[0].layer.GetTimeStatus()
		require.Equal(t, 2, status.WrongClockCount)
		require.Len(t, status.MemberOffsets, 2)
		for _, node := range wrong {
			require.InDelta(t, wallError, status.MemberOffsets[node.self], float64(timeTolerance))
		}
	}
}

func TestTimeFollowsWallClocksDespiteDriftAndDelay(t *testing.T) {
	c := startSynchronizedCluster(t, 5)
	c.findLeader().hardwareRate = 1.001
	c.maxDelay = 10 * time.Millisecond
	const wallError = 800 * time.Millisecond
	setWallErrors(c.nodes, wallError)
	c.run(30 * time.Second)
	c.runWithTimeError(time.Minute, wallError, timeTolerance)
}

// T1: with one node absent, the lower median is the slow clock.
func TestRaceMedianJumpsToSlowClock(t *testing.T) {
	c := startSynchronizedCluster(t, 3)
	followers := c.listFollowers()
	followers[0].wallError = -time.Hour
	followers[1].crash()
	c.runWithTimeError(10*time.Second, 0, timeTolerance)
	require.False(t, c.findLeader().readClusterTime().IsAhead)
	followers[1].start()
	c.runWithTimeError(5*time.Second, 0, timeTolerance)
}

// T1: the only member is no majority of the coordinators.
func TestRaceSoleMemberHasWrongClock(t *testing.T) {
	c := startSynchronizedCluster(t, 3)
	leader := c.findLeader()
	leader.wallError = time.Hour
	c.run(time.Second)
	c.shouldDrop = func(sent *packet) bool {
		return sent.from != leader && (sent.kind == messages.LeaseRequestKind || sent.kind == messages.JoinRequestKind)
	}
	c.run(10 * time.Second)
	require.Len(t, c.latestMap.Members, 1)
	require.Less(t, leader.getTimeError().Abs(), timeTolerance)
}

// T1: a deadline is early by at most 5% of its duration.
func TestRaceMostClocksStep(t *testing.T) {
	const duration = 10 * time.Second
	for _, counts := range [][2]int{{1, 1}, {1, 2}, {2, 2}, {2, 3}, {5, 5}} {
		for _, wallError := range []time.Duration{time.Hour, -time.Hour} {
			t.Run(fmt.Sprintf("%d of %d by %v", counts[0], counts[1], wallError), func(t *testing.T) {
				c := startSynchronizedCluster(t, counts[1])
				setWallErrors(c.nodes[:counts[0]], wallError)
				c.runWithTimeError(duration, 0, duration/20+timeTolerance)
				setWallErrors(c.nodes, 0)
				c.runWithTimeError(2*duration, 0, duration/20+timeTolerance)
				c.runWithTimeError(time.Second, 0, timeTolerance)
			})
		}
	}
}

// pauseAtNextGrant pauses node while a grant is on its way to it.
func (c *cluster) pauseAtNextGrant(node *testNode, duration time.Duration) {
	c.shouldDrop = func(sent *packet) bool {
		if sent.to == node && sent.kind == messages.LeaseReplyKind {
			node.pause(duration)
			c.heal()
		}
		return false
	}
}

// T2: the grant's time is as old as the pause.
func TestRaceGrantWaitsForPausedNode(t *testing.T) {
	t.Run("synchronized node", func(t *testing.T) {
		c := startSynchronizedCluster(t, 6)
		c.pauseAtNextGrant(c.listPlainMembers()[0], 250*time.Millisecond)
		c.runWithTimeError(time.Second, 0, timeTolerance)
	})
	t.Run("first grant", func(t *testing.T) {
		c := startSynchronizedCluster(t, 3)
		joiner := c.addNode("zone3")
		joiner.start()
		c.pauseAtNextGrant(joiner, 3*time.Second)
		c.waitUntil("the joiner is paused", func() bool { return c.shouldDrop == nil })
		// It would discard the estimate on learning of its expulsion.
		c.isolate(joiner)
		c.run(4 * time.Second)
		require.NotZero(t, joiner.layer.GetTimeEstimate().BuildReport(joiner.Now()).NewestGrant)
		require.False(t, joiner.isSynchronized())
	})
}

// T3: a step back could otherwise hide a suspend.
func TestJumpUnsynchronizesUntilNextGrant(t *testing.T) {
	for _, wallError := range []time.Duration{2 * time.Second, -2 * time.Second} {
		c := startSynchronizedCluster(t, 6)
		node := c.listPlainMembers()[0]
		c.isolate(node)
		c.run(2 * stepInterval)
		node.wallError = wallError
		require.False(t, node.isSynchronized())
		c.run(2 * tickInterval)
		node.wallError = 0
		require.False(t, node.isSynchronized())
		c.heal()
		c.runWithTimeError(200*time.Millisecond, 0, timeTolerance)
	}
}

func TestExpelledNodeDiscardsEstimate(t *testing.T) {
	c := startSynchronizedCluster(t, 6)
	node := c.listPlainMembers()[0]
	c.shouldDrop = func(sent *packet) bool { return sent.from == node }
	c.waitUntilExpelled(node.self)
	require.False(t, node.isSynchronized())
}

// T4: in a cluster of two, nobody is expelled during the suspend.
func TestRaceSuspendedCoordinatorLeads(t *testing.T) {
	c := startSynchronizedCluster(t, 2)
	suspended, other := c.findLeader(), c.listFollowers()[0]
	other.layer.Config.ElectionTimeout = time.Hour
	c.run(time.Second)
	suspended.suspend(10 * time.Second)
	c.runWithTimeError(15*time.Second, 0, timeTolerance)
	require.Same(t, suspended, c.findLeader())
}

// T4: the only right estimate belongs to a member that answers late.
func TestRaceOnlySynchronizedMemberIsPaused(t *testing.T) {
	const duration = 10 * time.Second
	c := startSynchronizedCluster(t, 6)
	for _, node := range append(c.listFollowers(), c.findLeader()) {
		node.suspend(duration)
	}
	c.listPlainMembers()[0].pause(duration + 250*time.Millisecond)
	c.runWithTimeError(duration+5*time.Second, 0, timeTolerance)
}

// T4: the shortest suspend loses the least time.
func TestUnsynchronizedMembersContinueFromHighestEstimate(t *testing.T) {
	c := startSynchronizedCluster(t, 2)
	c.findLeader().suspend(5 * time.Second)
	c.listFollowers()[0].wallError = time.Hour
	c.runWithTimeError(15*time.Second, 0, timeTolerance)
}

// T4: both clocks of one member jump, which it cannot detect, and it answers first.
func TestNewLeaderOutvotesOneWrongEstimate(t *testing.T) {
	c := startSynchronizedCluster(t, 7)
	leader, wrong := c.findLeader(), c.listPlainMembers()[0]
	leader.wallError = time.Minute
	c.run(50 * time.Millisecond)
	wrong.clockOffset, wrong.wallError = wrong.clockOffset+time.Hour, time.Hour
	c.shouldDrop = func(sent *packet) bool { return sent.kind == messages.LeaseRequestKind && sent.from != wrong }
	c.run(200 * time.Millisecond)
	c.heal()
	c.run(time.Second)
	c.runWithTimeError(time.Second, 0, timeTolerance)
}

// T4: most Raft voters answer first, but they are a minority of the members, and their only synchronized estimate is wrong.
func TestLeaderAwaitsEstimatesOfMostMembers(t *testing.T) {
	c := startSynchronizedCluster(t, 7)
	leader, unsynchronized, wrong := c.findLeader(), c.listFollowers()[0], c.listFollowers()[1]
	leader.wallError, unsynchronized.wallError = time.Minute, time.Minute
	wrong.clockOffset, wrong.wallError = wrong.clockOffset+time.Hour, time.Hour
	c.shouldDrop = func(sent *packet) bool {
		return sent.kind == messages.LeaseRequestKind && !slices.Contains([]*testNode{leader, unsynchronized, wrong}, sent.from)
	}
	c.run(250 * time.Millisecond)
	c.heal()
	c.run(time.Second)
	c.runWithTimeError(time.Second, 0, timeTolerance)
}

// T4: renewals from before the leader's jump would set the time back.
func TestRaceOldRenewalsReachUnsynchronizedLeader(t *testing.T) {
	c := startSynchronizedCluster(t, 2)
	leader, follower := c.findLeader(), c.listFollowers()[0]
	leader.suspend(10 * time.Second)
	c.run(150 * time.Millisecond)
	healsAt := c.now + 10*time.Second
	c.shouldDrop = func(sent *packet) bool {
		return sent.from == follower && sent.kind == messages.LeaseRequestKind && c.now < healsAt
	}
	c.runWithTimeError(15*time.Second, 0, timeTolerance)
}

func TestTimeContinuesThroughLeaderChangesAndWithoutQuorum(t *testing.T) {
	c := startSynchronizedCluster(t, 7)
	coordinators := append(c.listFollowers(), c.findLeader())
	for _, node := range coordinators {
		node.crash()
	}
	c.runWithTimeError(10*time.Second, 0, timeTolerance)
	// T6 would follow these clocks, but the members' estimates come first.
	setWallErrors(coordinators[:3], time.Hour)
	c.startAll()
	c.runWithTimeError(5*time.Second, 0, timeTolerance)
}

// T6: the node with the wrong clock starts first.
func TestRaceFullRestartWithOneWrongClock(t *testing.T) {
	for _, wallError := range []time.Duration{5 * time.Hour, -5 * time.Hour} {
		for index := range 3 {
			// The first start has no committed time.
			c := newCluster(t, uint64(index), 3, nil)
			for range 2 {
				c.nodes[index].wallError = wallError
				c.nodes[index].start()
				c.run(3 * time.Second)
				c.startAll()
				c.runWithTimeError(5*time.Second, 0, timeTolerance)
				c.crashAll()
			}
		}
	}
}

// T6: the lower median of the first two clocks is the slow one.
func TestFullRestartWaitsForClocksThatAgree(t *testing.T) {
	c := newCluster(t, 1, 3, nil)
	c.startAll()
	c.waitUntil("there is a leader", func() bool { return c.findLeader() != nil })
	followers := c.listFollowers()
	followers[0].wallError = -time.Hour
	followers[1].pause(300 * time.Millisecond)
	c.runWithTimeError(5*time.Second, 0, timeTolerance)
}

func TestFullRestartNeverStartsBeforeCommittedTime(t *testing.T) {
	c := newCluster(t, 1, 3, func(config *Config) { config.MaxLogEntries = 2 })
	c.startAll()
	c.waitUntilPlacedAndStable()
	c.run(time.Minute)
	epoch := c.latestMap.Epoch
	c.run(2 * time.Minute)
	require.Equal(t, epoch, c.latestMap.Epoch)
	c.crashAll()
	setWallErrors(c.nodes, -wallOrigin)
	c.startAll()
	c.waitUntil("cluster time waits", func() bool { return c.nodes[0].layer.GetTimeStatus().Wait.Reason == clustertime.AwaitsCorrection })
	c.acceptWallClocks()
	c.runWithTimeError(5*time.Second, -time.Second, time.Second)
}

func TestOperatorStepsTime(t *testing.T) {
	c := startSynchronizedCluster(t, 7)
	c.restartWithTimeError(time.Hour)
	requester, delayed := c.listPlainMembers()[0], c.listPlainMembers()[1]
	require.True(t, requester.readClusterTime().IsAhead)

	var oldGrant *packet
	c.shouldDrop = func(sent *packet) bool {
		if sent.to == requester && sent.kind == messages.LeaseReplyKind && oldGrant == nil {
			oldGrant = sent
		}
		return false
	}
	c.waitUntil("a grant is sent", func() bool { return oldGrant != nil })
	requester.layer.RequestTimeStep(requester.layer.GetTimeStatus().MedianOffset)
	delayed.pause(250 * time.Millisecond)
	c.waitUntil("the requester has discarded its estimate", func() bool { return !requester.isSynchronized() })
	c.deliver(oldGrant, c.now)
	c.run(2 * stepInterval)
	require.False(t, requester.isSynchronized(), "T2: a repeated grant restored the old time")

	hasNewTime := func(node *testNode) bool { return node.isSynchronized() && node.getTimeError() < time.Minute }
	c.waitUntil("a node has the new time", func() bool { return slices.ContainsFunc(c.nodes, hasNewTime) })
	require.Equal(t, c.filterNodes(hasNewTime), c.filterNodes((*testNode).isSynchronized), "T8: the old and the new time overlap")
	require.False(t, c.filterNodes(hasNewTime)[0].readClusterTime().IsAhead)

	// T6: the step was committed before any node used it.
	c.crashAll()
	c.startAll()
	c.runWithTimeError(5*time.Second, 0, timeTolerance)
}

// T8: a request that was approved for other clocks does nothing.
func TestRaceDelayedStepRequest(t *testing.T) {
	c := startSynchronizedCluster(t, 3)
	setWallErrors(c.nodes, time.Hour)
	c.run(time.Second)
	c.nodes[0].layer.RequestTimeStep(time.Minute)
	c.runWithTimeError(time.Second, 0, time.Second)
	c.nodes[0].layer.RequestTimeStep(time.Hour)
	c.run(time.Second)
	c.runWithTimeError(time.Second, time.Hour, timeTolerance)
}

// T8: the members' offsets omit the leader's latest slew, and a renewal is behind by its delay.
func TestStepDuringSlewEndsAtWallClocks(t *testing.T) {
	for _, timeError := range []time.Duration{-time.Hour, time.Hour} {
		t.Run(timeError.String(), func(t *testing.T) {
			c := newCluster(t, 1, 3, nil)
			c.shouldDrop = func(sent *packet) bool {
				c.deliver(sent, c.now+timeTolerance)
				return true
			}
			setWallErrors(c.nodes, timeError)
			c.startAll()
			c.run(5 * time.Second)
			setWallErrors(c.nodes, 0)
			c.run(3 * time.Second)
			c.startTimeStep()
			c.waitUntil("the step has finished", func() bool { return !c.isTimeStepPending() })
			c.runWithTimeError(time.Second, 0, 0)
		})
	}
}

// T8: the operator did not approve the clocks that the members answer with.
func TestRaceClocksMoveDuringStep(t *testing.T) {
	c := startSynchronizedCluster(t, 3)
	setWallErrors(c.listFollowers(), time.Hour)
	c.run(time.Second)
	c.startTimeStep()
	setWallErrors(c.listFollowers(), 2*time.Hour)
	c.runWithTimeError(time.Second, 0, time.Second)
}

// T8: the next leader finds no estimate, and starts from the committed time.
func TestRaceLeaderFailsDuringStep(t *testing.T) {
	c := startSynchronizedCluster(t, 6)
	c.restartWithTimeError(time.Hour)
	leader, requester := c.findLeader(), c.listPlainMembers()[0]
	step := clustertime.Step{Offset: requester.layer.GetTimeStatus().MedianOffset}
	requestUntil := func(description string, condition func() bool) {
		c.waitUntil(description, func() bool {
			if offset, isKnown := step.GetRemainingOffset(requester.readClusterTime(), requester.layer.GetTimeStatus().Wait); isKnown {
				requester.layer.RequestTimeStep(offset)
			}
			return condition()
		})
	}
	requestUntil("every estimate is discarded", func() bool { return len(c.filterNodes((*testNode).isSynchronized)) == 0 })
	leader.crash()
	requestUntil("the requester has a time", requester.isSynchronized)
	require.InDelta(t, time.Hour-time.Second, requester.getTimeError(), float64(time.Second))
	requestUntil("the step has finished", func() bool { return requester.isSynchronized() && requester.getTimeError() < time.Minute })
	c.runWithTimeError(time.Second, 0, timeTolerance)
}

func (c *cluster) startTimeStep() {
	c.t.Helper()
	layer := c.findLeader().layer
	layer.RequestTimeStep(layer.GetTimeStatus().MedianOffset)
	c.waitUntil("the step is pending", c.isTimeStepPending)
}

func (c *cluster) isTimeStepPending() bool {
	return c.findLeader().layer.getLeader().GetTimeSource().IsStepPending()
}

// With right wall clocks, slow messages must not move a deadline.
func TestMessageDelayAddsNoTimeError(t *testing.T) {
	c := newCluster(t, 1, 5, nil)
	c.shouldDrop = func(sent *packet) bool {
		c.deliver(sent, c.now+2*timeTolerance)
		return true
	}
	c.startAll()
	for range 3 {
		c.runWithTimeError(10*time.Second, 0, timeTolerance/2)
		leader := c.findLeader()
		leader.restartWithDisk(leader.disk)
	}
}

// T1: a rate of 95% would lengthen a duration by 5.26%.
func TestSlewBackDelaysDeadlineByAtMostFivePercent(t *testing.T) {
	const duration = 100 * time.Second
	c := startSynchronizedCluster(t, 3)
	setWallErrors(c.nodes, -time.Hour)
	c.run(10 * time.Second)
	initialError := c.findLeader().getTimeError()

	c.run(duration + duration/20)

	require.InDelta(t, -duration/20, c.findLeader().getTimeError()-initialError, float64(50*time.Millisecond))
}

// F7: the writes from before the step have times in the future, which format 7 would return in every round.
func TestStepBackInFormat6RaisesWriteTimeBaseLater(t *testing.T) {
	maxVersion := uint32(6)
	c := newCluster(t, 1, 3, func(config *Config) {
		config.MaxFormatVersion, config.FormatRaiseDelay, config.Placement.RepairInterval = maxVersion, time.Second, 16*time.Second
	})
	setWallErrors(c.nodes, time.Hour)
	c.startAll()
	c.waitUntilPlacedAndStable()
	c.waitUntil("a purge cutoff", func() bool { return c.latestMap.Partitions[1].PurgeCutoff > 0 })
	setWallErrors(c.nodes, 0)
	c.run(time.Second)
	leader := c.findLeader().layer
	leader.RequestTimeStep(leader.GetTimeStatus().MedianOffset)
	c.run(time.Second)
	c.runWithTimeError(time.Second, 0, timeTolerance)
	require.Zero(t, c.latestMap.GetWriteTimeBase())
	resetEpoch := c.latestMap.Settings.FeedResetEpoch

	maxVersion = wire.Version
	c.crashAll()
	c.startAll()
	c.run(time.Minute)
	require.Equal(t, clustermap.WriteTimeBaseStep, c.latestMap.GetWriteTimeBase())
	require.Greater(t, c.latestMap.Settings.FeedResetEpoch, resetEpoch)
}
