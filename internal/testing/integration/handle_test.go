package integration

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

func TestAcquireMovesRecordAndFencesEarlierHandle(t *testing.T) {
	cluster, ctx := testcluster.Start(t, testcluster.Options{}), t.Context()
	previous := acquireHandle(t, cluster.Node(0), "key")
	require.Equal(t, "key", previous.Key())

	// The second acquire on node 1 fences a handle of the same node.
	for moveCount, index := range []int{1, 1, 2, 0} {
		count, err := previous.Increment(ctx, "moves", 1)
		require.NoError(t, err)
		require.EqualValues(t, moveCount+1, count)

		current := acquireHandle(t, cluster.Node(index), "key")
		require.Greater(t, current.Token(), previous.Token())
		location := locateKey(t, cluster.Node(0), "key")
		require.Equal(t, cluster.Config(index).Name, location.Owner)
		require.Equal(t, current.Token(), location.Sequence)

		waitUntilLost(t, previous)
		_, err = previous.Increment(ctx, "moves", 100)
		require.ErrorIs(t, err, roamkv.ErrFenced)
		_, err = previous.Get(ctx)
		require.ErrorIs(t, err, roamkv.ErrFenced)
		require.NoError(t, previous.Release(ctx))
		requireNotLost(t, current)
		previous = current
	}
	requireField(t, cluster.Node(1), "key", "moves", "4")
}

func TestOperationsByKeyLeaveRecordWithItsHandle(t *testing.T) {
	cluster, ctx := testcluster.Start(t, testcluster.Options{}), t.Context()
	handle := acquireHandle(t, cluster.Node(0), "key")
	require.NoError(t, cluster.Node(1).SetField(ctx, "key", "plan", "premium"))
	requireField(t, cluster.Node(2), "key", "plan", "premium")

	requireNotLost(t, handle)
	record, err := handle.Get(ctx)
	require.NoError(t, err)
	plan, _ := record.Field("plan")
	require.Equal(t, "premium", plan)
}

func TestReleasedRecordMovesToItsCaller(t *testing.T) {
	cluster, ctx := testcluster.Start(t, testcluster.Options{}), t.Context()
	handle := acquireHandle(t, cluster.Node(0), "key")
	require.NoError(t, handle.Set(ctx, "value"))
	require.NoError(t, handle.Release(ctx))
	waitUntilLost(t, handle)
	require.ErrorIs(t, handle.Set(ctx, "late"), roamkv.ErrFenced)

	require.Equal(t, "value", getRecord(t, cluster.Node(1), "key").Value())
	require.Equal(t, cluster.Config(1).Name, locateKey(t, cluster.Node(2), "key").Owner)
}

func TestHandleOutlivesDelete(t *testing.T) {
	cluster, ctx := testcluster.Start(t, testcluster.Options{}), t.Context()
	first := acquireHandle(t, cluster.Node(0), "key")
	for range 2 {
		require.NoError(t, first.Set(ctx, "value"))
		existed, err := first.Delete(ctx)
		require.NoError(t, err)
		require.True(t, existed)
	}
	require.Greater(t, acquireHandle(t, cluster.Node(1), "key").Token(), first.Token())
}

func TestOlderGenerationCannotTakeSession(t *testing.T) {
	cluster, ctx := testcluster.Start(t, testcluster.Options{}), t.Context()
	handle, err := cluster.Node(0).Acquire(ctx, "key", roamkv.WithGeneration(5))
	require.NoError(t, err)
	require.NoError(t, handle.Set(ctx, "value"))
	for index := range cluster.Len() {
		_, err = cluster.Node(index).Acquire(ctx, "key", roamkv.WithGeneration(4))
		require.ErrorIs(t, err, roamkv.ErrStaleGeneration)
	}
	require.NoError(t, handle.Set(ctx, "still the owner"))

	cluster.Stop(0)
	_, err = cluster.Node(1).Acquire(ctx, "key", roamkv.WithGeneration(4))
	require.ErrorIs(t, err, roamkv.ErrStaleGeneration)
	_, err = cluster.Node(1).Acquire(ctx, "key", roamkv.WithGeneration(6))
	require.NoError(t, err)
}

