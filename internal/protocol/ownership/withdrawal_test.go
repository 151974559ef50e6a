package ownership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/record"
)

// failAcquire cancels an acquire with a loss event once the voters have its token.
// The node's quorum stays blocked.
func (c *testCluster) failAcquire(id clustermap.Incarnation, request Request) {
	c.t.Helper()
	node := c.nodes[id]
	node.isQuorumBlocked, request.Options.ReportsLoss = true, true
	failed := c.submit(id, request)
	c.runUntilIdle()
	if node.findEntry(testKey).pipeline.isLoading {
		takeFirst(&node.quorumCalls)()
	}
	c.stored[testKey] = *node.findEntry(testKey).pipeline.sent
	node.Cancel(&failed.Request)
	require.ErrorIs(c.t, failed.Err, clientapi.ErrOutcomeUnknown)
}

func (n *testNode) unblockQuorum() {
	n.isQuorumBlocked = false
	n.cluster.runUntilIdle()
}

func TestFailedAcquireLeavesHandleAndCausesNoEvent(t *testing.T) {
	c := newEventCluster(t)
	c.failAcquire(nodeB, makeAcquire(0))
	c.nodes[nodeB].unblockQuorum()

	c.runWithHints(2 * gracePeriod)

	require.Empty(t, c.takeDelivered())
	c.requireSuccess(c.call(nodeA, makeFencedRequest(c.handle, record.Increment(1))))
}

func TestFailedAcquireLeavesEventOfLostHolder(t *testing.T) {
	for name, request := range map[string]Request{"plain": makeAcquire(0), "with a change": makeAcquire(0, record.Increment(1))} {
		for _, isDetached := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				c := newEventCluster(t)
				if isDetached {
					c.nodes[nodeA].Detach(testKey, c.handle.Token())
				} else {
					c.expel(nodeA)
				}
				c.runFor(gracePeriod / 3)
				c.failAcquire(nodeB, request)
				c.nodes[nodeB].unblockQuorum()

				c.requireLossAfter(gracePeriod * 2 / 3)
			})
		}
	}
}

func TestFailedAcquireLeavesTokenAndGeneration(t *testing.T) {
	c := newTestCluster(t)
	continuation := makeConditionalAcquire(c.startSession(time.Hour))
	continuation.Generation = 5
	c.failAcquire(nodeB, makeAcquire(6))

	continued := c.submit(nodeC, continuation)
	c.runUntilIdle()
	c.nodes[nodeB].unblockQuorum()

	c.requireSuccess(continued)
}

func TestFailedAcquireOfNewKeyLeavesNoToken(t *testing.T) {
	c := newTestCluster(t)
	c.failAcquire(nodeB, makeAcquire(0))
	c.nodes[nodeB].unblockQuorum()

	require.Zero(t, c.getStoredToken())
	require.Zero(t, c.stored[testKey].Holder)
}

func TestFailedAcquireWhoseChangesCommittedFencesAndCanBeRetried(t *testing.T) {
	c := newEventCluster(t)
	first := makeAttempt(c.handle, "client", 1)
	first.Operations = []record.Operation{record.Increment(1)}
	c.failAcquire(nodeB, first)
	c.nodes[nodeB].unblockQuorum()

	require.Equal(t, clientapi.TakenOver, c.handle.LossReason())
	c.requireSuccess(c.call(nodeC, makeAttempt(c.handle, "client", 2)))
	c.runWithHints(2 * gracePeriod)
	require.Empty(t, c.takeDelivered())
}

func TestRestoredTokenIsReportedToItsProcess(t *testing.T) {
	c := newEventCluster(t)
	c.failAcquire(nodeB, makeAcquire(0))
	c.expel(nodeB)
	c.execute(nodeC, record.Increment(1))
	require.Equal(t, 1, c.nodes[nodeA].process.CountUnverified())

	c.rejoin(nodeB)
	c.runFor(time.Second)

	require.Zero(t, c.nodes[nodeA].process.CountUnverified(), "only its resume notifies the handle of the write")
	require.False(t, isLost(c.handle))
}

