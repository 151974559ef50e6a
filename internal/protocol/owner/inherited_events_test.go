package owner

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/support/collections"
)

// failAcquire cancels an acquire with a loss event once the voters have its token.
// The node's quorum stays blocked.
func (c *testCluster) failAcquire(id clustermap.Incarnation, request Request) {
	c.t.Helper()
	node := c.nodes[id]
	node.isQuorumBlocked, request.AsAcquire().Options.ReportsLoss = true, true
	failed := c.submit(id, request)
	c.runUntilIdle()
	if node.entries.find(testKey).pipeline.isLoading {
		collections.TakeFirst(&node.quorumCalls)()
	}
	c.stored[testKey] = *node.entries.find(testKey).pipeline.sent
	node.Cancel(&failed.Request)
	require.ErrorIs(c.t, failed.Err, clientapi.ErrOutcomeUnknown)
}

func (n *testNode) unblockQuorum() {
	n.isQuorumBlocked = false
	n.cluster.runUntilIdle()
}

func TestFailedAcquireFencesHolderAndCausesItsEvent(t *testing.T) {
	for name, request := range map[string]Request{"plain": makeAcquire(0), "with a change": makeAcquire(0, record.Increment(1))} {
		for state, endHandle := range map[string]func(*eventCluster){
			"current":  func(*eventCluster) {},
			"detached": func(c *eventCluster) { c.nodes[nodeA].Detach(testKey, c.handle.Token()) },
			"absent":   func(c *eventCluster) { c.expel(nodeA) },
		} {
			t.Run(name+" "+state, func(t *testing.T) {
				c := newEventCluster(t)
				endHandle(c)
				c.runFor(gracePeriod / 3)
				c.failAcquire(nodeB, request)
				c.nodes[nodeB].unblockQuorum()

				require.ErrorIs(t, c.call(nodeC, makeConditionalAcquire(c.handle)).Err, clientapi.ErrFenced)
				c.requireLossAfter(gracePeriod)
			})
		}
	}
}

func TestFailedAcquireOfNewKeyCausesNoEvent(t *testing.T) {
	t.Run("format 6", func(t *testing.T) { testFailedAcquireOfNewKey(t, newEventCluster(t)) })
	t.Run("format 5", func(t *testing.T) {
		c := newEventCluster(t)
		c.useFormat5()
		testFailedAcquireOfNewKey(t, c)
	})
}

func testFailedAcquireOfNewKey(t *testing.T, c *eventCluster) {
	c.requireSuccess(c.call(nodeA, makeRelease(c.handle)))
	c.failAcquire(nodeB, makeAcquire(0))
	// The next acquire takes the record before the detach queue of the first has run.
	c.nodes[nodeB].config.MaxHints = 0
	next := c.submit(nodeC, Request{Payload: &Acquire{AwaitsDelivery: true}})
	c.runUntilIdle()
	c.nodes[nodeB].unblockQuorum()
	c.nodes[nodeC].DiscardHandle(testKey, c.requireSuccess(next).GetHandle().Token())

	c.runWithHints(2 * gracePeriod)

	require.Empty(t, c.takeDelivered())
	require.Zero(t, c.stored[testKey].Holder)
}

// The node crashes after the handover, so its detach queue never reaches the record.
func TestFailedAcquireIsDiscardedBeforeItsRecordLeaves(t *testing.T) {
	c := newEventCluster(t)
	c.requireSuccess(c.call(nodeA, makeRelease(c.handle)))
	c.failAcquire(nodeB, makeAcquire(0))
	c.nodes[nodeB].process.detachQueue = nil
	next := c.submit(nodeC, Request{Payload: &Acquire{AwaitsDelivery: true}})
	c.runUntilIdle()
	c.nodes[nodeB].unblockQuorum()
	c.expel(nodeB)
	c.nodes[nodeC].DiscardHandle(testKey, c.requireSuccess(next).GetHandle().Token())

	c.runWithHints(2 * gracePeriod)

	require.Empty(t, c.takeDelivered())
}

func TestFailedAcquireWhoseChangesCommittedFencesAndCanBeRetried(t *testing.T) {
	c := newEventCluster(t)
	first := makeAttempt(c.handle, "client", 1)
	first.GetStep().Operations = []record.Operation{record.Increment(1)}
	c.failAcquire(nodeB, first)
	c.nodes[nodeB].unblockQuorum()

	require.Equal(t, clientapi.TakenOver, c.handle.LossReason())
	c.requireSuccess(c.call(nodeC, makeAttempt(c.handle, "client", 2)))
	c.runWithHints(2 * gracePeriod)
	require.Empty(t, c.takeDelivered())
}