func TestCompetingAcquiresApplyOnlyAcknowledgedWrites(t *testing.T) {
	const acquiresPerNode = 50
	cluster, ctx := testcluster.Start(t, testcluster.Options{}), t.Context()
	var acknowledgedCount atomic.Int64
	var group errgroup.Group
	for index := range cluster.Len() {
		group.Go(func() error {
			for range acquiresPerNode {
				handle, err := cluster.Node(index).Acquire(ctx, "key")
				if err != nil {
					return err
				}
				if _, err = handle.Increment(ctx, "count", 1); err == nil {
					acknowledgedCount.Add(1)
				} else if !errors.Is(err, roamkv.ErrFenced) {
					return err
				}
			}
			return nil
		})
	}
	require.NoError(t, group.Wait())
	requireField(t, cluster.Node(0), "key", "count", strconv.FormatInt(acknowledgedCount.Load(), 10))
}

func TestLocalReadAllocatesNothing(t *testing.T) {
	node, ctx := testcluster.Start(t, testcluster.Options{Nodes: 1, Configure: testcluster.EnableLeaseReads}).Node(0), t.Context()
	handle := acquireHandle(t, node, "key")
	require.NoError(t, handle.SetField(ctx, "field", "value"))

	var byHandle, byKey string
	// The average is rounded down, which hides the allocations of background work.
	require.Zero(t, testing.AllocsPerRun(10000, func() {
		record, _ := handle.Get(ctx)
		byHandle, _ = record.Field("field")
		record, _ = node.Get(ctx, "key")
		byKey, _ = record.Field("field")
	}))
	require.Equal(t, "value", byHandle)
	require.Equal(t, "value", byKey)
}

func TestMemoryCapRefusesAcquiresUntilHandlesAreReleased(t *testing.T) {
	const maxMemoryBytes, valueBytes = 256 << 10, 16 << 10
	node, ctx := testcluster.Start(t, testcluster.Options{
		Nodes:     1,
		Configure: func(config *roamkv.Config) { config.MaxMemoryBytes = maxMemoryBytes },
	}).Node(0), t.Context()
	value := strings.Repeat("v", valueBytes)

	var handles []*roamkv.Handle
	for {
		require.LessOrEqual(t, len(handles), maxMemoryBytes/valueBytes)
		handle, err := node.Acquire(ctx, fmt.Sprint("key:", len(handles)))
		if err != nil {
			require.ErrorIs(t, err, roamkv.ErrUnavailable)
			break
		}
		require.NoError(t, handle.Set(ctx, value))
		handles = append(handles, handle)
	}
	for _, handle := range handles {
		require.NoError(t, handle.Release(ctx))
	}
	waitUntil(t, func(t *assert.CollectT) {
		_, err := node.Acquire(ctx, "another")
		require.NoError(t, err)
	})
	require.Equal(t, value, getRecord(t, node, "key:0").Value())
}

func TestIdleRecordLeavesMemoryAndKeepsItsValue(t *testing.T) {
	node, ctx := testcluster.Start(t, testcluster.Options{
		Configure: func(config *roamkv.Config) { config.IdleRelease = shortTimeout },
	}).Node(0), t.Context()
	handle := acquireHandle(t, node, "held")
	require.NoError(t, node.Set(ctx, "idle", "value"))
	waitUntil(t, func(t *assert.CollectT) {
		location, err := node.Locate(ctx, "idle")
		require.NoError(t, err)
		require.Empty(t, location.Owner)
	})
	requireNotLost(t, handle)
	require.Equal(t, "value", getRecord(t, node, "idle").Value())
}
