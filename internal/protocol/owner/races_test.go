package owner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
)

// The harness asserts after every message that a record has at most one owner.

func TestRaceRefusedTransferIsDuplicated(t *testing.T) {
	c := newTestCluster(t)
	c.execute(nodeA, record.Set("value", 0))
	c.submit(nodeB, makeRequest(record.Get()))
	duplicate := c.intercept(lookup.KindTransfer)
	// The offer to B lapses, and is renewed after the refusal.
	c.nodes[nodeA].entries.find(testKey).contention.offeredTo = nodeC
	c.deliver(duplicate)
	c.nodes[nodeA].entries.find(testKey).contention.offeredTo = nodeB
	refusal := c.intercept(lookup.KindTransferAnswer)

	c.deliver(duplicate)
	c.deliver(refusal)
	c.runUntilIdle()

	require.Equal(t, nodeA, c.locate().Owner)
	require.Len(t, c.nodes[nodeA].ListOwned(), 1)
	c.acquire(nodeC)
}

func TestRaceOldTransferArrivesAfterReacquire(t *testing.T) {
	c := newTestCluster(t)
	c.acquire(nodeA)
	c.submit(nodeB, Request{Payload: &Acquire{}})
	duplicate := c.intercept(lookup.KindTransfer)
	c.deliver(duplicate)
	c.runUntilIdle()
	handle := c.acquire(nodeA)

	c.deliver(duplicate)
	c.runUntilIdle()

	_, isCurrent := handle.Read()
	require.True(t, isCurrent)
	require.Equal(t, handle.Token(), c.locate().Sequence)
}

func TestRaceOwnerIsExpelledAfterHandover(t *testing.T) {
	c := newTestCluster(t)
	c.acquire(nodeA)
	first := c.submit(nodeB, Request{Payload: &Acquire{}})
	c.intercept(lookup.KindTransferAnswer)
	c.requireSuccess(first)
	second := c.submit(nodeC, Request{Payload: &Acquire{}})
	c.runUntilIdle()

	c.expel(nodeA)
	c.runUntilIdle()

	require.Greater(t, c.requireSuccess(second).GetHandle().Token(), first.GetHandle().Token())
	require.True(t, isLost(first.GetHandle()))
}

func TestRaceReportIsRetransmittedAfterMove(t *testing.T) {
	c := newTestCluster(t)
	c.acquire(nodeA)
	c.changeMap(c.makeHomeChange(nodeC))
	duplicate := c.packets[1]
	require.Equal(t, packet{nodeA, nodeC, lookup.KindReport, duplicate.encoded}, duplicate)
	c.runUntilIdle()
	handle := c.acquire(nodeB)

	c.deliver(duplicate)
	c.acquire(homeNode)

	require.True(t, isLost(handle))
}

func TestRaceExpelledOwnerAnswersFailedCompareAndSwap(t *testing.T) {
	c := newTestCluster(t)
	handle := c.acquire(nodeA)
	c.execute(nodeA, record.Set("old", 0))
	c.expel(nodeA)
	c.execute(nodeB, record.Set("new", 0))

	read := c.submit(nodeA, makeFencedRequest(handle, record.Get()))
	stale := c.submit(nodeA, makeFencedRequest(handle, record.CompareAndSwap("new", "newer")))
	c.runUntilIdle()

	require.False(t, read.isDone || stale.isDone)
	_, isRead := handle.Read()
	require.False(t, isRead)
}

func TestRaceForwardedIncrementIsDuplicated(t *testing.T) {
	c := newTestCluster(t)
	c.acquire(nodeA)
	increment := c.submit(nodeB, makeRequest(record.Increment(1)))
	for _, kind := range []wire.Kind{lookup.KindRequest, lookup.KindForwardedBatch} {
		duplicate := c.intercept(kind)
		c.deliver(duplicate)
		c.deliver(duplicate)
	}
	c.runUntilIdle()

	c.requireSuccess(increment)
	require.Equal(t, "1", c.execute(nodeA, record.Get()).Value)
}

func TestRaceRefusedBatchIsDuplicated(t *testing.T) {
	c := newTestCluster(t)
	c.execute(nodeA, record.Set("0", 0))
	increment := c.submit(nodeB, makeRequest(record.Increment(1)))
	duplicate := c.intercept(lookup.KindForwardedBatch)
	// The owner answers the first with an offer, and would run the second.
	c.deliver(duplicate)
	c.deliver(duplicate)
	c.runUntilIdle()

	c.requireSuccess(increment)
	require.Equal(t, "1", c.execute(nodeB, record.Get()).Value)
}

