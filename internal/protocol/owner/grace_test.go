package owner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/protocol/session"
)

// timerMargin covers a few ticks of testCluster.runFor.
const timerMargin = 200 * time.Millisecond

// runWithHints stands in for a voter that hints in every round, which is more than it should.
func (c *testCluster) runWithHints(duration time.Duration) {
	c.t.Helper()
	for end := c.now.Monotonic + duration; c.now.Monotonic < end; {
		c.hint(nodeC)
		c.runFor(min(time.Second, end-c.now.Monotonic))
	}
}

// requireLossAfter requires the event of c.handle after duration, and no other.
func (c *eventCluster) requireLossAfter(duration time.Duration) {
	c.t.Helper()
	c.runWithHints(duration - timerMargin)
	require.Empty(c.t, c.takeDelivered())
	c.runFor(2 * timerMargin)
	require.Equal(c.t, []uint64{c.handle.Token()}, c.takeDelivered())
}

func (c *testCluster) setLeaderless(isLeaderless bool) {
	c.isLeaderless = isLeaderless
	for _, node := range c.listMembers() {
		node.hasLease = !isLeaderless
	}
}

func (c *testCluster) useFormat5() {
	settings := c.clusterMap.Settings
	settings.FormatVersion = 5
	c.changeMap(clustermap.Delta{Settings: &settings})
}

func TestRaceRecordIsLoadedLongBeforeResume(t *testing.T) {
	for _, isLoadedByHolder := range []bool{false, true} {
		c := newTestCluster(t, func(config *Config) { config.MaxSweepResumes = 0 })
		handle := c.startSession(10 * time.Second)
		c.expel(nodeA)
		if !isLoadedByHolder {
			c.execute(nodeB, record.Increment(1))
		}
		c.runFor(5 * time.Second)
		returned := c.rejoin(nodeA)
		c.execute(returned, record.Increment(1))

		c.runWithHints(2 * gracePeriod)

		require.Zero(t, c.stored[testKey].Deadline)
		require.True(t, c.requireSuccess(c.call(returned, makeFencedRequest(handle, record.Get()))).GetResults()[0].Found)
	}
}

func TestIdleTimeoutCountsFromAbsenceWithOrWithoutReads(t *testing.T) {
	const idleTimeout = 2 * time.Second
	for _, isRead := range []bool{false, true} {
		c := newTestCluster(t)
		c.requireSuccess(c.call(nodeA, makeFencedRequest(c.startSession(time.Hour), record.SetIdleTimeout(idleTimeout.Milliseconds()))))
		c.expel(nodeA)
		if isRead {
			c.execute(nodeB, record.Get())
		}

		c.runFor(DefaultConfig().IdleDelay + idleTimeout - timerMargin)
		require.True(t, c.execute(nodeB, record.Get()).Found)
		c.runFor(2 * timerMargin)
		require.False(t, c.execute(nodeB, record.Get()).Found)
		require.Equal(t, clientapi.Expired, c.getStoredToken().EndReason)
	}
}

func TestIdleTimeoutThatIsSetDuringAbsenceStartsThen(t *testing.T) {
	const idleTimeout = 10 * time.Second
	c := newTestCluster(t)
	c.startSession(idleTimeout)
	c.expel(nodeA)
	c.runFor(idleTimeout / 2)

	c.execute(nodeB, record.SetIdleTimeout(idleTimeout.Milliseconds()))

	require.Equal(t, c.now.Add(idleTimeout).UnixMilli(), c.stored[testKey].Deadline)
}

func TestGracePeriodCountsFromAbsence(t *testing.T) {
	for _, period := range []time.Duration{3 * time.Second, gracePeriod + 10*time.Second} {
		c := newEventCluster(t)
		c.acquireWithOptions(clientapi.TokenOptions{ReportsLoss: true, GracePeriod: period})
		c.expel(nodeA)
		c.runFor(2 * time.Second)

		c.requireLossAfter(period - 2*time.Second)
	}
}

