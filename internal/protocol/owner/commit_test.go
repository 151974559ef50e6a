package owner

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
)

// The loaded copy may be on one voter only, where the next load could miss it (R4).
func TestLoadedCopyIsWrittenBack(t *testing.T) {
	c := newTestCluster(t)
	c.execute(nodeA, record.Set("value", 0))
	c.expel(nodeA)

	require.Equal(t, "value", c.execute(nodeB, record.Get()).Value)

	require.Equal(t, c.locate().Sequence, c.stored[testKey].Version.Sequence)
}

// A retransmission under a later number could restore a purged key (R2).
func TestReleaseCancelsQuorumRequests(t *testing.T) {
	c := newTestCluster(t)
	c.acquire(nodeA)
	c.nodes[nodeA].isQuorumBlocked = true
	c.submit(nodeA, makeRequest(record.Increment(1)))
	c.submit(nodeB, Request{Payload: &Acquire{}})

	c.runFor(2 * DefaultConfig().HandoverTimeout)

	require.Equal(t, []string{testKey}, c.nodes[nodeA].cancelledKeys)
}

// The voters accept a request, and their replies arrive after the owner has been
// replaced. They say nothing about a read that began after the request (O7).
func TestRaceReadFollowsRequestThatQuorumAccepted(t *testing.T) {
	for name, operation := range map[string]record.Operation{"write": record.Set("old", 0), "confirmation": record.Get()} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t)
			c.execute(nodeA, record.Set("first", 0))
			former := c.nodes[nodeA]
			former.hasLease = !operation.IsReadOnly()
			early := c.submit(nodeA, makeRequest(operation))
			pending := former.entries.find(testKey).pipeline
			c.expel(nodeA)
			c.execute(nodeB, record.Set("new", 0))
			late := c.submit(nodeA, makeRequest(record.Get()))

			if operation.IsReadOnly() {
				former.OnConfirmed(testKey, pending.confirmID)
			} else {
				former.OnCommitted(testKey, pending.sent.Version)
			}
			c.runUntilIdle()

			c.requireSuccess(early)
			require.False(t, late.isDone)
		})
	}
}

func TestRaceFailedCompareAndSwapIsRetried(t *testing.T) {
	c := newTestCluster(t)
	c.execute(nodeA, record.Set("other", 0))
	swap := Request{Payload: &Execute{Step: Step{RequestID: "once", Operations: []record.Operation{record.CompareAndSwap("expected", "swapped")}}}}
	require.False(t, c.requireSuccess(c.call(nodeA, swap)).GetResults()[0].Applied)
	c.execute(nodeA, record.Set("expected", 0))

	require.False(t, c.requireSuccess(c.call(nodeA, swap)).GetResults()[0].Applied)

	require.Equal(t, "expected", c.execute(nodeA, record.Get()).Value)
}

// The forwarded batch comes from the former home, so its serial does not expose it, and the
// origin's next batch has replaced its stored result.
func TestRaceBatchIsDelayedPastItsSuccessor(t *testing.T) {
	c := newTestCluster(t)
	c.acquire(nodeA)
	first := c.submit(nodeB, makeRequest(record.Increment(1)))
	oldBatch := c.intercept(lookup.KindForwardedBatch)
	c.changeMap(c.makeHomeChange(nodeC))
	c.execute(nodeB, record.Increment(1))
	c.requireSuccess(first)

	c.deliver(oldBatch)

	require.Equal(t, "2", c.execute(nodeA, record.Get()).Value)
}