func TestRaceConditionMeetsProvisionalTokenOfPresentProcess(t *testing.T) {
	c := newEventCluster(t)
	c.handle = c.startSession(time.Hour)
	c.failAcquire(nodeB, makeAcquire(0))
	c.nodes[nodeB].config.MaxHints = 0 // delays the withdrawal
	rejoined := c.rejoin(nodeB)

	require.ErrorIs(t, c.callWithTicks(nodeC, makeConditionalAcquire(c.handle)).Err, errProvisionalToken)
	stale := makeConditionalAcquire(c.handle)
	stale.Generation = 1
	require.ErrorIs(t, c.callWithTicks(nodeC, stale).Err, errProvisionalToken, "ErrFenced would say that the token has ended")
	c.nodes[rejoined].config.MaxHints = 1
	c.rejoin(rejoined)
	require.NotEmpty(t, c.packets, "the withdrawal has begun")
	c.packets = nil

	raced := c.submit(nodeC, makeConditionalAcquire(c.handle))
	c.runUntilIdle()
	require.False(t, raced.isDone, "the acquire must wait for the retransmission of the withdrawal")
	c.runFor(3 * time.Second)
	c.requireSuccess(raced)
}

func TestRaceConditionMeetsProvisionalTokenOfAbsentProcess(t *testing.T) {
	c := newEventCluster(t)
	c.failAcquire(nodeB, makeAcquire(0))
	c.expel(nodeB)
	c.runFor(DefaultConfig().DeferredTransferTimeout)
	require.ErrorIs(t, c.call(nodeC, makeConditionalAcquire(c.handle)).Err, clientapi.ErrFenced)

	c.rejoin(nodeB)
	c.runFor(time.Second)

	require.ErrorIs(t, c.call(nodeC, makeConditionalAcquire(c.handle)).Err, clientapi.ErrFenced, "a refusal is final")
	c.requireLossAfter(gracePeriod - time.Second)
}

func TestRaceResumeMeetsProvisionalTokenOfAbsentProcess(t *testing.T) {
	for _, isRejoining := range []bool{false, true} {
		c := newEventCluster(t)
		c.failAcquire(nodeB, makeAcquire(0))
		c.expel(nodeB)
		read := c.submit(nodeA, makeFencedRequest(c.handle, record.Get()))
		maxPause := DefaultConfig().DeferredTransferTimeout
		c.runFor(maxPause / 2)
		require.False(t, read.isDone)

		if isRejoining {
			c.rejoin(nodeB)
		}
		c.runFor(2 * maxPause)

		require.Equal(t, isRejoining, read.Err == nil)
		require.Equal(t, !isRejoining, isLost(c.handle))
		require.Zero(t, c.nodes[nodeA].process.CountUnverified())
	}
}

func TestRaceConditionMeetsReturnedTokenBeforeItsResume(t *testing.T) {
	c := newTestCluster(t)
	replaced, current := c.acquire(nodeA), c.acquire(nodeB)
	c.tick(0)
	c.rejoin(nodeB)

	require.ErrorIs(t, c.callWithTicks(nodeC, makeConditionalAcquire(replaced)).Err, clientapi.ErrFenced)
	require.False(t, isLost(current))
}

func TestRaceTwoFailedAcquiresAreWithdrawnInEitherOrder(t *testing.T) {
	for _, order := range [][]clustermap.Incarnation{{nodeB, nodeC}, {nodeC, nodeB}} {
		c := newTestCluster(t)
		handle := c.acquire(nodeA)
		for _, id := range []clustermap.Incarnation{nodeB, nodeC} {
			c.failAcquire(id, makeAcquire(0))
			c.expel(id)
		}
		for _, id := range order {
			c.rejoin(id)
			c.runFor(time.Second)
		}

		c.requireSuccess(c.call(nodeA, makeFencedRequest(handle, record.Get())))
	}
}

func TestRaceTokenInheritsEventOfAnotherFailedAcquire(t *testing.T) {
	c := newEventCluster(t)
	for _, id := range []clustermap.Incarnation{nodeB, nodeC} {
		c.failAcquire(id, makeAcquire(0, record.Increment(1)))
		c.expel(id)
	}
	c.rejoin(nodeC)
	c.runFor(time.Second)
	c.rejoin(nodeB)

	c.runFor(gracePeriod + time.Second)

	require.Equal(t, []uint64{c.handle.Token()}, c.takeDelivered())
}

