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

func makeAttempt(h *Handle, clientID string, number uint64) Request {
	return Request{Payload: &Acquire{Condition: clientapi.Condition{Token: h.Token(), ClientID: clientID, Attempt: number}}}
}

func TestAcquireReturnsAfterItsTokenCommits(t *testing.T) {
	c := newTestCluster(t)
	c.acquire(nodeA)
	c.nodes[nodeB].isQuorumBlocked = true
	acquire := c.submit(nodeB, Request{Payload: &Acquire{}})
	c.runUntilIdle()
	require.False(t, acquire.isDone)

	c.nodes[nodeB].isQuorumBlocked = false
	c.runUntilIdle()
	require.Equal(t, c.requireSuccess(acquire).GetHandle().Token(), c.getStoredToken().Token)
}

func TestConditionalAcquireLeavesLaterHolderUndisturbed(t *testing.T) {
	c := newTestCluster(t)
	replaced, current := c.acquire(nodeA), c.acquire(nodeB)

	require.ErrorIs(t, c.call(nodeC, makeConditionalAcquire(replaced)).Err, clientapi.ErrFenced)
	require.ErrorIs(t, c.call(nodeC, Request{Payload: &Acquire{Condition: clientapi.Condition{Token: current.Token() + 100}}}).Err, clientapi.ErrFenced)
	require.False(t, isLost(current))
	require.Zero(t, c.nodes[nodeB].Stats().MovesOut)

	require.Greater(t, c.requireSuccess(c.call(nodeC, makeConditionalAcquire(current))).GetHandle().Token(), current.Token())
	require.Equal(t, clientapi.TakenOver, current.LossReason())
}

func TestRefusedConditionRaisesNoGeneration(t *testing.T) {
	c := newTestCluster(t)
	require.ErrorIs(t, c.call(nodeA, Request{Payload: &Acquire{Generation: 9, Condition: clientapi.Condition{Token: 1}}}).Err, clientapi.ErrFenced)
	c.requireSuccess(c.call(nodeB, Request{Payload: &Acquire{Generation: 1}}))
}

func TestRaceLoadSeesUncommittedTokenAndIsAbandoned(t *testing.T) {
	for _, action := range []clientapi.Action{clientapi.Acquire, clientapi.Release} {
		c := newTestCluster(t)
		handle := c.acquire(nodeA)
		committed, request := c.stored[testKey], Request{Payload: &Acquire{}}
		if action == clientapi.Release {
			request = makeRelease(handle)
		}
		c.submit(nodeA, request)
		c.stored[testKey] = c.loseWrite(nodeA)
		c.expel(nodeA)

		first := c.submit(nodeB, makeConditionalAcquire(handle))
		c.loseWrite(nodeB)
		c.runUntilIdle()
		require.False(t, first.isDone, "the refusal must wait for the write-back")
		c.expel(nodeB)
		c.stored[testKey] = committed

		c.requireSuccess(c.call(nodeC, makeConditionalAcquire(handle)))
	}
}

func TestRaceReleaseCommitsBetweenTransferAndHandover(t *testing.T) {
	c := newTestCluster(t)
	handle := c.acquire(nodeA)
	c.nodes[nodeA].isQuorumBlocked = true
	release := c.submit(nodeA, makeRelease(handle))
	acquire := c.submit(nodeB, makeConditionalAcquire(handle))
	c.runUntilIdle()
	require.False(t, acquire.isDone, "an uncommitted release refuses nothing")

	c.nodes[nodeA].isQuorumBlocked = false
	c.runUntilIdle()

	c.requireSuccess(release)
	require.ErrorIs(t, acquire.Err, clientapi.ErrFenced)
}

func TestRaceConditionalAcquireFollowsRelease(t *testing.T) {
	for name, release := range map[string]func(*testCluster, *Handle) *testRequest{
		"current handle":    func(c *testCluster, h *Handle) *testRequest { return c.call(nodeA, makeRelease(h)) },
		"unverified handle": func(c *testCluster, h *Handle) *testRequest { return c.call(c.rejoin(nodeA), makeRelease(h)) },
		"resume in flight": func(c *testCluster, h *Handle) *testRequest {
			returned := c.rejoin(nodeA)
			c.nodes[returned].isQuorumBlocked = true
			c.runFor(10 * time.Millisecond)
			c.nodes[returned].isQuorumBlocked = false
			return c.call(returned, makeRelease(h))
		},
		"retry after a timeout": func(c *testCluster, h *Handle) *testRequest {
			first := c.submit(nodeA, makeRelease(h))
			c.loseWrite(nodeA)
			returned := c.rejoin(nodeA)
			require.ErrorIs(c.t, first.Err, clientapi.ErrOutcomeUnknown)
			return c.call(returned, makeRelease(h))
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t)
			handle := c.acquire(nodeA)
			c.requireSuccess(release(c, handle))

			require.Equal(t, clientapi.Released, handle.LossReason())
			require.ErrorIs(t, c.call(nodeB, makeConditionalAcquire(handle)).Err, clientapi.ErrFenced)
		})
	}
}

func TestRaceConditionalAcquireLosesItsReply(t *testing.T) {
	c := newTestCluster(t)
	handle := c.acquire(nodeA)
	orphan := c.requireSuccess(c.call(nodeB, makeAttempt(handle, "client", 1))).GetHandle()

	require.ErrorIs(t, c.call(nodeC, makeAttempt(handle, "other", 2)).Err, clientapi.ErrFenced)
	retried := c.requireSuccess(c.call(nodeC, makeAttempt(handle, "client", 2))).GetHandle()
	require.Greater(t, retried.Token(), orphan.Token())
	require.True(t, isLost(orphan))

	c.requireSuccess(c.call(nodeC, makeRelease(retried)))
	require.ErrorIs(t, c.call(nodeB, makeAttempt(handle, "client", 3)).Err, clientapi.ErrFenced)
}