func TestRefusalDuringAbsenceOfFailedAcquirerChangesNothing(t *testing.T) {
	for _, absence := range []time.Duration{0, time.Second, 10 * time.Second} {
		c := newEventCluster(t)
		c.failAcquire(nodeB, makeAcquire(5))
		c.expel(nodeB)
		c.runFor(absence)
		c.execute(nodeC, record.Get())
		c.runFor(time.Second)
		require.Equal(t, clientapi.TakenOver, c.handle.LossReason(), "the commit has fenced the holder, before any refusal")
		stored := c.stored[testKey]

		c.requireNoMove(func() {
			require.ErrorIs(t, c.call(nodeA, makeAcquire(3)).Err, clientapi.ErrStaleGeneration)
			require.ErrorIs(t, c.call(nodeA, makeConditionalAcquire(c.handle)).Err, clientapi.ErrFenced)
			require.ErrorIs(t, c.call(nodeA, makeRelease(c.handle)).Err, clientapi.ErrFenced)
		})
		require.Equal(t, stored, c.stored[testKey])

		c.rejoin(nodeB)
		c.runFor(time.Second)
		require.ErrorIs(t, c.call(nodeC, makeConditionalAcquire(c.handle)).Err, clientapi.ErrFenced, "a refusal is final")
		c.requireLossAfter(gracePeriod - time.Second)
	}
}

func TestRaceFailedAcquiresAreDiscardedInEitherOrder(t *testing.T) {
	for _, order := range [][]clustermap.Incarnation{{nodeB, nodeC}, {nodeC, nodeB}} {
		c := newEventCluster(t)
		for _, id := range []clustermap.Incarnation{nodeB, nodeC} {
			c.failAcquire(id, makeAcquire(0))
			c.expel(id)
		}
		for _, id := range order {
			c.rejoin(id)
			c.runFor(time.Second)
		}

		c.runFor(gracePeriod + time.Second)

		require.Equal(t, []uint64{c.handle.Token()}, c.takeDelivered())
	}
}

// The first node stays a member, but cannot commit its discard before it must give up the record (O5).
func TestRaceSecondFailedAcquireOvertakesDiscardOfFirst(t *testing.T) {
	c := newEventCluster(t)

	require.Equal(t, []uint64{c.handle.Token()}, c.overtakeDiscardWithFailedAcquire())
}

// overtakeDiscardWithFailedAcquire lets two acquires fail, and discards the second token first. It returns the tokens of the events that follow.
func (c *eventCluster) overtakeDiscardWithFailedAcquire() []uint64 {
	c.failAcquire(nodeB, makeAcquire(0))
	second := c.callWithTicks(nodeC, Request{Payload: &Acquire{AwaitsDelivery: true, Options: clientapi.TokenOptions{ReportsLoss: true}}})
	c.nodes[nodeC].DiscardHandle(testKey, c.requireSuccess(second).GetHandle().Token())
	c.nodes[nodeB].unblockQuorum()
	c.runWithHints(gracePeriod + time.Second)
	return c.takeDelivered()
}

// Nobody knows whether the client got the token. The session causes one event either way.
func TestCrashBeforeDeliveryCausesOneEvent(t *testing.T) {
	for _, reportsLoss := range []bool{false, true} {
		c := newEventCluster(t)
		request := Request{Payload: &Acquire{AwaitsDelivery: true, Options: clientapi.TokenOptions{ReportsLoss: reportsLoss}}}
		if handle := c.requireSuccess(c.call(nodeB, request)).GetHandle(); reportsLoss {
			c.handle = handle
		}

		c.expel(nodeB)

		c.requireLossAfter(gracePeriod)
	}
}

func TestCrashAfterDeliveryCausesNoEventOfPredecessor(t *testing.T) {
	for _, awaitsDelivery := range []bool{false, true} {
		c := newEventCluster(t)
		handle := c.requireSuccess(c.call(nodeB, Request{Payload: &Acquire{AwaitsDelivery: awaitsDelivery}})).GetHandle()
		if awaitsDelivery {
			require.True(t, handle.MarkDelivered())
			c.requireSuccess(c.call(nodeB, makeFencedRequest(handle)))
		}

		c.expel(nodeB)
		c.runFor(2 * gracePeriod)
		c.hint(nodeC)

		require.Empty(t, c.takeDelivered())
		require.Zero(t, c.stored[testKey].Holder)
	}
}

