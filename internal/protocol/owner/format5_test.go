package owner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
	"github.com/roamkv/roamkv/internal/testing/knownissue"
)

// makeRevocable returns metadata as the previous release would have stored it, with a replaced token that it may restore.
func makeRevocable(t *testing.T, metadata string) string {
	// The chain is last, and its token ends with IsFinal and one more flag.
	encoded := []byte(metadata)
	encoded[len(encoded)-2] = 0
	require.True(t, decodeMetadata(string(encoded)).IsRevocable)
	return string(encoded)
}

func TestRevocableTokenBecomesFinalBeforeAnyAnswer(t *testing.T) {
	c := newEventCluster(t)
	c.useFormat5()
	c.requireSuccess(c.call(nodeB, Request{Payload: &Acquire{AwaitsDelivery: true}}))
	owned, stored := c.nodes[nodeB].entries.find(testKey), c.stored[testKey]
	stored.Metadata = makeRevocable(t, stored.Metadata)
	c.stored[testKey] = stored
	c.nodes[nodeB].setCommitted(owned, &stored)

	c.nodes[nodeC].isQuorumBlocked = true
	stale := c.submit(nodeC, makeConditionalAcquire(c.handle))
	c.runUntilIdle()
	require.False(t, stale.isDone, "the previous release could still restore the token")
	c.nodes[nodeC].unblockQuorum()

	require.ErrorIs(t, stale.Err, clientapi.ErrFenced)
	require.False(t, decodeMetadata(c.stored[testKey].Metadata).IsRevocable)
}

func TestUnsentReplyOfPreviousReleaseIsDiscard(t *testing.T) {
	var decoded lookup.Detachment
	require.NoError(t, wire.Header{Version: finalFormatVersion - 1}.Decode([]byte{7, 0, 1, 0}, &decoded))
	require.Equal(t, lookup.Detachment{Token: 7, IsDiscarded: true}, decoded)
}

func newFormat5EventCluster(t *testing.T) *eventCluster {
	c := new(eventCluster)
	c.testCluster = newTestCluster(t, func(config *Config) { config.EventSink = &c.sink })
	c.useFormat5()
	c.acquireWithEvent()
	return c
}

func TestFormat5PassesOnEventOfHolderPastUnsentReply(t *testing.T) {
	c := newFormat5EventCluster(t)
	c.requireSuccess(c.call(nodeB, makeUndeliveredAcquire(true)))
	second := c.requireSuccess(c.call(nodeC, makeUndeliveredAcquire(true))).GetHandle()
	require.Zero(t, c.getStoredToken().Unproven)

	c.nodes[nodeC].DiscardHandle(testKey, second.Token())

	c.requireLossAfter(gracePeriod)
}

func TestFormat5PassesOnEventOfHolderPastTwoFailedAcquires(t *testing.T) {
	c := newFormat5EventCluster(t)

	delivered := c.overtakeDiscardWithFailedAcquire()

	require.Equal(t, []uint64{c.handle.Token()}, delivered)
}

// failAcquiresWithLoads lets each node commit an acquire that fails, and expels it before it can discard the token.
func (c *eventCluster) failAcquiresWithLoads(nodes ...clustermap.Incarnation) {
	for _, id := range nodes {
		c.failAcquire(id, makeAcquire(0))
		c.expel(id)
	}
}

func TestFormat5AppliesDiscardsInEitherOrder(t *testing.T) {
	for _, order := range [][]clustermap.Incarnation{{nodeB, nodeC}, {nodeC, nodeB}} {
		c := newFormat5EventCluster(t)
		c.failAcquiresWithLoads(nodeB, nodeC)

		for _, id := range order {
			c.rejoin(id)
			c.runFor(time.Second)
		}
		c.runWithHints(gracePeriod + time.Second)

		require.Equal(t, []uint64{c.handle.Token()}, c.takeDelivered(), "order %v", order)
	}
}

// No owner of format 5 waits for the process of the first failed acquire, although that is a member.
func TestFormat5PassesOnEventOfHolderPastLateDiscard(t *testing.T) {
	c := newFormat5EventCluster(t)
	first := c.requireSuccess(c.call(nodeB, makeUndeliveredAcquire(true))).GetHandle()
	c.expel(nodeB)
	second := c.requireSuccess(c.callWithTicks(nodeC, makeUndeliveredAcquire(true))).GetHandle()
	returned := c.rejoin(nodeB)
	c.nodes[nodeC].DiscardHandle(testKey, second.Token())

	c.runWithHints(gracePeriod + time.Second)
	c.nodes[returned].DiscardHandle(testKey, first.Token())
	c.runWithHints(2 * time.Second)

	delivered := c.takeDelivered()
	require.Len(t, delivered, 1)
	knownissue.ExpectFailure(t, "K1440", func(t knownissue.T) {
		require.Equal(t, c.handle.Token(), delivered[0])
	})
}
