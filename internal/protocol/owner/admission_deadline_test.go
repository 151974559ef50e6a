package owner

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/record"
)

const slowLatency = 80 * time.Millisecond

// raiseMedianLatency makes the window of the requests that submit starts expect slowLatency.
func (c *testCluster) raiseMedianLatency(submit func(index int)) {
	for index := range 600 {
		submit(index)
		c.tick(slowLatency)
		c.runUntilIdle()
	}
}

func TestRaceExpulsionFollowsSkippedWrite(t *testing.T) {
	c := newTestCluster(t, func(config *Config) { config.MaxLocalWrites, config.MaxWindowGrowth = 1, 1 })
	c.acquireKeys(1)
	c.acquire(nodeB)
	c.raiseMedianLatency(func(int) { c.submitIncrement("0", 0) })
	c.submitIncrement("0", 0)
	skipped := c.submit(nodeB, Request{Payload: &Execute{Step: Step{Operations: []record.Operation{record.Set("first", 0)}}}, Timeout: slowLatency * 3 / 2})
	later := c.submit(nodeB, makeRequest(record.Set("second", 0)))
	c.tick(slowLatency)
	c.runUntilIdle()
	c.requireSuccess(later)

	c.rejoin(nodeB)
	c.runFor(time.Second)

	require.Equal(t, "second", c.execute(nodeC, record.Get()).Value)
	require.ErrorIs(t, skipped.Err, clientapi.ErrUnavailable)
}

func TestAcquireNearItsDeadlineIsNotSent(t *testing.T) {
	c := newTestCluster(t, func(config *Config) { config.MaxLookups = 1 })
	c.raiseMedianLatency(func(index int) {
		c.submit(nodeA, Request{Key: "earlier" + strconv.Itoa(index), Payload: &Acquire{}})
	})
	acquires := c.submitAcquires(2, Request{Payload: &Acquire{}, Timeout: slowLatency * 5 / 4})
	c.tick(slowLatency)
	c.runUntilIdle()
	c.tick(slowLatency)

	c.requireSuccess(acquires[0])
	require.ErrorIs(t, acquires[1].Err, clientapi.ErrUnavailable)
	require.Zero(t, acquires[1].AttemptCount)
}

func TestSkippedAcquireStartsAfterBacklogUnlessOrdered(t *testing.T) {
	for _, isUnordered := range []bool{true, false} {
		c := newTestCluster(t, func(config *Config) { config.MaxLookups, config.MaxWindowGrowth = 1, 1 })
		c.raiseMedianLatency(func(index int) {
			c.submit(nodeA, Request{Key: "earlier" + strconv.Itoa(index), Payload: &Acquire{}})
		})
		// Three latencies suffice only for an acquire that nothing waits behind.
		acquires := c.submitAcquires(3, Request{Payload: &Acquire{}, Timeout: 8 * slowLatency, Unordered: isUnordered})
		c.tick(5 * slowLatency)
		c.runUntilIdle()
		c.requireSuccess(acquires[2])
		require.Zero(t, acquires[1].AttemptCount)

		c.tick(time.Millisecond)
		c.runUntilIdle()

		require.Equal(t, isUnordered, acquires[1].isDone && acquires[1].Err == nil)
		require.Empty(t, c.nodes[nodeA].admitter.skippedAcquires)
	}
}

func TestLargeWriteFillsWindowAndCancelledWriteNeverRuns(t *testing.T) {
	const slotCount, slotBytes = 4, 8 << 10
	c := newTestCluster(t, func(config *Config) { config.MaxLocalWrites = slotCount })
	c.acquireKeys(2)
	c.submit(nodeB, Request{Key: "0", Payload: &Execute{Step: Step{Operations: []record.Operation{record.Set(strings.Repeat("x", slotCount*slotBytes), 0)}}}})
	cancelled, waiting := c.submitIncrement("1", 0), c.submitIncrement("1", 0)
	require.Len(t, c.nodes[nodeB].quorumCalls, 1)

	c.nodes[nodeB].Cancel(&cancelled.Request)
	c.runUntilIdle()

	require.ErrorIs(t, cancelled.Err, clientapi.ErrUnavailable)
	require.EqualValues(t, 1, c.requireSuccess(waiting).GetResults()[0].Number)
}

func TestFinishTimeoutExtendsOnlyWorkThatHasBegun(t *testing.T) {
	c := newTestCluster(t, func(config *Config) { config.MaxLookups = 1 })
	request := Request{Payload: &Acquire{}, Timeout: 50 * time.Millisecond, FinishTimeout: time.Second}
	sent := c.submitAcquires(1, request)[0]
	c.congested = homeNode
	waiting := c.submitAcquires(2, request)[1]

	c.tick(60 * time.Millisecond)

	require.ErrorIs(t, waiting.Err, clientapi.ErrUnavailable)
	c.runUntilIdle()
	c.requireSuccess(sent)
}

func TestRequestFailsAtEndOfFinishTimeout(t *testing.T) {
	c := newTestCluster(t)
	sent := c.submitAcquires(1, Request{Payload: &Acquire{}, Timeout: 50 * time.Millisecond, FinishTimeout: time.Second})[0]
	c.tick(time.Second)
	require.False(t, sent.isDone)

	c.tick(50 * time.Millisecond)

	require.ErrorIs(t, sent.Err, clientapi.ErrUnavailable)
}
