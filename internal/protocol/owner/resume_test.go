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

// rejoin expels a node, and returns the next incarnation of its process.
func (c *testCluster) rejoin(id clustermap.Incarnation) clustermap.Incarnation {
	if c.clusterMap.IsMember(id) {
		c.expel(id)
	}
	previous, next := c.nodes[id], clustermap.Incarnation(len(c.nodes)+1)
	unapplied := previous.Close()
	member := clustermap.Member{Incarnation: next, JoinEpoch: c.clusterMap.Epoch + 1}
	member.Process = previous.clusterMap.FindMember(id).GetProcess()
	c.changeMap(clustermap.Delta{Members: []clustermap.Member{member}})
	c.startIncarnation(next, previous.config, previous.process)
	for _, request := range unapplied {
		c.nodes[next].Submit(request)
	}
	return next
}

func TestHandleResumesWithSameToken(t *testing.T) {
	c := newTestCluster(t)
	handle := c.startSession(time.Minute)
	acquired := c.getStoredToken()
	c.expel(nodeA)
	c.execute(nodeB, record.Increment(1))

	c.rejoin(nodeA)
	_, isRead := handle.Read()
	require.False(t, isRead)
	c.runFor(2 * gracePeriod)

	value, _ := handle.Read()
	require.Equal(t, "2", value.Value())
	require.Equal(t, acquired, c.getStoredToken())
	require.Zero(t, c.stored[testKey].Deadline)
}

func TestFirstWritesShareCommitOfResume(t *testing.T) {
	c := newTestCluster(t)
	handle := c.acquire(nodeA)
	returned := c.rejoin(nodeA)

	c.submit(returned, makeFencedRequest(handle, record.Increment(1)))
	second := c.call(returned, makeFencedRequest(handle, record.Increment(1)))

	require.EqualValues(t, 2, c.requireSuccess(second).GetResults()[0].Number)
	require.EqualValues(t, 1, c.nodes[returned].Stats().Commits)
}

func TestReleaseDoesNotFenceCallsThatFollowResume(t *testing.T) {
	c := newTestCluster(t, func(config *Config) { config.MaxBytesPerCommit = 1 })
	handle := c.acquire(nodeA)
	returned := c.rejoin(nodeA)
	var requests []*testRequest
	for range 3 {
		requests = append(requests, c.submit(returned, makeFencedRequest(handle, record.Increment(1))))
	}
	for c.nodes[returned].Stats().Commits == 0 {
		require.True(t, c.step(0))
	}

	requests = append(requests, c.call(returned, makeRelease(handle)))

	for _, request := range requests {
		c.requireSuccess(request)
	}
	require.Equal(t, clientapi.Released, handle.LossReason())
}

func TestHandleThatWasTakenOverDoesNotResume(t *testing.T) {
	c := newTestCluster(t)
	handle := c.acquire(nodeA)
	c.expel(nodeA)
	current := c.acquire(nodeB)

	c.rejoin(nodeA)
	c.runFor(time.Second)

	require.Equal(t, clientapi.TakenOver, handle.LossReason())
	require.False(t, isLost(current))
}

func TestUnverifiedHandleEndsAfterGracePeriod(t *testing.T) {
	c := newTestCluster(t)
	handle := c.acquire(nodeA)
	c.nodes[nodeA].Close()

	c.nodes[nodeA].process.ExpireHandles(c.now.Monotonic + gracePeriod - 1)
	require.False(t, isLost(handle))
	c.nodes[nodeA].process.ExpireHandles(c.now.Monotonic + gracePeriod)
	require.Equal(t, clientapi.Expired, handle.LossReason())
}

func TestResumeKeepsRetryFields(t *testing.T) {
	c := newTestCluster(t)
	first := c.acquire(nodeB)
	orphan := c.call(nodeA, makeAttempt(first, "client", 1)).GetHandle()
	c.requireSuccess(c.call(c.rejoin(nodeA), makeFencedRequest(orphan, record.Get())))

	c.requireSuccess(c.call(nodeC, makeAttempt(first, "client", 2)))
}

func TestCallsWaitInOrderAndFailedResumeIsRetried(t *testing.T) {
	c := newTestCluster(t)
	handle := c.acquire(nodeA)
	returned := c.rejoin(nodeA)
	expired := c.submit(returned, makeFencedRequest(handle, record.Increment(1)))
	for range 12 {
		c.tick(time.Second)
		c.packets = nil
	}
	require.ErrorIs(t, expired.Err, clientapi.ErrUnavailable)

	first := c.submit(returned, makeFencedRequest(handle, record.Increment(1)))
	second := c.submit(returned, makeRequest(record.Increment(1)))
	c.runFor(3 * time.Second)

	require.Equal(t, int64(1), c.requireSuccess(first).GetResults()[0].Number)
	require.Equal(t, int64(2), c.requireSuccess(second).GetResults()[0].Number)
}