func TestRaceFirstAttemptArrivesAfterRetry(t *testing.T) {
	c := newTestCluster(t)
	handle := c.acquire(nodeA)
	first := c.submit(nodeB, makeAttempt(handle, "client", 1))
	delayed := c.intercept(lookup.KindRequest)
	retried := c.requireSuccess(c.call(nodeC, makeAttempt(handle, "client", 2))).GetHandle()

	c.deliver(delayed)
	c.runUntilIdle()

	require.ErrorIs(t, first.Err, clientapi.ErrFenced)
	require.False(t, isLost(retried))
}

func TestConditionalAcquireThatTimesOutAfterItsWriteIsUnknown(t *testing.T) {
	c := newTestCluster(t)
	acquire := c.submit(nodeB, makeConditionalAcquire(c.acquire(nodeA)))
	c.loseWrite(nodeB)
	c.runFor(DefaultConfig().RequestTimeout)

	require.ErrorIs(t, acquire.Err, clientapi.ErrOutcomeUnknown)
}

func TestRaceChangeOfAcquireFails(t *testing.T) {
	c := newTestCluster(t)
	handle := c.startSession(time.Hour)
	c.expel(nodeA)
	failed := c.call(nodeB, Request{Payload: &Acquire{Step: Step{Operations: []record.Operation{record.SetField("wrong", "type")}}}})
	require.Nil(t, failed.GetHandle())

	c.requireSuccess(c.call(c.rejoin(nodeA), makeFencedRequest(handle, record.Get())))
}

func TestRaceOwnerWithoutLeaseSeesNewerToken(t *testing.T) {
	c := newTestCluster(t)
	handle := c.acquire(homeNode)
	c.nodes[homeNode].hasLease = false

	acquire := c.submit(homeNode, Request{Payload: &Acquire{Condition: clientapi.Condition{Token: c.clusterMap.Settings.MakeSequence(2, 1)}}})
	c.runFor(DefaultConfig().RequestTimeout)

	require.ErrorIs(t, acquire.Err, clientapi.ErrUnavailable)
	require.False(t, isLost(handle))
}

func TestRaceConditionalAcquireFollowsDrain(t *testing.T) {
	c := newTestCluster(t)
	handle := c.acquire(nodeA)
	c.nodes[nodeA].Drain(0)
	c.runFor(time.Second)

	require.Equal(t, clientapi.Drained, handle.LossReason())
	c.requireSuccess(c.call(nodeB, makeConditionalAcquire(handle)))
}

func TestRaceOldTokenMeetsRestoredRecord(t *testing.T) {
	original, c := newTestCluster(t), newTestCluster(t)
	handle := original.startSession(time.Hour)
	c.changeMap(c.makeHomeChange(homeNode))
	c.execute(nodeA, record.Restore(record.Record(original.stored[testKey].Value)))

	require.ErrorIs(t, c.call(nodeB, makeConditionalAcquire(handle)).Err, clientapi.ErrFenced)
	require.NotZero(t, c.stored[testKey].Deadline)
}

func TestResentAttemptHasUnknownOutcome(t *testing.T) {
	for _, receiver := range []clustermap.Incarnation{nodeB, nodeC} {
		c := newEventCluster(t)
		c.expel(nodeA)
		first := c.requireSuccess(c.call(nodeB, makeAttempt(c.handle, "client", 1))).GetHandle()

		require.ErrorIs(t, c.call(receiver, makeAttempt(c.handle, "client", 1)).Err, clientapi.ErrOutcomeUnknown)

		c.runFor(time.Second)
		c.requireSuccess(c.call(nodeB, makeFencedRequest(first, record.Get())))
		c.requireSuccess(c.call(receiver, makeAttempt(c.handle, "client", 2)))
	}
}

func TestStaleAcquireIsFencedAfterAbortedAcquireHasMovedRecord(t *testing.T) {
	c := newTestCluster(t)
	c.execute(nodeA, record.Set("text", 0))
	replaced := c.acquire(nodeA)
	holder := c.acquire(nodeB)
	failing := record.Increment(1)
	failing.Flags |= record.MustSucceed
	aborted := c.submit(nodeC, makeAcquire(0, failing))
	c.runUntilIdleExcept(KindTokenReport)
	require.True(t, aborted.isDone)
	require.Nil(t, aborted.GetHandle())

	stale := c.submit(nodeA, makeConditionalAcquire(replaced))
	c.runUntilIdleExcept(KindTokenReport)
	c.runFor(time.Second)

	require.ErrorIs(t, stale.Err, clientapi.ErrFenced)
	c.requireSuccess(c.call(nodeB, makeFencedRequest(holder, record.Get())))
}

func TestRaceConditionMeetsReturnedTokenBeforeItsResume(t *testing.T) {
	c := newTestCluster(t)
	replaced, current := c.acquire(nodeA), c.acquire(nodeB)
	c.tick(0)
	c.rejoin(nodeB)

	require.ErrorIs(t, c.call(nodeC, makeConditionalAcquire(replaced)).Err, clientapi.ErrFenced)
	require.False(t, isLost(current))
}