func TestRaceRecordExpiresBeforeWithdrawal(t *testing.T) {
	for _, reportsExpiry := range []bool{false, true} {
		c := newEventCluster(t)
		c.acquireWithOptions(clientapi.TokenOptions{ReportsExpiry: true}, record.Set("value", 500))
		c.failAcquire(nodeB, Request{Action: clientapi.Acquire, Options: clientapi.TokenOptions{ReportsExpiry: reportsExpiry}})
		c.expel(nodeB)
		c.runWithHints(2 * time.Second)

		c.rejoin(nodeB)
		c.runFor(time.Second)

		require.Len(t, c.takeDelivered(), 1)
	}
}

func TestRaceIdleTimeoutPassesJustBeforeWithdrawal(t *testing.T) {
	c := newEventCluster(t)
	c.acquireWithOptions(clientapi.TokenOptions{ReportsLoss: true}, record.Set("value", 0), record.SetIdleTimeout(500))
	c.failAcquire(nodeB, makeAcquire(0))
	c.expel(nodeB)
	// This detaches the provisional token. No hint follows its deadline.
	c.requireSuccess(c.call(nodeC, Request{Operations: []record.Operation{record.SetIdleTimeout(400)}}))
	c.expel(nodeC)
	c.runFor(time.Second)

	c.rejoin(nodeB)
	c.runFor(time.Second)

	read := c.call(nodeA, makeFencedRequest(c.handle, record.Get()))
	c.requireSuccess(read)
	require.True(t, read.Results[0].Found)
}

func TestRaceReplacedTokenIsDetachedBeforeWithdrawal(t *testing.T) {
	c := newEventCluster(t)
	c.failAcquire(nodeB, makeAcquire(0))
	c.expel(nodeB)
	c.nodes[nodeA].Detach(testKey, c.handle.Token())
	c.runUntilIdle()

	c.rejoin(nodeB)

	c.requireLossAfter(gracePeriod)
}

func TestRaceReplacedTokenIsReleasedAroundWithdrawal(t *testing.T) {
	for isWithdrawnFirst, request := range map[bool]Request{false: makeAcquire(0), true: makeAcquire(0, record.Increment(1))} {
		c := newEventCluster(t)
		c.failAcquire(nodeB, request)
		if isWithdrawnFirst {
			c.nodes[nodeB].unblockQuorum()
		}
		c.expel(nodeB)
		require.ErrorIs(t, c.call(nodeA, makeRelease(c.handle)).Err, clientapi.ErrFenced)

		c.rejoin(nodeB)
		c.runWithHints(2 * gracePeriod)

		require.Empty(t, c.takeDelivered())
		require.Zero(t, c.stored[testKey].Holder)
	}
}

func TestTakeoversStoreOneReplacedTokenUntilFirstWrite(t *testing.T) {
	c := newTestCluster(t)
	c.acquire(nodeA)
	c.acquire(nodeB)
	handle := c.acquire(nodeC)
	require.Len(t, decodeMetadata(c.stored[testKey].Metadata).Replaced, 1)

	c.call(nodeC, makeFencedRequest(handle, record.Increment(1)))
	require.Empty(t, decodeMetadata(c.stored[testKey].Metadata).Replaced)
}

func TestRaceFailedAcquiresFillChainOfReplacedTokens(t *testing.T) {
	c := newTestCluster(t, func(config *Config) { config.MaxHints, config.MaxSweepResumes = 0, 0 }) // delays the withdrawals
	handle, failing := c.acquire(nodeA), []clustermap.Incarnation{nodeB, nodeC}
	for index := range maxReplacedTokens {
		c.failAcquire(failing[index%2], makeAcquire(0))
		failing[index%2] = c.rejoin(failing[index%2])
	}

	require.ErrorIs(t, c.callWithTicks(failing[0], makeAcquire(0)).Err, errProvisionalToken)

	for _, id := range failing {
		c.nodes[id].config.MaxHints = 1
		c.rejoin(id)
		c.runFor(2 * time.Second)
	}
	c.requireSuccess(c.call(nodeA, makeFencedRequest(handle, record.Get())))
}