func TestSweepAfterLongAbsenceFillsItsWindow(t *testing.T) {
	const handleCount, maxResumes = 50, 2
	c := newTestCluster(t, func(config *Config) { config.MaxSweepResumes = maxResumes })
	c.acquireKeys(handleCount)
	c.expel(nodeB)
	c.now = c.now.Add(gracePeriod)
	node := c.nodes[c.rejoin(nodeB)]
	c.tick(time.Millisecond)
	require.Len(t, node.origins.byKey, maxResumes)

	for range 12 {
		c.tick(time.Second)
		c.packets = nil
	}
	c.runFor(3 * time.Second)
	require.Equal(t, handleCount, node.Stats().Handles)
}

func TestRaceRequestIDWithUnverifiedToken(t *testing.T) {
	c := newTestCluster(t, func(config *Config) { config.MaxSweepResumes = 0 })
	request := makeFencedRequest(c.acquire(nodeA), record.Increment(1))
	request.GetStep().RequestID = "id"
	c.expel(nodeA)
	c.hint(nodeB)
	returned := c.rejoin(nodeA)

	for range 2 {
		require.Equal(t, int64(1), c.requireSuccess(c.call(returned, request)).GetResults()[0].Number)
	}
}

func TestRaceHeldRecordWithoutContentsPassesPurge(t *testing.T) {
	c := newTestCluster(t)
	handle := c.acquire(nodeA)
	c.runFor(time.Hour)
	require.True(t, session.IsAttached(c.stored[testKey].Holder), "R9 must not list the tombstone")

	returned := c.rejoin(nodeA)
	c.requireSuccess(c.call(returned, makeFencedRequest(handle, record.Get())))

	c.expel(returned)
	c.hint(nodeB)
	c.runFor(gracePeriod)
	c.hint(nodeB)
	require.Zero(t, c.stored[testKey].Holder)
	c.purge()
}

func TestRaceIdleExpiryPrecedesResume(t *testing.T) {
	c := newTestCluster(t)
	handle := c.startSession(time.Second)
	c.expel(nodeA)
	c.hint(nodeB)
	c.runFor(DefaultConfig().IdleDelay + time.Second)

	require.ErrorIs(t, c.call(c.rejoin(nodeA), makeFencedRequest(handle, record.Get())).Err, clientapi.ErrFenced)
	require.Equal(t, clientapi.Expired, handle.LossReason())
}

func TestRaceSweepAndFirstUseCoincide(t *testing.T) {
	c := newTestCluster(t)
	handle := c.acquire(nodeA)
	node := c.nodes[c.rejoin(nodeA)]
	node.isQuorumBlocked = true
	c.runFor(10 * time.Millisecond)
	write := c.submit(node.self, makeFencedRequest(handle, record.Increment(1)))
	node.isQuorumBlocked = false
	c.runUntilIdle()

	c.requireSuccess(write)
	require.False(t, isLost(handle))
	require.Equal(t, uint64(1), node.Stats().Lookups)
}

func TestRaceSecondExpulsionDuringResume(t *testing.T) {
	for _, isStored := range []bool{false, true} {
		c := newTestCluster(t)
		handle := c.acquire(nodeA)
		second := c.rejoin(nodeA)
		c.tick(time.Millisecond)
		if attachment := c.loseWrite(second); isStored {
			c.stored[testKey] = attachment
		}
		write := c.submit(second, makeFencedRequest(handle, record.Increment(1)))

		c.rejoin(second)
		c.runUntilIdle()

		require.Equal(t, int64(1), c.requireSuccess(write).GetResults()[0].Number)
	}
}

func TestRaceSecondExpulsionDuringResumeWithFirstWrite(t *testing.T) {
	for expectedSum, isStored := range map[int64]bool{10: false, 11: true} {
		c := newTestCluster(t)
		handle := c.acquire(nodeA)
		second := c.rejoin(nodeA)
		write := c.submit(second, makeFencedRequest(handle, record.Increment(1)))
		if attachment := c.loseWrite(second); isStored {
			c.stored[testKey] = attachment
		}

		later := c.call(c.rejoin(second), makeFencedRequest(handle, record.Increment(10)))

		require.ErrorIs(t, write.Err, clientapi.ErrOutcomeUnknown)
		require.Equal(t, expectedSum, c.requireSuccess(later).GetResults()[0].Number)
	}
}