func TestTakeoverCommitsOnceAndItsFirstWriteDropsInheritedEvent(t *testing.T) {
	c := newEventCluster(t)
	request := Request{Payload: &Acquire{AwaitsDelivery: true, Options: clientapi.TokenOptions{ReportsLoss: true}}}
	handle := c.requireSuccess(c.call(nodeB, request)).GetHandle()
	require.False(t, handle.MarkDelivered())
	c.runFor(time.Second)
	require.EqualValues(t, 1, c.nodes[nodeB].stats.Commits)
	require.Equal(t, c.handle.Token(), c.getStoredToken().Inherited.LossToken)

	c.execute(nodeB, record.Increment(1))

	require.Zero(t, c.getStoredToken().Inherited)
}

func TestDiscardedTokenCausesEventOfLatestDeliveredOne(t *testing.T) {
	for name, makeNext := range map[string]func(*eventCluster) Request{
		"handover": func(*eventCluster) Request { return makeAcquire(0) },
		"load after a crash": func(c *eventCluster) Request {
			c.expel(nodeA)
			return makeAcquire(0)
		},
		"continuation after a crash": func(c *eventCluster) Request {
			c.expel(nodeA)
			return makeConditionalAcquire(c.handle)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newEventCluster(t)
			c.acquireWithEvent()
			c.failAcquire(nodeB, makeNext(c))
			c.nodes[nodeB].unblockQuorum()

			c.requireLossAfter(gracePeriod)
		})
	}
}

func TestRaceRecordExpiresBeforeDiscard(t *testing.T) {
	for _, reportsExpiry := range []bool{false, true} {
		c := newEventCluster(t)
		c.acquireWithOptions(clientapi.TokenOptions{ReportsExpiry: true}, record.Set("value", 500))
		c.failAcquire(nodeB, Request{Payload: &Acquire{Options: clientapi.TokenOptions{ReportsExpiry: reportsExpiry}}})
		c.expel(nodeB)
		c.runWithHints(2 * time.Second)

		c.rejoin(nodeB)
		c.runFor(time.Second)

		require.Len(t, c.takeDelivered(), 1)
	}
}

func TestExpiryAfterDiscardNamesTokenOfHolder(t *testing.T) {
	for name, lifetime := range map[string]time.Duration{"live token": gracePeriod / 2, "ended token": 2 * gracePeriod} {
		t.Run(name, func(t *testing.T) {
			c := newEventCluster(t)
			c.acquireWithOptions(clientapi.TokenOptions{ReportsExpiry: true}, record.Set("1", lifetime.Milliseconds()))
			c.failAcquire(nodeB, makeAcquire(0, record.Increment(1)))
			c.nodes[nodeB].unblockQuorum()

			c.runWithHints(lifetime + time.Second)

			events := c.takeEvents()
			require.NotEmpty(t, events)
			for _, event := range events {
				require.Equal(t, clientapi.EventID{Kind: clientapi.RecordExpired, Token: c.handle.Token()}, event.ID)
			}
		})
	}
}

func (c *testCluster) acquireUndeliveredAtNodeB() *Handle {
	c.t.Helper()
	return c.requireSuccess(c.call(nodeB, Request{Payload: &Acquire{AwaitsDelivery: true}})).GetHandle()
}

func TestUndeliveredTokenIsDiscardedAfterResume(t *testing.T) {
	c := newEventCluster(t)
	handle := c.acquireUndeliveredAtNodeB()
	c.expel(nodeB)
	returned := c.rejoin(nodeB)
	c.requireSuccess(c.call(returned, makeFencedRequest(handle, record.Increment(1))))

	c.nodes[returned].DiscardHandle(testKey, handle.Token())

	c.requireLossAfter(gracePeriod)
}

// The end of a connection or of a client lease detaches its handles.
func TestUndeliveredTokenIsDiscardedAfterItsHandleHasEnded(t *testing.T) {
	for name, endHandle := range map[string]func(*eventCluster, *Handle){
		"current": func(c *eventCluster, h *Handle) { c.nodes[nodeB].Detach(testKey, h.Token()) },
		"moved": func(c *eventCluster, h *Handle) {
			c.nodes[nodeB].Detach(testKey, h.Token())
			c.runUntilIdle()
			c.execute(nodeC, record.Increment(1))
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newEventCluster(t)
			handle := c.acquireUndeliveredAtNodeB()
			endHandle(c, handle)
			c.runUntilIdle()

			c.nodes[nodeB].DiscardHandle(testKey, handle.Token())

			c.requireLossAfter(gracePeriod)
		})
	}
}