func TestRefusalDuringPauseOfFailedAcquirerLeavesHolder(t *testing.T) {
	for name, makeRefused := range map[string]func(*Handle) Request{
		"token":      makeConditionalAcquire,
		"generation": func(*Handle) Request { return makeAcquire(3) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newEventCluster(t)
			c.failAcquire(nodeB, makeAcquire(5))
			c.expel(nodeB)
			c.runFor(time.Second)

			require.ErrorIs(t, c.call(nodeC, makeRefused(c.handle)).Err, errProvisionalToken)
			c.rejoin(nodeB)
			c.runFor(time.Second)

			c.requireSuccess(c.call(nodeA, makeFencedRequest(c.handle, record.Increment(1))))
		})
	}
}

func TestFullChainOfReplacedTokensAwaitsPausedProcess(t *testing.T) {
	c := newTestCluster(t, func(config *Config) { config.MaxHints, config.MaxSweepResumes = 0, 0 }) // delays the withdrawals
	c.acquire(nodeA)
	failing := []clustermap.Incarnation{nodeB, nodeC}
	for index := range maxReplacedTokens {
		c.failAcquire(failing[index%2], makeAcquire(0))
		failing[index%2] = c.rejoin(failing[index%2])
	}
	c.expel(failing[1])

	require.ErrorIs(t, c.call(failing[0], makeAcquire(0)).Err, errProvisionalToken)
}

func TestResentAttemptHasUnknownOutcome(t *testing.T) {
	for _, format := range []uint32{repeatRefusalFormatVersion - 1, repeatRefusalFormatVersion} {
		for _, receiver := range []clustermap.Incarnation{nodeB, nodeC} {
			c := newEventCluster(t)
			c.setFormat(format)
			c.expel(nodeA)
			first := c.requireSuccess(c.call(nodeB, makeAttempt(c.handle, "client", 1))).Handle

			require.ErrorIs(t, c.call(receiver, makeAttempt(c.handle, "client", 1)).Err, clientapi.ErrOutcomeUnknown)

			c.runFor(time.Second)
			c.requireSuccess(c.call(nodeB, makeFencedRequest(first, record.Get())))
			c.requireSuccess(c.call(receiver, makeAttempt(c.handle, "client", 2)))
		}
	}
}

func (c *testCluster) acquireUndeliveredAtNodeB() *Handle {
	c.t.Helper()
	return c.requireSuccess(c.call(nodeB, Request{Action: clientapi.Acquire, AwaitsDelivery: true})).Handle
}

func TestUndeliveredTokenIsWithdrawnAfterResume(t *testing.T) {
	c := newEventCluster(t)
	handle := c.acquireUndeliveredAtNodeB()
	c.expel(nodeB)
	returned := c.rejoin(nodeB)
	c.requireSuccess(c.call(returned, makeFencedRequest(handle, record.Increment(1))))

	c.nodes[returned].WithdrawHandle(testKey, handle.Token())

	c.requireLossAfter(gracePeriod)
}

func TestTwoUndeliveredTokensAreWithdrawnInEitherOrder(t *testing.T) {
	for firstIndex := range 2 {
		c := newEventCluster(t)
		handles := []*Handle{c.acquireUndeliveredAtNodeB(), c.acquireUndeliveredAtNodeB()}

		for _, handle := range []*Handle{handles[firstIndex], handles[1-firstIndex]} {
			c.execute(nodeC, record.Increment(1))
			c.nodes[nodeB].WithdrawHandle(testKey, handle.Token())
			c.runUntilIdle()
		}

		c.requireLossAfter(gracePeriod)
	}
}

func TestUndeliveredTokensDelayNoAcquireAndAreConfirmedAfterDelivery(t *testing.T) {
	c := newEventCluster(t)
	var handle *Handle
	for range 2 * maxReplacedTokens {
		handle = c.acquireUndeliveredAtNodeB()
	}
	require.NotEmpty(t, decodeMetadata(c.stored[testKey].Metadata).Replaced)

	handle.MarkDelivered()
	c.execute(nodeB, record.Increment(1))

	require.Empty(t, decodeMetadata(c.stored[testKey].Metadata).Replaced)
}