func TestRaceWriteIsOnOneVoterAtExpulsion(t *testing.T) {
	for expected, isLoaded := range map[string]bool{"2": false, "12": true} {
		c := newTestCluster(t)
		handle := c.acquire(nodeA)
		first := c.submit(nodeA, makeFencedRequest(handle, record.Append("1")))
		if written := c.loseWrite(nodeA); isLoaded {
			c.stored[testKey] = written
		}

		c.requireSuccess(c.call(c.rejoin(nodeA), makeFencedRequest(handle, record.Append("2"))))

		require.ErrorIs(t, first.Err, clientapi.ErrOutcomeUnknown)
		require.Equal(t, expected, c.execute(nodeB, record.Get()).Value)
	}
}

// A replay would take effect a second time, and fence a holder that came after the first.
func TestAcquireInFlightIsNotReplayed(t *testing.T) {
	for name, request := range map[string]Request{
		"plain":      makeAcquire(0),
		"generation": makeAcquire(21),
		"read":       makeAcquire(21, record.Get()),
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t)
			c.execute(nodeC, record.Append("text"))
			first := c.submit(nodeA, request)
			c.stored[testKey] = c.loseWrite(nodeA)
			c.expel(nodeA)
			later := c.acquire(nodeB)

			c.rejoin(nodeA)
			c.runUntilIdle()

			require.ErrorIs(t, first.Err, clientapi.ErrOutcomeUnknown)
			require.False(t, isLost(later))
		})
	}
}

func TestAcquireThatHasNotRunWaitsForNextIncarnation(t *testing.T) {
	c := newTestCluster(t)
	c.expel(nodeA)
	acquire := c.submit(nodeA, makeAcquire(21))
	c.runUntilIdle()

	c.rejoin(nodeA)
	c.runUntilIdle()

	require.False(t, isLost(c.requireSuccess(acquire).GetHandle()))
}

func TestWriteAfterPauseWaitsForNextIncarnation(t *testing.T) {
	c := newTestCluster(t)
	handle := c.acquire(nodeA)
	c.now = c.now.Add(700 * time.Millisecond)
	c.expel(nodeA)
	write := c.submit(nodeA, makeFencedRequest(handle, record.Increment(1)))
	read := c.submit(nodeA, makeFencedRequest(handle, record.Get()))
	c.runUntilIdle()

	c.rejoin(nodeA)
	c.runUntilIdle()

	c.requireSuccess(write)
	require.Equal(t, "1", c.requireSuccess(read).GetResults()[0].Value)
}

func TestOvertakenReadIsNotRepeated(t *testing.T) {
	for _, later := range []record.Operation{record.Increment(1), record.Get()} {
		c := newTestCluster(t)
		c.acquire(nodeA)
		read := c.submit(nodeA, Request{Payload: &Execute{Step: Step{Operations: []record.Operation{record.Get()}}}, ConfirmRead: true})
		c.submit(nodeA, makeRequest(later))

		require.Empty(t, c.nodes[nodeA].Close())
		require.ErrorIs(t, read.Err, clientapi.ErrUnavailable)
	}
}

func TestRaceLockIsTakenDuringExpulsion(t *testing.T) {
	for _, sharesCommitOfResume := range []bool{false, true} {
		c := newTestCluster(t)
		handle := c.acquire(nodeA)
		c.expel(nodeA)
		earlier := c.execute(nodeB, record.AcquireLock("lock", "other", 1000))
		c.execute(nodeB, record.ReleaseLock("lock", "other", ""))
		earlierRevision := record.Record(c.stored[testKey].Value).Revision()

		returned := c.rejoin(nodeA)
		if !sharesCommitOfResume {
			c.requireSuccess(c.call(returned, makeFencedRequest(handle, record.Get())))
		}
		later := c.requireSuccess(c.call(returned, makeFencedRequest(handle, record.AcquireLock("lock", "holder", 1000))))

		require.Greater(t, later.GetResults()[0].Lock().Token(), earlier.Lock().Token())
		require.Positive(t, record.Record(c.stored[testKey].Value).Revision().Compare(earlierRevision))
	}
}

func TestDrainEndsUnverifiedHandles(t *testing.T) {
	c := newTestCluster(t)
	handle := c.acquire(nodeA)
	node := c.nodes[c.rejoin(nodeA)]
	c.tick(time.Millisecond)
	node.Drain(0)
	c.runUntilIdle()

	require.Equal(t, clientapi.Drained, handle.LossReason())
	require.Zero(t, node.Stats().Handles)
	c.requireSuccess(c.call(nodeB, makeConditionalAcquire(handle)))
}

func TestEndOfTurnDoesNotOvertakeItsResume(t *testing.T) {
	c := newTestCluster(t)
	request := makeFencedRequest(c.acquire(nodeA), record.Increment(1))
	request.AsExecute().Turn = clientapi.EndTurn
	returned := c.rejoin(nodeA)
	c.tick(time.Millisecond)
	commit := c.submit(returned, request)
	c.packets = nil

	c.runFor(2 * time.Second)

	c.requireSuccess(commit)
}
