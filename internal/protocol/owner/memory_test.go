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

func TestBacklogOfAcquiresStaysWithinMemoryLimit(t *testing.T) {
	const limit = 20000
	c := newTestCluster(t, func(config *Config) { config.MaxMemoryBytes, config.MaxLookups = limit, 2 })
	acquires := c.submitAcquires(500, Request{Payload: &Acquire{}})

	c.runUntilIdle()

	stats := c.nodes[nodeA].Stats()
	require.LessOrEqual(t, stats.OwnedBytes, int64(limit))
	require.True(t, stats.IsAtMemoryLimit)
	for _, refused := range acquires[stats.Handles:] {
		require.ErrorIs(t, refused.Err, clientapi.ErrUnavailable)
		require.Zero(t, refused.AttemptCount)
	}
	write := makeFencedRequest(acquires[0].GetHandle(), record.Increment(1))
	write.Key = acquires[0].Key
	c.requireSuccess(c.call(nodeA, write))
}

// newClusterWithFullNode fills the memory of nodeA with testKey, and returns its handle.
func newClusterWithFullNode(t *testing.T) (*testCluster, *Handle) {
	const limit = 2000
	c := newTestCluster(t, func(config *Config) { config.MaxMemoryBytes = limit })
	held := c.acquire(nodeA)
	c.execute(nodeA, record.Set(strings.Repeat("v", limit), 0))
	require.True(t, c.nodes[nodeA].Stats().IsAtMemoryLimit)
	return c, held
}

func TestFullNodeReplacesItsOwnHandle(t *testing.T) {
	c, replaced := newClusterWithFullNode(t)

	c.acquire(nodeA)

	require.True(t, isLost(replaced))
}

func TestFullNodeRefusesHandleForRecordThatItHasOnlyRead(t *testing.T) {
	c, _ := newClusterWithFullNode(t)
	for range 2 {
		c.requireSuccess(c.call(nodeA, Request{Key: "other", Payload: &Execute{Step: Step{Operations: []record.Operation{record.Get()}}}}))
	}
	require.Equal(t, 2, c.nodes[nodeA].Stats().OwnedRecords)

	require.ErrorIs(t, c.call(nodeA, Request{Key: "other", Payload: &Acquire{}}).Err, clientapi.ErrUnavailable)
}

func TestReadsSinceLastSweepCauseNoRefusal(t *testing.T) {
	for name, request := range map[string]Request{
		"acquire": {Payload: &Acquire{}},
		"growth":  makeRequest(record.Set("value", 0)),
	} {
		t.Run(name, func(t *testing.T) {
			const limit = 2000
			c := newTestCluster(t, func(config *Config) { config.MaxMemoryBytes = limit })
			// The second read of an absent key keeps it in memory (O17).
			for index := range 20 {
				c.requireSuccess(c.call(nodeA, Request{Key: strconv.Itoa(index / 2), Payload: &Execute{Step: Step{Operations: []record.Operation{record.Get()}}}}))
			}
			require.Greater(t, c.nodes[nodeA].Stats().OwnedBytes, int64(limit))

			c.requireSuccess(c.call(nodeA, request))
		})
	}
}

// fillMemoryWithRequestIDs writes testKey, without changing its size, until nodeA refuses.
func fillMemoryWithRequestIDs(t *testing.T) *testCluster {
	const limit = 4000
	c := newTestCluster(t, func(config *Config) { config.MaxMemoryBytes = limit })
	c.acquire(nodeA)
	for id := 0; c.call(nodeA, makeRequestWithID(strconv.Itoa(id), record.Set(strings.Repeat("v", 200), 0))).Err == nil; id++ {
		require.Less(t, c.nodes[nodeA].Stats().OwnedBytes, int64(limit+100))
	}
	return c
}

func TestRequestLogStaysWithinMemoryLimit(t *testing.T) {
	c := fillMemoryWithRequestIDs(t)

	require.ErrorIs(t, c.call(nodeB, makeRequestWithID("read", record.Get())).Err, clientapi.ErrUnavailable)
	c.requireSuccess(c.call(nodeB, makeRequestWithID("0", record.Set(strings.Repeat("v", 200), 0))))
	c.requireSuccess(c.call(nodeB, makeRequestWithID("shrink", record.Delete())))
}

func TestExpiredRequestIDsOfHeldRecordAreFreed(t *testing.T) {
	c := fillMemoryWithRequestIDs(t)

	c.runFor(DefaultConfig().RetryWindow + time.Second)

	c.requireSuccess(c.call(nodeA, Request{Key: "other", Payload: &Acquire{}}))
}

func TestExpiredBatchResultsOfHeldRecordAreFreed(t *testing.T) {
	c, _ := newClusterWithFullNode(t)
	c.execute(nodeB, record.Delete().With(record.ReturnPrevious))
	require.True(t, c.nodes[nodeA].Stats().IsAtMemoryLimit)

	c.runFor(DefaultConfig().BatchWindow + time.Second)

	c.requireSuccess(c.call(nodeA, Request{Key: "other", Payload: &Acquire{}}))
}