func TestRaceLookupIsDuplicatedAfterLaterAcquire(t *testing.T) {
	c := newTestCluster(t)
	c.submit(nodeA, Request{Payload: &Acquire{}})
	duplicate := c.intercept(lookup.KindRequest)
	c.deliver(duplicate)
	handle := c.acquire(nodeB)

	c.requireNoMove(func() { c.deliver(duplicate) })

	require.False(t, isLost(handle))
}

func TestRaceRequesterMissesGrantAndRetries(t *testing.T) {
	c := newTestCluster(t)
	acquire := c.submit(nodeA, Request{Payload: &Acquire{}})
	c.intercept(lookup.KindAnswer)

	c.tick(DefaultConfig().MaxRetryInterval)
	c.runUntilIdle()

	require.Equal(t, 2, c.requireSuccess(acquire).AttemptCount)
}

func TestRaceEachGrantIsFollowedByTransfer(t *testing.T) {
	c := newTestCluster(t)
	var acquires []*testRequest
	for id := nodeA; id <= nodeC; id++ {
		acquires = append(acquires, c.submit(id, Request{Payload: &Acquire{}}))
	}
	// The next contender's transfer overtakes the grant.
	c.deliver(c.intercept(lookup.KindAnswer))
	c.runUntilIdle()

	for _, acquire := range acquires {
		require.Equal(t, 1, c.requireSuccess(acquire).AttemptCount)
	}
	require.Equal(t, uint64(1), c.nodes[nodeB].Stats().MovesIn, "A must finish its load and hand over")
}

func TestRaceQueueWaitExceedsRetryInterval(t *testing.T) {
	c := newTestCluster(t)
	c.acquire(homeNode)
	c.submit(nodeA, Request{Payload: &Acquire{}})
	slowTransfer := c.intercept(lookup.KindTransfer)
	early := c.submit(nodeB, Request{Payload: &Acquire{}})
	c.runUntilIdle()
	c.tick(DefaultConfig().MaxRetryInterval / 2)
	late := c.submit(nodeC, Request{Payload: &Acquire{}})
	c.runUntilIdleExcept(lookup.KindTransfer)
	c.tick(DefaultConfig().MaxRetryInterval / 2)
	c.runUntilIdleExcept(lookup.KindTransfer)

	c.deliver(slowTransfer)
	c.runUntilIdle()

	require.Equal(t, 2, c.requireSuccess(early).AttemptCount)
	require.Less(t, early.GetHandle().Token(), c.requireSuccess(late).GetHandle().Token(), "a retry must keep its position")
}

// abandonGrant leaves the directory naming nodeA, which never accepted the record.
func (c *testCluster) abandonGrant() {
	acquire := c.submit(nodeA, Request{Payload: &Acquire{}})
	c.intercept(lookup.KindAnswer)
	c.nodes[nodeA].Cancel(&acquire.Request)
	c.tick(DefaultConfig().MaxRetryInterval)
	require.Equal(c.t, nodeA, c.locate().Owner)
}

func TestRaceDirectoryNamesNodeThatNeverAccepted(t *testing.T) {
	t.Run("forward", func(t *testing.T) {
		c := newTestCluster(t)
		c.abandonGrant()
		require.Equal(t, int64(1), c.execute(nodeB, record.Increment(1)).Number)
	})
	t.Run("audit", func(t *testing.T) {
		c := newTestCluster(t)
		c.abandonGrant()
		c.runFor(DefaultConfig().AuditInterval)
		require.Zero(t, c.locate().Owner)
	})
}

func TestRaceAuditCrossesGrant(t *testing.T) {
	c := newTestCluster(t)
	c.tick(DefaultConfig().AuditInterval - time.Millisecond)
	acquire := c.submit(nodeA, Request{Payload: &Acquire{}})
	grant := c.intercept(lookup.KindAnswer)
	c.tick(time.Millisecond)
	c.runUntilIdle()

	c.deliver(grant)
	c.acquire(nodeB)

	require.True(t, isLost(c.requireSuccess(acquire).GetHandle()))
}

func TestRaceAuditReleaseCrossesTransfer(t *testing.T) {
	c := newTestCluster(t)
	c.acquire(nodeA)
	c.tick(DefaultConfig().AuditInterval)
	staleAudit := c.intercept(lookup.KindAudit)
	first := c.submit(nodeB, Request{Payload: &Acquire{}})
	released := c.intercept(lookup.KindTransferAnswer)
	// A no longer holds the record, so it disowns it.
	c.deliver(staleAudit)
	second := c.submit(nodeC, Request{Payload: &Acquire{}})
	c.runUntilIdle()
	require.Equal(t, 1, c.nodes[homeNode].Stats().DirectoryEntries)

	c.deliver(released)
	c.runUntilIdle()

	c.requireSuccess(second)
	require.True(t, isLost(first.GetHandle()))
}

