package owner

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/protocol/session"
)

func TestAcquireFencesEarlierHandle(t *testing.T) {
	c := newTestCluster(t)
	first := c.acquire(nodeA)
	c.requireSuccess(c.call(nodeA, makeFencedRequest(first, record.Set("value", 0))))
	second := c.acquire(nodeA)
	require.ErrorIs(t, c.call(nodeA, makeFencedRequest(first, record.Delete())).Err, clientapi.ErrFenced)
	third := c.acquire(nodeB)
	require.ErrorIs(t, c.call(nodeA, makeFencedRequest(second, record.Delete())).Err, clientapi.ErrFenced)

	require.Less(t, first.Token(), second.Token())
	require.Less(t, second.Token(), third.Token())
	require.True(t, isLost(first) && isLost(second))
	value, isRead := third.Read()
	require.True(t, isRead)
	require.Equal(t, "value", value.Value())
	require.Equal(t, 3, c.nodes[nodeB].Stats().MaxHops)
}

func TestHandoverWaitsForWritesAndReadsSeeOnlyCommittedState(t *testing.T) {
	c := newTestCluster(t)
	handle := c.acquire(nodeA)
	c.nodes[nodeA].isQuorumBlocked = true
	write := c.submit(nodeA, makeFencedRequest(handle, record.Increment(1)))
	read := c.submit(nodeA, makeFencedRequest(handle, record.Get()))
	value, _ := handle.Read()
	require.False(t, value.Exists())
	acquire := c.submit(nodeB, Request{Payload: &Acquire{}})
	c.runUntilIdle()
	require.False(t, write.isDone || read.isDone || acquire.isDone)

	c.nodes[nodeA].isQuorumBlocked = false
	c.runUntilIdle()

	require.Equal(t, "1", c.requireSuccess(read).GetResults()[0].Value)
	value, _ = c.requireSuccess(acquire).GetHandle().Read()
	require.Equal(t, "1", value.Value())
}

func TestReadWithoutLeaseIsConfirmed(t *testing.T) {
	c := newTestCluster(t)
	c.execute(nodeA, record.Set("value", 0))
	c.call(nodeA, Request{Payload: &Execute{Step: Step{Operations: []record.Operation{record.Get()}}}, ConfirmRead: true})
	c.nodes[nodeA].hasLease = false

	require.Equal(t, "value", c.execute(nodeA, record.Get()).Value)
	require.Equal(t, uint64(2), c.nodes[nodeA].Stats().Confirmations)
}

func TestLossOfHomeLeavesHandleUndisturbed(t *testing.T) {
	c := newTestCluster(t, func(config *Config) { config.MaxKeysPerMessage = 2 })
	handle := c.acquire(nodeA)
	for _, key := range strings.Fields("a b c d") {
		c.call(nodeA, Request{Key: key, Payload: &Acquire{}})
	}
	delta := c.makeHomeChange(nodeC)
	delta.Removed = append(delta.Removed, homeNode)
	c.changeMap(delta)

	c.requireSuccess(c.call(nodeA, makeFencedRequest(handle, record.Increment(1))))
	require.Equal(t, 5, c.nodes[nodeC].Stats().DirectoryEntries)
	require.Greater(t, c.clusterMap.Settings.GetTerm(c.acquire(nodeB).Token()), c.clusterMap.Settings.GetTerm(handle.Token()))
}

func TestOlderGenerationIsRefused(t *testing.T) {
	c := newTestCluster(t)
	handle := c.requireSuccess(c.call(nodeA, Request{Payload: &Acquire{Generation: 2}})).GetHandle()

	require.ErrorIs(t, c.call(nodeB, Request{Payload: &Acquire{Generation: 1}}).Err, clientapi.ErrStaleGeneration)
	require.False(t, isLost(handle))
	require.Zero(t, c.nodes[nodeA].Stats().MovesOut)

	c.expel(nodeA)
	require.ErrorIs(t, c.call(nodeB, Request{Payload: &Acquire{Generation: 1}}).Err, clientapi.ErrStaleGeneration)
	c.requireSuccess(c.call(nodeC, Request{Payload: &Acquire{Generation: 2}}))
}

func TestFencedRequestWithIDReturnsFirstResult(t *testing.T) {
	c := newTestCluster(t)
	request := makeFencedRequest(c.acquire(nodeA), record.Increment(1))
	request.GetStep().RequestID = "first"
	c.call(nodeA, request)
	c.acquire(nodeB)

	require.Equal(t, int64(1), c.requireSuccess(c.call(nodeC, request)).GetResults()[0].Number)
	request.GetStep().RequestID = "second"
	require.ErrorIs(t, c.call(nodeA, request).Err, clientapi.ErrFenced)
	require.Equal(t, "1", c.execute(nodeB, record.Get()).Value)
}

func TestIdleExpiryStartsAtReleaseOrOwnersDeath(t *testing.T) {
	for _, isReleased := range []bool{true, false} {
		c := newTestCluster(t)
		handle := c.acquire(nodeA)
		c.call(nodeA, makeFencedRequest(handle, record.Set("value", 0), record.SetIdleTimeout(1000)))
		c.runFor(2 * time.Second)
		require.True(t, session.IsAttached(c.stored[testKey].Holder))
		if isReleased {
			c.requireSuccess(c.call(nodeA, Request{Payload: &Release{Token: handle.Token()}}))
		} else {
			c.expel(nodeA)
			c.nodes[nodeB].ExpireRecord(testKey)
			c.runFor(DefaultConfig().IdleDelay)
		}

		c.runFor(900 * time.Millisecond)
		require.True(t, c.execute(nodeC, record.Get()).Found)
		c.runFor(100 * time.Millisecond)
		require.False(t, c.execute(nodeC, record.Get()).Found)
		require.True(t, c.stored[testKey].Tombstone)
	}
}

func TestCloseKeepsHandlesAndReturnsUnappliedRequests(t *testing.T) {
	c := newTestCluster(t)
	handle := c.acquire(nodeA)
	write := c.submit(nodeA, makeFencedRequest(handle, record.Increment(1)))
	read := c.submit(nodeA, makeFencedRequest(handle, record.Get()))

	require.Equal(t, []*Request{&read.Request}, c.nodes[nodeA].Close())

	_, isRead := handle.Read()
	require.False(t, isRead || isLost(handle) || read.isDone)
	require.ErrorIs(t, write.Err, clientapi.ErrOutcomeUnknown)
}
