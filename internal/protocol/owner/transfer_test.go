package owner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
)

func TestRaceOldTransferAnswerIsDuplicated(t *testing.T) {
	c := newTestCluster(t)
	c.abandonGrant()
	first := c.submit(nodeB, Request{Payload: &Acquire{}})
	released := c.intercept(lookup.KindTransferAnswer)
	c.deliver(released)
	second := c.submit(nodeC, Request{Payload: &Acquire{}})
	slowTransfer := c.intercept(lookup.KindTransfer)

	c.deliver(released)
	c.runUntilIdle()
	require.False(t, second.isDone)

	c.deliver(slowTransfer)
	c.runUntilIdle()
	c.requireSuccess(second)
	require.True(t, isLost(c.requireSuccess(first).GetHandle()))
}

// A lock-free reader can pause between finding an entry and reading it.
func TestReadThatBeganBeforeHandoverFindsNothing(t *testing.T) {
	c := newTestCluster(t)
	c.acquire(nodeA)
	found := c.nodes[nodeA].entries.find(testKey)
	c.acquire(nodeB)

	_, isRead := c.nodes[nodeA].readEntry(found)

	require.False(t, isRead)
}

func TestLostTransferIsRetransmitted(t *testing.T) {
	c := newTestCluster(t)
	c.acquire(nodeA)
	acquire := c.submit(nodeB, Request{Payload: &Acquire{}})
	c.intercept(lookup.KindTransfer)

	c.runFor(time.Second)

	c.requireSuccess(acquire)
}

// The owner never learns that the voters have its write. Whatever the next owner
// reads, the one after it must read the same.
func TestRaceReleasedWriteHasReachedVoters(t *testing.T) {
	// The owner gives up while the acquire's first lookup is still outstanding.
	c := newTestCluster(t, func(config *Config) { config.HandoverTimeout = config.RetryInterval / 2 })
	c.execute(nodeA, record.Set("old", 0))
	c.nodes[nodeA].isQuorumBlocked = true
	write := c.submit(nodeA, makeRequest(record.Set("new", 0)))
	c.stored[testKey] = *c.nodes[nodeA].entries.find(testKey).pipeline.sent
	acquire := c.submit(nodeB, Request{Payload: &Acquire{}})
	c.runFor(time.Second)
	require.ErrorIs(t, write.Err, clientapi.ErrOutcomeUnknown)
	c.requireSuccess(acquire)
	observed := c.execute(nodeB, record.Get()).Value
	require.Equal(t, "new", observed, "the record must be loaded")

	c.expel(nodeB)

	require.Equal(t, observed, c.execute(nodeC, record.Get()).Value)
}

func TestRaceTransferOvertakesGrant(t *testing.T) {
	c := newTestCluster(t)
	first := c.submit(nodeA, Request{Payload: &Acquire{}})
	grant := c.intercept(lookup.KindAnswer)
	second := c.submit(nodeB, Request{Payload: &Acquire{}})
	c.runUntilIdle()

	c.deliver(grant)
	c.runUntilIdle()

	require.Less(t, c.requireSuccess(first).GetHandle().Token(), c.requireSuccess(second).GetHandle().Token())
}

// The next owner would need as long for its own commit, and lose the record to a retry (O5).
func TestTransferWaitsForSlowFirstCommit(t *testing.T) {
	for name, request := range map[string]Request{"acquire": {Payload: &Acquire{}}, "load": makeRequest(record.Get())} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t)
			c.nodes[nodeA].isQuorumBlocked = true
			first := c.submit(nodeA, request)
			c.runUntilIdle()
			second := c.submit(nodeB, Request{Payload: &Acquire{}})
			c.runFor(DefaultConfig().HandoverTimeout + time.Second)

			c.nodes[nodeA].isQuorumBlocked = false
			c.runFor(time.Second)

			c.requireSuccess(first)
			c.requireSuccess(second)
		})
	}
}

func TestDeferredTransferTimesOut(t *testing.T) {
	c := newTestCluster(t)
	c.nodes[nodeA].isQuorumBlocked = true
	first := c.submit(nodeA, Request{Payload: &Acquire{}, Timeout: time.Hour})
	c.runUntilIdle()
	second := c.submit(nodeB, Request{Payload: &Acquire{}, Timeout: time.Hour})

	c.runFor(DefaultConfig().DeferredTransferTimeout + time.Second)

	require.ErrorIs(t, first.Err, clientapi.ErrUnavailable)
	c.requireSuccess(second)
}

// The owner must judge the transfer by the generation that it is still committing.
func TestRaceTransferArrivesDuringAcquire(t *testing.T) {
	c := newTestCluster(t)
	c.requireSuccess(c.call(nodeA, Request{Payload: &Acquire{Generation: 1}}))
	c.nodes[nodeB].isQuorumBlocked = true
	newer := c.submit(nodeB, Request{Payload: &Acquire{Generation: 3}})
	older := c.submit(nodeC, Request{Payload: &Acquire{Generation: 2}})
	c.runUntilIdle()

	c.nodes[nodeB].isQuorumBlocked = false
	c.runUntilIdle()

	require.ErrorIs(t, older.Err, clientapi.ErrStaleGeneration)
	require.False(t, isLost(c.requireSuccess(newer).GetHandle()))
	require.Zero(t, c.nodes[nodeB].Stats().MovesOut)
}

func TestRaceReleaseIsDuplicatedAfterReacquire(t *testing.T) {
	c := newTestCluster(t)
	c.abandonGrant()
	c.submit(nodeB, makeRequest(record.Get()))
	duplicate := c.intercept(lookup.KindDisown)
	c.deliver(duplicate)
	handle := c.acquire(nodeA)

	c.deliver(duplicate)
	c.acquire(nodeC)

	require.True(t, isLost(handle))
}

func TestRaceMoveFollowsAcquire(t *testing.T) {
	c := newTestCluster(t)
	c.execute(nodeA, record.Set("value", 0))
	read := c.submit(nodeB, makeRequest(record.Get()))
	offer := c.intercept(lookup.KindAnswer)
	handle := c.acquire(nodeA)

	c.requireNoMove(func() { c.deliver(offer) })

	require.Equal(t, "value", c.requireSuccess(read).GetResults()[0].Value)
	require.False(t, isLost(handle))
}
