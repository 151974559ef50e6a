package owner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
)

func TestLocateFindsHolderDuringTakeover(t *testing.T) {
	c := newTestCluster(t)
	c.acquire(nodeA)
	c.nodes[nodeB].isQuorumBlocked = true
	takeover := c.submit(nodeB, makeAcquire(0))
	c.runUntilIdle()

	located := c.submit(nodeC, Request{Payload: &Locate{}})
	c.runUntilIdle()
	c.nodes[nodeB].unblockQuorum()
	c.runFor(time.Second)

	require.Equal(t, c.requireSuccess(takeover).GetHandle().Token(), c.requireSuccess(located).AsLocate().Location.Token)
}

func TestRaceRecordLeavesBeforeHolderQuery(t *testing.T) {
	c := newTestCluster(t)
	c.acquire(nodeA)
	located, query := c.submit(nodeC, Request{Payload: &Locate{}}), c.intercept(kindHolderQuery)
	handle := c.acquire(nodeB)

	c.deliver(query)
	c.runUntilIdle()

	require.Equal(t, handle.Token(), c.requireSuccess(located).AsLocate().Location.Token)
}

func TestLocateAwaitsRecordThatIsArriving(t *testing.T) {
	c := newTestCluster(t)
	c.acquire(nodeA)
	takeover, handover := c.submit(nodeB, makeAcquire(0)), c.intercept(lookup.KindHandover)
	c.runUntilIdle()

	located := c.submit(nodeC, Request{Payload: &Locate{}})
	c.runUntilIdle()
	c.deliver(handover)
	c.runFor(time.Second)

	require.Equal(t, c.requireSuccess(takeover).GetHandle().Token(), c.requireSuccess(located).AsLocate().Location.Token)
}

func TestLocateWithoutReadBarrierNeedsLease(t *testing.T) {
	c := newTestCluster(t)
	c.useFormat5()
	c.acquire(nodeA)
	c.nodes[nodeA].hasLease = false

	require.ErrorIs(t, c.callWithTicks(nodeA, Request{Payload: &Locate{}}).Err, clientapi.ErrUnavailable)
}
