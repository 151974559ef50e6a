package ownership

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/record"
)

// submitAcquires submits one acquire for each of the keys "0" to count-1.
func (c *testCluster) submitAcquires(count int, request Request) (acquires []*testRequest) {
	for index := range count {
		request.Action, request.Key = Acquire, strconv.Itoa(index)
		acquires = append(acquires, c.submit(nodeA, request))
	}
	return acquires
}

// acquireKeys makes nodeB the owner of the keys "0" to count-1.
func (c *testCluster) acquireKeys(count int) {
	for index := range count {
		c.requireSuccess(c.call(nodeB, Request{Action: Acquire, Key: strconv.Itoa(index)}))
	}
}

func TestLoadsArePacedAndHandoversBypassThem(t *testing.T) {
	c := newTestCluster(t, func(config *Config) { config.MaxConcurrentLoads = 2 })
	c.acquire(nodeB)
	c.nodes[nodeA].isQuorumBlocked = true

	acquires := c.submitAcquires(10, Request{})
	c.runUntilIdle()

	require.Len(t, c.nodes[nodeA].quorumCalls, 2)
	c.acquire(nodeA)
	c.nodes[nodeA].isQuorumBlocked = false
	c.runUntilIdle()
	for _, acquire := range acquires {
		require.Equal(t, 1, c.requireSuccess(acquire).AttemptCount)
	}
}

func TestLargeBacklogWidensTheLoadWindow(t *testing.T) {
	c := newTestCluster(t, func(config *Config) { config.MaxConcurrentLoads = 1 })
	c.nodes[nodeA].isQuorumBlocked = true

	c.submitAcquires(400, Request{})
	c.runUntilIdle()

	require.Len(t, c.nodes[nodeA].quorumCalls, 10)
}

func TestEveryRequestOfLargeBacklogTimesOut(t *testing.T) {
	c := newTestCluster(t)
	c.nodes[nodeA].isQuorumBlocked = true
	acquires := c.submitAcquires(5000, Request{Timeout: 10 * time.Millisecond})

	for range 3 {
		c.tick(10 * time.Millisecond)
	}

	for _, acquire := range acquires {
		require.ErrorIs(t, acquire.Err, ErrUnavailable)
	}
}

func TestBlockedLoadsGiveUpTheirSlots(t *testing.T) {
	c := newTestCluster(t, func(config *Config) { config.MaxConcurrentLoads = 2 })
	c.nodes[nodeA].isQuorumBlocked = true
	c.submitAcquires(10, Request{})
	c.runUntilIdle()

	c.tick(DefaultConfig().CommitSlotTimeout)

	require.Len(t, c.nodes[nodeA].quorumCalls, 4)
}

func TestLoadIsDroppedIfNobodyWaitsForIt(t *testing.T) {
	c := newTestCluster(t, func(config *Config) { config.MaxConcurrentLoads = 1 })
	c.nodes[nodeA].isQuorumBlocked = true
	acquires := c.submitAcquires(2, Request{})
	c.runUntilIdle()

	c.nodes[nodeA].Cancel(&acquires[1].Request)
	c.nodes[nodeA].isQuorumBlocked = false
	c.runUntilIdle()

	require.NotContains(t, c.stored, "1")
	require.Equal(t, 1, c.nodes[homeNode].Stats().DirectoryEntries)
}

func TestFirstWritesArePacedAndHoldBackLookups(t *testing.T) {
	c := newTestCluster(t, func(config *Config) { config.MaxConcurrentAcquires, config.MaxConcurrentFirstWrites = 2, 1 })
	c.acquireKeys(5)
	c.nodes[nodeA].isQuorumBlocked = true

	acquires := c.submitAcquires(5, Request{Generation: 1})
	c.runUntilIdle()

	require.Len(t, c.nodes[nodeA].quorumCalls, 1)
	require.Equal(t, uint64(3), c.nodes[nodeA].Stats().Lookups)
	c.nodes[nodeA].isQuorumBlocked = false
	c.runUntilIdle()
	for _, acquire := range acquires {
		c.requireSuccess(acquire)
	}
}

func TestAcquiresBehindDeadOwnerNeitherBlockOthersNorRetry(t *testing.T) {
	c := newTestCluster(t, func(config *Config) { config.MaxConcurrentAcquires = 2 })
	c.acquireKeys(2)
	c.execute(nodeC, record.Set("value", 0))
	displaced := c.submitAcquires(2, Request{})
	c.intercept(kindTransfer)
	c.intercept(kindTransfer)

	c.tick(DefaultConfig().AcquireSlotTimeout)
	c.acquire(nodeA)

	c.tick(600 * time.Millisecond)
	c.expel(nodeB)
	c.runUntilIdle()
	for _, acquire := range displaced {
		require.Equal(t, 1, c.requireSuccess(acquire).AttemptCount)
	}
}

func TestAcquireNearItsTimeoutIsNotSent(t *testing.T) {
	c := newTestCluster(t, func(config *Config) { config.MaxConcurrentAcquires = 1 })
	acquires := c.submitAcquires(2, Request{Timeout: 100 * time.Millisecond})

	c.tick(90 * time.Millisecond)

	require.ErrorIs(t, acquires[1].Err, ErrUnavailable)
	require.Equal(t, uint64(1), c.nodes[nodeA].Stats().Lookups)
}

func TestNewestGenerationIsServedFirst(t *testing.T) {
	c := newTestCluster(t)
	c.acquire(homeNode)
	c.submit(nodeA, Request{Action: Acquire, Generation: 1})
	slowTransfer := c.intercept(kindTransfer)
	older := c.submit(nodeB, Request{Action: Acquire, Generation: 2})
	newer := c.submit(nodeC, Request{Action: Acquire, Generation: 3})
	c.runUntilIdle()

	c.deliver(slowTransfer)
	c.runUntilIdle()

	require.ErrorIs(t, older.Err, ErrStaleGeneration)
	require.False(t, isLost(c.requireSuccess(newer).Handle))
}
