package owner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
)

func requireCurrent(t *testing.T, h *Handle) {
	t.Helper()
	_, isRead := h.Read()
	require.True(t, isRead, "the handle is not current, and its loss reason is %v", h.LossReason())
}

func TestReportEndsReplacedHandleWithoutResume(t *testing.T) {
	c := newTestCluster(t)
	handle := c.acquire(nodeA)
	c.submit(nodeB, Request{Payload: &Acquire{}})
	report := c.intercept(KindTokenReport)
	write := c.submit(nodeA, makeFencedRequest(handle, record.Increment(1)))
	c.runFor(DefaultConfig().RetryInterval / 2)

	c.deliver(report)

	require.Equal(t, clientapi.TakenOver, handle.LossReason())
	require.ErrorIs(t, write.Err, clientapi.ErrFenced)
	c.runFor(2 * reportTimeout)
	stats := c.nodes[nodeA].Stats()
	require.EqualValues(t, 1, stats.Lookups, "a takeover costs its former owner no lookup")
	require.EqualValues(t, 1, stats.Commits, "a takeover costs its former owner no write")
}

func TestReplacedHandleEndsWithoutReport(t *testing.T) {
	for isUsed, delay := range map[bool]time.Duration{true: DefaultConfig().RetryInterval, false: reportTimeout} {
		c := newTestCluster(t)
		handle := c.acquire(nodeA)
		c.submit(nodeB, Request{Payload: &Acquire{}})
		if c.intercept(KindTokenReport); isUsed {
			c.submit(nodeA, makeFencedRequest(handle, record.Get()))
		}

		c.runFor(delay)

		require.Equal(t, clientapi.TakenOver, handle.LossReason())
	}
}

// The client repeats its acquire on another node, with the generation of the same connection.
func TestRaceLookupOfFailedAcquireFollowsItsRetry(t *testing.T) {
	c := newTestCluster(t)
	request := Request{Payload: &Acquire{Generation: 7}, Timeout: 500 * time.Millisecond}
	first := c.submit(nodeA, request)
	delayedLookup := c.intercept(lookup.KindRequest)
	c.runFor(600 * time.Millisecond)
	require.ErrorIs(t, first.Err, clientapi.ErrUnavailable)
	handle := c.requireSuccess(c.call(nodeB, request)).GetHandle()

	c.deliver(delayedLookup)
	c.runUntilIdle()

	requireCurrent(t, handle)
}

func TestCancelledAcquireLeavesHandleAndCausesNoEvent(t *testing.T) {
	c := newEventCluster(t)
	cancelled := c.submit(nodeB, Request{Payload: &Acquire{}})
	c.nodes[nodeB].Cancel(&cancelled.Request)
	require.ErrorIs(t, cancelled.Err, clientapi.ErrUnavailable)

	c.runFor(gracePeriod + 10*time.Second)

	require.Empty(t, c.takeDelivered())
	requireCurrent(t, c.handle)
}

func TestRaceAcquirerCrashesAfterHandover(t *testing.T) {
	c := newTestCluster(t)
	handle := c.startSession(time.Second)
	c.submit(nodeB, Request{Payload: &Acquire{}})
	c.loseWrite(nodeB)
	c.expel(nodeB)

	c.runFor(reportTimeout)

	requireCurrent(t, handle)
	require.Zero(t, c.stored[testKey].Deadline)
}

// The owner accepts the transfer of the first conditional acquire, whose handover is lost.
func TestRaceConditionalAcquireIsRefusedAfterItsTransfer(t *testing.T) {
	c := newTestCluster(t)
	handle := c.acquire(nodeA)
	refused := c.submit(nodeB, makeConditionalAcquire(handle))
	c.intercept(lookup.KindHandover)
	c.runFor(DefaultConfig().MaxRetryInterval / 2)
	require.False(t, isLost(handle), "no acquire has committed")

	successor := c.submit(nodeC, makeConditionalAcquire(handle))
	c.runFor(2 * time.Second)

	require.ErrorIs(t, refused.Err, clientapi.ErrFenced)
	require.Equal(t, clientapi.TakenOver, handle.LossReason())
	requireCurrent(t, c.requireSuccess(successor).GetHandle())
}