func TestOutageRestartsGracePeriod(t *testing.T) {
	for name, endHandle := range map[string]func(*eventCluster){
		"crash":  func(c *eventCluster) { c.expel(nodeA) },
		"detach": func(c *eventCluster) { c.nodes[nodeA].Detach(testKey, c.handle.Token()) },
	} {
		for _, isRunning := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				c := newEventCluster(t)
				endHandle(c)
				c.runFor(gracePeriod - timerMargin)

				if c.setLeaderless(true); isRunning {
					c.runWithHints(3 * gracePeriod / 2)
				} else {
					c.now = c.now.Add(time.Hour)
				}
				c.setLeaderless(false)

				c.requireLossAfter(gracePeriod)
			})
		}
	}
}

func TestOutageRestartsIdleTimeoutOnlyOfLiveToken(t *testing.T) {
	const idleTimeout = 5 * time.Second
	for _, isReleased := range []bool{false, true} {
		c := newTestCluster(t)
		if handle := c.startSession(idleTimeout); isReleased {
			c.call(nodeA, makeRelease(handle))
		} else {
			c.nodes[nodeA].Detach(testKey, handle.Token())
		}
		c.runUntilIdle()
		c.now = c.now.Add(2 * idleTimeout)

		c.runFor(idleTimeout - timerMargin)
		require.Equal(t, !isReleased, c.execute(nodeB, record.Get()).Found)
		c.runFor(2 * timerMargin)
		require.False(t, c.execute(nodeB, record.Get()).Found)
	}
}

func TestTokenOfRejoinedProcessStaysAttached(t *testing.T) {
	c := newTestCluster(t, func(config *Config) { config.MaxSweepResumes = 0 })
	second := c.rejoin(nodeA)
	handle := c.acquire(second)
	third := c.rejoin(second)

	c.runWithHints(2 * gracePeriod)

	c.requireSuccess(c.call(third, makeFencedRequest(handle, record.Get())))
}

func TestRaceOwnerHasNoGrantWhenLimitPasses(t *testing.T) {
	c := newTestCluster(t)
	c.acquire(nodeA)
	c.expel(nodeA)
	c.runFor(gracePeriod - timerMargin)

	c.setLeaderless(true)
	c.runWithHints(maxGrantGap)

	require.True(t, session.IsAttached(c.stored[testKey].Holder))
}

func TestTokenOfEmptyRecordWithIdleTimeoutEndsAtFirstHint(t *testing.T) {
	c := newTestCluster(t)
	handle := c.call(nodeA, makeAcquire(0, record.SetIdleTimeout(1000))).GetHandle()
	c.nodes[nodeA].Detach(testKey, handle.Token())
	c.runFor(2 * time.Second)

	c.hint(nodeB)

	require.Equal(t, clientapi.Expired, c.getStoredToken().EndReason)
}

func TestGracePeriodOfAcquirerAppliesAtEveryOwner(t *testing.T) {
	for _, otherPeriod := range []time.Duration{gracePeriod / 10, gracePeriod * 10} {
		c := newEventCluster(t)
		for _, id := range []clustermap.Incarnation{homeNode, nodeB, nodeC} {
			c.nodes[id].config.GracePeriod = otherPeriod
		}
		c.expel(nodeA)

		c.requireLossAfter(gracePeriod)
	}
}

func TestReportAwaitsProcessForLimitOfItsToken(t *testing.T) {
	c := newTestCluster(t)
	c.nodes[nodeB].config.GracePeriod = gracePeriod / 10
	c.acquire(nodeA)
	c.expel(nodeA)
	c.acquire(nodeB)

	c.runFor(gracePeriod - time.Second)
	require.Len(t, c.nodes[nodeB].tokenReporter.backlogs, 1)
	c.runFor(2 * time.Second)
	require.Empty(t, c.nodes[nodeB].tokenReporter.backlogs)
}

func TestTakeoverAfterCrashSetsNoEventTimer(t *testing.T) {
	c := newTestCluster(t)
	c.acquire(nodeA)
	c.expel(nodeA)
	c.acquire(nodeB)
	require.Empty(t, c.nodes[nodeB].sessions.timers.queue)
}