func TestTokenThatIsDeliveredAfterItsDetachmentCanContinue(t *testing.T) {
	c := newEventCluster(t)
	handle := c.acquireUndeliveredAtNodeB()
	c.nodes[nodeB].Detach(testKey, handle.Token())
	c.runUntilIdle()
	handle.MarkDelivered()

	require.ErrorIs(t, c.call(nodeC, makeConditionalAcquire(c.handle)).Err, clientapi.ErrFenced)
	c.requireSuccess(c.call(nodeC, makeConditionalAcquire(handle)))
	c.runFor(gracePeriod + time.Second)
	require.Empty(t, c.takeDelivered())
}

func TestUndeliveredTokenIsDiscardedBetweenIncarnations(t *testing.T) {
	c := newEventCluster(t)
	handle, process := c.acquireUndeliveredAtNodeB(), c.nodes[nodeB].process
	c.expel(nodeB)
	c.nodes[nodeB].Close()

	process.DiscardHandle(testKey, handle.Token())
	c.rejoin(nodeB)

	c.requireLossAfter(gracePeriod)
}

func TestContinuationProvesDeliveryOfTokenWithoutEvent(t *testing.T) {
	c := newEventCluster(t)
	handle := c.acquireUndeliveredAtNodeB()
	c.expel(nodeB)
	c.failAcquire(nodeC, makeConditionalAcquire(handle))
	c.nodes[nodeC].unblockQuorum()

	c.runWithHints(2 * gracePeriod)

	require.Empty(t, c.takeDelivered())
}

func TestRaceHandoverOvertakesDiscard(t *testing.T) {
	c := newEventCluster(t)
	first := c.acquireUndeliveredAtNodeB()
	shard := c.nodes[nodeB]
	// The handle ends, and the record leaves before the detach queue runs.
	shard.handles.revokeHandle(shard.entries.find(testKey), clientapi.Released)
	second := c.requireSuccess(c.call(nodeC, Request{Payload: &Acquire{AwaitsDelivery: true}})).GetHandle()

	c.nodes[nodeC].DiscardHandle(testKey, second.Token())
	shard.DiscardHandle(testKey, first.Token())

	c.requireLossAfter(gracePeriod)
}

func TestLongChainOfUndeliveredTokensKeepsEventOfHolder(t *testing.T) {
	nodes := []clustermap.Incarnation{nodeB, nodeB, nodeC}
	for _, chainLength := range []int{2, 3, 9, 100} {
		for _, reportsLoss := range []bool{false, true} {
			for _, isReversed := range []bool{false, true} {
				t.Run(fmt.Sprint(chainLength, reportsLoss, isReversed), func(t *testing.T) {
					c := newEventCluster(t)
					request := Request{Payload: &Acquire{AwaitsDelivery: true, Options: clientapi.TokenOptions{ReportsLoss: reportsLoss}}}
					var tokens []uint64
					for index := range chainLength {
						tokens = append(tokens, c.requireSuccess(c.call(nodes[index%len(nodes)], request)).GetHandle().Token())
					}

					for index := range chainLength {
						if isReversed {
							index = chainLength - 1 - index
						}
						c.nodes[nodes[index%len(nodes)]].DiscardHandle(testKey, tokens[index])
						c.runUntilIdle()
					}

					c.requireLossAfter(gracePeriod)
				})
			}
		}
	}
}

func TestRaceFailedAcquireOvertakesUnsentReply(t *testing.T) {
	c := newEventCluster(t)
	request := Request{Payload: &Acquire{AwaitsDelivery: true, Options: clientapi.TokenOptions{ReportsLoss: true}}}
	overtaken := c.requireSuccess(c.call(nodeB, request)).GetHandle()

	c.failAcquire(nodeC, makeAcquire(0))
	overtaken.MarkDelivered()
	c.nodes[nodeC].unblockQuorum()

	c.handle = overtaken
	c.requireLossAfter(gracePeriod)
}

func TestAcquireThatIsCancelledBeforeItRunsLeavesHolder(t *testing.T) {
	c := newEventCluster(t)

	require.ErrorIs(t, c.call(nodeB, Request{Payload: &Acquire{IsCancelled: func() bool { return true }}}).Err, clientapi.ErrUnavailable)

	c.requireSuccess(c.callWithTicks(nodeA, makeFencedRequest(c.handle, record.Increment(1))))
}
