package owner

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
)

func makeAcquire(generation uint64, operations ...record.Operation) Request {
	return Request{Payload: &Acquire{Step: Step{Operations: operations}, Generation: generation}}
}

func TestAcquireCommitsGenerationAndOperationsOnce(t *testing.T) {
	for name, isOwnerExpelled := range map[string]bool{"after a handover": false, "after a load": true} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t)
			c.requireSuccess(c.call(nodeA, makeAcquire(1, record.Increment(1))))
			if isOwnerExpelled {
				c.expel(nodeA)
			}
			acquired := c.requireSuccess(c.call(nodeB, makeAcquire(2, record.Get(), record.Increment(1))))
			require.NotNil(t, acquired.GetHandle())
			require.Equal(t, "1", acquired.GetResults()[0].Value)
			require.EqualValues(t, 1, c.nodes[nodeB].stats.Commits)

			c.expel(nodeB)
			require.ErrorIs(t, c.call(nodeC, makeAcquire(1, record.Increment(100))).Err, clientapi.ErrStaleGeneration)
			require.Equal(t, "2", c.execute(nodeC, record.Get()).Value)
		})
	}
}

func TestAcquireWithFailedOperationAppliesNothing(t *testing.T) {
	c := newTestCluster(t)
	c.execute(nodeA, record.Set("text", 0))
	failed := c.requireSuccess(c.call(nodeB, makeAcquire(1, record.Set("other", 0), record.Increment(1))))
	require.ErrorIs(t, failed.GetResults()[1].Err(), record.ErrNotInteger)
	require.Nil(t, failed.GetHandle())
	require.Equal(t, "text", c.execute(nodeB, record.Get()).Value)
}

func TestAcquireWithUncommittedOperationsHasUnknownOutcome(t *testing.T) {
	c := newTestCluster(t)
	c.acquire(nodeA)
	c.nodes[nodeB].isQuorumBlocked = true
	pending := c.submit(nodeB, makeAcquire(1, record.Increment(1)))
	c.runUntilIdle()
	require.False(t, pending.isDone)

	c.nodes[nodeB].Cancel(&pending.Request)
	require.ErrorIs(t, pending.Err, clientapi.ErrOutcomeUnknown)
	c.nodes[nodeB].isQuorumBlocked = false
	require.Equal(t, "1", c.execute(nodeC, record.Get()).Value)
}

func TestAcquireCancelledBeforeItsHandoverAppliesNothing(t *testing.T) {
	c := newTestCluster(t)
	c.execute(nodeA, record.Increment(1))
	pending := c.submit(nodeB, makeAcquire(1, record.Increment(100)))
	delayed := c.intercept(lookup.KindHandover)
	c.nodes[nodeB].Cancel(&pending.Request)
	require.ErrorIs(t, pending.Err, clientapi.ErrUnavailable)
	c.deliver(delayed)
	require.Equal(t, "1", c.execute(nodeC, record.Get()).Value)
}
