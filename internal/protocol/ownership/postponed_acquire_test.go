package ownership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/record"
)

// callWithTicks is call for a request that completes only as time passes.
func (c *testCluster) callWithTicks(id clustermap.Incarnation, request Request) *testRequest {
	c.t.Helper()
	timeout := c.nodes[id].config.GetTimeout(&request)
	r, deadline := c.submit(id, request), c.now.Add(timeout)
	for c.runUntilIdle(); !r.isDone; {
		require.True(c.t, c.now.Before(deadline), "the request has not completed within its timeout of %v", timeout)
		c.runFor(10 * time.Millisecond)
	}
	return r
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
	require.Nil(t, aborted.Handle)

	stale := c.submit(nodeA, makeConditionalAcquire(replaced))
	c.runUntilIdleExcept(KindTokenReport)
	c.runFor(time.Second)

	require.ErrorIs(t, stale.Err, clientapi.ErrFenced)
	c.requireSuccess(c.call(nodeB, makeFencedRequest(holder, record.Get())))
}

func TestPostponedAcquireKeepsOrderOfLaterRequests(t *testing.T) {
	for name, isLoaded := range map[string]bool{"handover": false, "load": true} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, func(config *Config) { config.MaxHints = 0 }) // delays the withdrawal
			continuation := makeConditionalAcquire(c.acquire(nodeA))
			continuation.Operations = []record.Operation{record.Set("1", 0)}
			c.failAcquire(nodeB, makeAcquire(0))
			rejoined := c.rejoin(nodeB)
			if !isLoaded {
				c.execute(nodeA, record.Get())
			}

			acquire, increment := c.submit(nodeC, continuation), c.submit(nodeC, makeRequest(record.Increment(1)))
			c.runUntilIdle()
			require.False(t, acquire.isDone || increment.isDone)
			c.nodes[rejoined].config.MaxHints = 1
			c.rejoin(rejoined)
			c.runFor(time.Second)

			c.requireSuccess(acquire)
			c.requireSuccess(increment)
			require.Equal(t, "2", c.execute(nodeC, record.Get()).Value)
		})
	}
}

func TestPostponedAcquirePrecedesLaterAcquireOfItsNode(t *testing.T) {
	c := newTestCluster(t)
	replaced := c.acquire(nodeA)
	c.acquire(nodeB)
	c.tick(0)
	c.rejoin(nodeB)

	stale, later := c.submit(nodeC, makeConditionalAcquire(replaced)), c.submit(nodeC, makeAcquire(0))
	for deadline := c.now.Add(DefaultConfig().RequestTimeout); !stale.isDone; {
		require.True(t, c.now.Before(deadline), "the acquire has not completed within RequestTimeout")
		require.False(t, later.isDone)
		c.tick(10 * time.Millisecond)
		// The later lookup is sent while the record is being loaded.
		for hasProgress := true; hasProgress && !stale.isDone; {
			hasProgress = c.step(0)
		}
	}
	c.runFor(time.Second)

	require.ErrorIs(t, stale.Err, clientapi.ErrFenced)
	c.requireSuccess(later)
}

func TestDrainingProcessDecidesOnProvisionalTokenOfEndedHandle(t *testing.T) {
	c := newTestCluster(t)
	replaced := c.acquire(nodeA)
	current := c.acquire(nodeB)
	c.nodes[nodeB].Drain(0)
	c.runFor(100 * time.Millisecond)
	require.True(t, c.nodes[nodeB].IsDrained())

	require.ErrorIs(t, c.callWithTicks(nodeC, makeConditionalAcquire(replaced)).Err, clientapi.ErrFenced)
	c.requireSuccess(c.call(nodeC, makeConditionalAcquire(current)))
}