func TestRaceTransferFindsQueuedCall(t *testing.T) {
	c := newTestCluster(t, func(config *Config) { config.MaxBytesPerCommit = 1 })
	handle := c.acquire(nodeA)
	c.nodes[nodeA].isQuorumBlocked = true
	var accepted []*testRequest
	for range 3 {
		accepted = append(accepted, c.submit(nodeA, makeFencedRequest(handle, record.Increment(1))))
	}
	c.submit(nodeB, Request{Payload: &Acquire{}})
	c.runUntilIdle()
	later := c.submit(nodeA, makeFencedRequest(handle, record.Increment(1)))
	require.False(t, later.isDone || isLost(handle))

	c.nodes[nodeA].isQuorumBlocked = false
	c.runUntilIdle()

	for _, write := range accepted {
		c.requireSuccess(write)
	}
	require.ErrorIs(t, later.Err, clientapi.ErrFenced)
}

func TestRaceReportOfOlderTokenFollowsExpulsion(t *testing.T) {
	c := newTestCluster(t)
	c.acquire(nodeA)
	c.submit(nodeB, Request{Payload: &Acquire{}})
	report := c.intercept(KindTokenReport)
	handle := c.acquire(nodeA)
	report.to = c.rejoin(nodeA)

	c.deliver(report)
	c.runUntilIdle()

	requireCurrent(t, handle)
}

// changeRecordDuringAbsence expels nodeA, whose record nodeB then acquires or writes by key.
func changeRecordDuringAbsence(t *testing.T, isTakeover bool) (c *testCluster, handle *Handle, noticeCount *int) {
	c, noticeCount = newTestCluster(t), new(int)
	handle = c.call(nodeA, Request{Payload: &Acquire{OnChange: func(*Handle) { *noticeCount++ }}}).GetHandle()
	c.tick(time.Millisecond)
	if c.expel(nodeA); isTakeover {
		c.acquire(nodeB)
	} else {
		c.execute(nodeB, record.Increment(1))
	}
	return c, handle, noticeCount
}

// rejoinWithoutSweep is rejoin for nodeA, whose handle is behind very many others in the sweep.
func (c *testCluster) rejoinWithoutSweep() clustermap.Incarnation {
	returned := c.rejoin(nodeA)
	sweep := &c.nodes[returned].handles.sweep
	require.NotEmpty(c.t, sweep.paced)
	sweep.paced = nil
	return returned
}

func TestRaceRecordChangesDuringAbsence(t *testing.T) {
	for _, isTakeover := range []bool{false, true} {
		c, handle, noticeCount := changeRecordDuringAbsence(t, isTakeover)
		c.nodes[nodeB].EvictRecords([]string{testKey})
		c.runFor(gracePeriod / 2)
		c.congested = c.rejoinWithoutSweep()
		c.tick(time.Millisecond)
		c.packets, c.congested = nil, 0

		c.runFor(10 * time.Millisecond)

		require.Equal(t, isTakeover, handle.LossReason() == clientapi.TakenOver)
		require.Equal(t, !isTakeover, *noticeCount == 1)
	}
}

func TestLostReportIsRepeatedEvenToOwnProcess(t *testing.T) {
	c := newTestCluster(t)
	handle := c.acquire(nodeA)
	c.tick(time.Millisecond)
	c.submit(c.rejoinWithoutSweep(), makeRequest(record.Increment(1)))
	c.intercept(KindTokenReport)

	c.runFor(DefaultConfig().MaxRetryInterval)

	requireCurrent(t, handle)
}

func TestReportOfEndedTokenEndsHandleWithoutResume(t *testing.T) {
	c := newTestCluster(t)
	handle := c.acquire(nodeA)
	c.tick(time.Millisecond)
	returned := c.rejoinWithoutSweep()

	c.requireSuccess(c.call(nodeB, makeRelease(handle)))

	require.Equal(t, clientapi.Released, handle.LossReason())
	require.Zero(t, c.nodes[returned].Stats().Lookups)
}
