package owner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
)

func makeWriteWithLargeResults() Request {
	return makeRequest(record.GetField("padding"), record.GetField("padding"), record.IncrementField("count", 1))
}

func TestStoredResultsDoNotBlockOtherOrigins(t *testing.T) {
	c := newTestCluster(t)
	c.holdLargeRecord(testKey)
	for range 3 {
		c.requireSuccess(c.call(nodeB, makeWriteWithLargeResults()))
		c.requireSuccess(c.call(nodeC, makeWriteWithLargeResults()))
		c.execute(homeNode, record.IncrementField("count", 1))
		require.Less(t, len(c.stored[testKey].Metadata), DefaultConfig().MaxCompletedBatchBytes)
	}
}

func TestRetryOfBatchWithDiscardedResultsRunsNothing(t *testing.T) {
	c := newTestCluster(t)
	c.holdLargeRecord(testKey)
	small := c.submit(homeNode, makeRequest(record.IncrementField("count", 1)))
	c.intercept(lookup.KindAnswer)
	large := c.submit(nodeB, makeWriteWithLargeResults())
	c.intercept(lookup.KindAnswer)
	c.execute(nodeC, record.SetField("other", "value"))

	c.runFor(3 * time.Second)

	require.EqualValues(t, 1, c.requireSuccess(small).GetResults()[0].Number)
	require.ErrorIs(t, large.Err, clientapi.ErrOutcomeUnknown)
	require.Equal(t, "2", c.execute(nodeC, record.GetField("count")).Value)
}

func TestRaceTimedOutBatchArrivesAfterRecordHasReturned(t *testing.T) {
	c := newTestCluster(t)
	c.acquire(nodeB)
	first := c.submit(nodeA, makeRequest(record.Set("first", 0)))
	delayed := c.intercept(lookup.KindForwardedBatch)
	c.nodes[nodeA].Cancel(&first.Request)
	acquire := c.submit(nodeA, Request{Payload: &Acquire{}})
	c.runFor(3 * time.Second)
	c.requireSuccess(acquire)
	c.execute(nodeA, record.Set("second", 0))
	c.acquire(nodeB)

	c.deliver(delayed)
	c.runUntilIdle()

	require.Equal(t, "second", c.execute(nodeB, record.Get()).Value)
}

// A batch whose answer was lost is forwarded again, even to its own node.
func TestRaceTimedOutBatchArrivesAtItsOwnOrigin(t *testing.T) {
	c := newTestCluster(t)
	c.acquire(nodeA)
	owner := c.nodes[nodeA]
	c.execute(nodeA, record.Set("second", 0))

	owner.Receive(homeNode, &lookup.ForwardedBatch{
		Claim: lookup.Claim{Key: testKey, Sequence: owner.entries.find(testKey).sequence}, Attempt: lookup.Attempt{Origin: nodeA, ID: 1}, Serial: 1,
		Batch: lookup.Batch{ID: 1, CreatedAt: c.now.UnixMilli(), Calls: []lookup.Call{{Operations: []record.Operation{record.Set("first", 0)}}}},
	})
	c.runUntilIdle()

	require.Equal(t, "second", c.execute(nodeA, record.Get()).Value)
}
