package owner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
)

// holdForwardedBatches advances time by duration, and delivers all messages except forwarded batches.
func (c *testCluster) holdForwardedBatches(duration time.Duration) {
	const step = 100 * time.Millisecond
	for range duration / step {
		c.tick(step)
		c.runUntilIdleExcept(lookup.KindForwardedBatch)
	}
}

// forwardToCongestedOwner submits an increment at nodeA for a record of nodeB, which is congested.
func (c *testCluster) forwardToCongestedOwner() *testRequest {
	c.acquire(nodeB)
	c.congested = nodeB
	request := makeRequest(record.Increment(1))
	request.Timeout = time.Minute
	return c.submit(nodeA, request)
}

// B5: repeats would make the input of an owner grow with its delay.
func TestCongestedOwnerGetsOneAttemptOfBatch(t *testing.T) {
	c := newTestCluster(t)
	write := c.forwardToCongestedOwner()

	c.holdForwardedBatches(5 * time.Second)

	require.Greater(t, write.AttemptCount, 2)
	require.Len(t, c.packets, 1)
	c.runUntilIdle()
	require.EqualValues(t, 1, c.requireSuccess(write).GetResults()[0].Number)
}

func TestLostBatchIsRepeatedAfterCongestion(t *testing.T) {
	c := newTestCluster(t)
	write := c.forwardToCongestedOwner()
	c.intercept(lookup.KindForwardedBatch)
	c.runFor(3 * time.Second)
	require.False(t, write.isDone)

	c.congested = 0
	c.runFor(3 * time.Second)

	require.EqualValues(t, 1, c.requireSuccess(write).GetResults()[0].Number)
}

// B2: no window of the owner limits the reads of other nodes.
func TestForwardedReadsLeaveWindowToForwardedWrites(t *testing.T) {
	c := newTestCluster(t, func(config *Config) { config.MaxOtherCommits = 1 })
	c.acquireKeys(2)
	owner := c.nodes[nodeB]
	owner.isQuorumBlocked = true
	before := owner.Stats()
	read, write := makeRequest(record.Read()), makeRequest(record.Increment(1))
	read.Key, read.ConfirmRead, write.Key = "0", true, "1"

	c.submit(nodeA, read)
	c.runUntilIdle()
	c.submit(nodeA, write)
	c.runUntilIdle()

	require.Equal(t, before.Confirmations+1, owner.Stats().Confirmations)
	require.Equal(t, before.Commits+1, owner.Stats().Commits)
}
