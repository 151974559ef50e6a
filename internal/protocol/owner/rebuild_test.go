package owner

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
)

func TestRaceReportOfEarlierTermArrivesLate(t *testing.T) {
	c := newTestCluster(t)
	c.changeMap(c.makeHomeChange(nodeC))
	emptyReport := c.packets[slices.IndexFunc(c.packets, func(p packet) bool { return p.from == nodeB })]
	handle := c.acquire(nodeB)
	c.changeMap(c.makeHomeChange(homeNode))
	c.changeMap(c.makeHomeChange(nodeC))

	c.deliver(emptyReport)
	c.acquire(nodeA)

	require.True(t, isLost(handle))
}

func TestRaceHomeChangesDuringLoad(t *testing.T) {
	c := newTestCluster(t)
	c.nodes[nodeA].isQuorumBlocked = true
	first := c.submit(nodeA, Request{Payload: &Acquire{}})
	c.runUntilIdle()

	c.changeMap(c.makeHomeChange(nodeC))
	second := c.submit(nodeB, Request{Payload: &Acquire{}})
	c.runUntilIdle()
	require.False(t, second.isDone)

	c.nodes[nodeA].isQuorumBlocked = false
	c.runUntilIdle()
	c.requireSuccess(second)
	require.True(t, isLost(c.requireSuccess(first).GetHandle()))
}

// The owner has reported the record to the new home, so it must keep it.
func TestRaceHomeChangesDuringTransfer(t *testing.T) {
	t.Run("delayed", func(t *testing.T) {
		c := newTestCluster(t)
		handle := c.acquire(nodeA)
		acquire := c.submit(nodeB, Request{Payload: &Acquire{}})
		oldTransfer := c.intercept(lookup.KindTransfer)
		c.nodes[nodeB].Cancel(&acquire.Request)
		c.changeMap(c.makeHomeChange(nodeC))

		c.requireNoMove(func() { c.deliver(oldTransfer) })

		require.False(t, isLost(handle))
	})
	t.Run("accepted", func(t *testing.T) {
		c := newTestCluster(t)
		c.acquire(nodeA)
		c.nodes[nodeA].isQuorumBlocked = true
		write := c.submit(nodeA, makeRequest(record.Increment(1)))
		acquire := c.submit(nodeB, Request{Payload: &Acquire{}})
		c.runUntilIdle()
		c.nodes[nodeB].Cancel(&acquire.Request)
		c.changeMap(c.makeHomeChange(nodeC))

		c.nodes[nodeA].isQuorumBlocked = false
		c.runUntilIdle()

		c.requireSuccess(write)
		value, isRead := c.nodes[nodeA].ReadLocal(testKey)
		require.True(t, isRead)
		require.Equal(t, "1", value.Value())
	})
}

// The new home waits for the joiner, which never sees the term change.
func TestRaceFirstMapFollowsHomeChange(t *testing.T) {
	c := newTestCluster(t)
	joiner := nodeC + 1
	c.changeMap(clustermap.Delta{Members: []clustermap.Member{{Incarnation: joiner, JoinEpoch: c.clusterMap.Epoch + 1}}})
	c.changeMap(c.makeHomeChange(nodeC))
	c.startNode(joiner, DefaultConfig())

	c.acquire(nodeA)

	require.Zero(t, c.nodes[nodeC].Stats().RebuildingPartitions)
}