func TestRaceDuplicateGrantRestartsLoad(t *testing.T) {
	c := newTestCluster(t)
	c.submit(nodeA, Request{Payload: &Acquire{}})
	duplicate := c.intercept(lookup.KindAnswer)
	c.deliver(duplicate)
	c.execute(nodeA, record.Increment(1))
	c.acquire(nodeB)
	c.execute(nodeB, record.Increment(1))
	c.submit(nodeA, makeRequest(record.Get()))

	c.deliver(duplicate)

	require.Equal(t, "2", c.execute(nodeA, record.Get()).Value)
}

func TestRaceLoadFindsNothingWhileReleasedWriteIsInFlight(t *testing.T) {
	c := newTestCluster(t)
	c.acquire(nodeA)
	c.execute(nodeA, record.Set("value", 0))
	c.execute(nodeA, record.Delete())
	c.now = c.now.Add(time.Hour)
	c.purge()
	c.nodes[nodeA].isQuorumBlocked = true
	write := c.submit(nodeA, makeRequest(record.Set("fenced", 0)))
	// A cancelled acquire commits no token, so only a write-back supersedes that write.
	c.nodes[nodeB].Cancel(&c.submit(nodeB, Request{Payload: &Acquire{}}).Request)
	c.runFor(DefaultConfig().HandoverTimeout + 2*time.Second)
	require.ErrorIs(t, write.Err, clientapi.ErrOutcomeUnknown)
	for range 2 { // The first miss need not be written back (O17).
		require.False(t, c.execute(nodeB, record.Get()).Found)
	}

	c.nodes[nodeA].isQuorumBlocked = false
	c.runUntilIdle()
	c.expel(nodeB)

	require.False(t, c.execute(nodeC, record.Get()).Found)
}

func TestRaceHomeMovesWithoutExpulsion(t *testing.T) {
	c := newTestCluster(t)
	c.submit(nodeA, Request{Payload: &Acquire{}})
	oldGrant := c.intercept(lookup.KindAnswer)
	c.changeMap(c.makeHomeChange(nodeC))
	c.runUntilIdle()
	handle := c.acquire(nodeB)

	c.deliver(oldGrant)
	c.runUntilIdle()

	require.False(t, isLost(handle))
	require.Zero(t, c.nodes[homeNode].Stats().DirectoryEntries)
}

func TestRaceJoinAndHomeChangeShareEpoch(t *testing.T) {
	c := newTestCluster(t)
	joiner := nodeC + 1
	delta := c.makeHomeChange(nodeC)
	delta.Members = []clustermap.Member{{Incarnation: joiner, JoinEpoch: c.clusterMap.Epoch + 1}}
	c.changeMap(delta)
	c.startNode(joiner, DefaultConfig())

	c.acquire(joiner)

	require.Zero(t, c.nodes[nodeC].Stats().RebuildingPartitions)
}

func TestRaceLookupPrecedesOwnersReport(t *testing.T) {
	c := newTestCluster(t)
	handle := c.acquire(nodeA)
	c.changeMap(c.makeHomeChange(nodeC))
	acquire := c.submit(nodeB, Request{Payload: &Acquire{}})
	c.runUntilIdleExcept(lookup.KindReport)
	require.False(t, acquire.isDone)

	c.runUntilIdle()

	c.requireSuccess(acquire)
	require.True(t, isLost(handle))
}

func TestRaceIncrementIsRetriedAfterDelete(t *testing.T) {
	c := newTestCluster(t)
	increment := Request{Payload: &Execute{Step: Step{RequestID: "once", Operations: []record.Operation{record.Increment(1)}}}}
	c.requireSuccess(c.call(nodeA, increment))
	c.execute(nodeA, record.Delete())
	c.expel(nodeA)

	require.Equal(t, int64(1), c.requireSuccess(c.call(nodeB, increment)).GetResults()[0].Number)

	require.False(t, c.execute(nodeB, record.Get()).Found)
	require.Greater(t, c.stored[testKey].Deadline, c.now.Add(30*time.Second).UnixMilli(), "the tombstone must outlive the window")
}

func TestRaceForwardIsRetriedAfterItsResultsAreDropped(t *testing.T) {
	for _, isPurged := range []bool{false, true} {
		c := newTestCluster(t)
		c.acquire(nodeA)
		increment := c.submit(nodeB, Request{Payload: &Execute{Step: Step{Operations: []record.Operation{record.Increment(1)}}}, Timeout: time.Hour})
		c.intercept(lookup.KindAnswer)
		c.now = c.now.Add(DefaultConfig().BatchWindow)
		c.execute(nodeA, record.Delete())
		if isPurged {
			c.purge()
		}

		c.expel(nodeA)
		c.runUntilIdle()

		require.ErrorIs(t, increment.Err, clientapi.ErrOutcomeUnknown)
		require.False(t, c.execute(nodeC, record.Get()).Found)
	}
}
