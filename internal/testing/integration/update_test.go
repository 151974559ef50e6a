package integration

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

var errAborted = errors.New("aborted by the closure")

func incrementCount(draft *roamkv.Draft) error {
	draft.Increment("count", 1)
	return nil
}

func testUpdate(t *testing.T, node *roamkv.Node, key string) {
	ctx := t.Context()
	require.NoError(t, node.Update(ctx, key, func(draft *roamkv.Draft) error {
		require.False(t, draft.Exists())
		draft.SetField("text", "x")
		draft.SetField("temporary", "y")
		draft.DeleteField("temporary")
		require.EqualValues(t, 2, draft.Increment("count", 2))
		require.Equal(t, 2, draft.FieldCount())
		return nil
	}))
	requireResult(t, true)(node.Expire(ctx, key, time.Hour))
	require.NoError(t, getError(node.Lock(ctx, key, "upload", "alice", time.Hour)))
	before := getRecord(t, node, key)
	require.Equal(t, map[string]string{"text": "x", "count": "2"}, maps.Collect(before.Fields()))

	require.Equal(t, errAborted, node.Update(ctx, key, func(draft *roamkv.Draft) error {
		draft.Delete()
		return errAborted
	}))
	require.ErrorIs(t, node.Update(ctx, key, func(draft *roamkv.Draft) error {
		draft.Increment("count", 1)
		draft.Increment("text", 1)
		draft.Delete()
		return nil
	}), roamkv.ErrNotInteger)
	require.Panics(t, func() { _ = node.Update(ctx, key, func(*roamkv.Draft) error { panic("closure") }) })
	require.Equal(t, before, getRecord(t, node, key))

	require.NoError(t, node.Update(ctx, key, func(draft *roamkv.Draft) error {
		draft.SetKeepingExpiry("value")
		return nil
	}))
	after := getRecord(t, node, key)
	require.Equal(t, "value", after.Value())
	require.Equal(t, before.ExpiresAt(), after.ExpiresAt())
	_, isLocked := after.Lock("upload")
	require.True(t, isLocked)
}

// testUpdateWithRequestID makes the first attempt conflict, so that the repeat
// has to replay both attempts.
func testUpdateWithRequestID(t *testing.T, node *roamkv.Node, key string) {
	ctx, callCount := t.Context(), 0
	for range 2 {
		require.NoError(t, node.Update(ctx, key, func(draft *roamkv.Draft) error {
			if callCount++; callCount == 1 {
				requireResult(t, int64(10))(node.Increment(ctx, key, "count", 10))
			}
			return incrementCount(draft)
		}, testcluster.WithRequestID(t, "id")))
		requireField(t, node, key, "count", "11")
	}
}

func TestUpdateThroughFencedHandle(t *testing.T) {
	cluster, ctx := testcluster.Start(t, testcluster.Options{}), t.Context()
	handle := acquireHandle(t, cluster.Node(0), "key")
	require.NoError(t, handle.Update(ctx, incrementCount, testcluster.WithRequestID(t, "applied")))

	require.ErrorIs(t, handle.Update(ctx, func(draft *roamkv.Draft) error {
		acquireHandle(t, cluster.Node(1), "key")
		return incrementCount(draft)
	}), roamkv.ErrFenced)
	require.NoError(t, handle.Update(ctx, incrementCount, testcluster.WithRequestID(t, "applied")))
	require.ErrorIs(t, handle.Update(ctx, incrementCount, testcluster.WithRequestID(t, "new")), roamkv.ErrFenced)
	requireField(t, cluster.Node(2), "key", "count", "1")
}

func TestContendedUpdatesAllComplete(t *testing.T) {
	const workersPerNode, updatesPerWorker = 4, 25
	cluster, ctx := testcluster.Start(t, testcluster.Options{}), t.Context()
	var group errgroup.Group
	for index := range cluster.Len() {
		var activeCount atomic.Int32
		modify := func(draft *roamkv.Draft) error {
			defer activeCount.Add(-1)
			if activeCount.Add(1) > 1 {
				return errors.New("two closures of one node and key overlap")
			}
			return incrementCount(draft)
		}
		for range workersPerNode {
			group.Go(func() (err error) {
				for count := 0; count < updatesPerWorker && err == nil; count++ {
					err = cluster.Node(index).Update(ctx, "key", modify)
				}
				return err
			})
		}
	}
	require.NoError(t, group.Wait())
	requireField(t, cluster.Node(0), "key", "count", fmt.Sprint(cluster.Len()*workersPerNode*updatesPerWorker))
}

func TestBlockedClosureDelaysOnlyUpdatesOfItsKey(t *testing.T) {
	node, ctx := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(0), t.Context()
	require.NoError(t, node.Update(ctx, "key", func(draft *roamkv.Draft) error {
		require.NoError(t, node.Update(ctx, "other", incrementCount))
		require.False(t, getRecord(t, node, "key").Exists())
		err := node.Update(withShortTimeout(t), "key", incrementCount)
		require.ErrorIs(t, err, roamkv.ErrUnavailable)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		return incrementCount(draft)
	}))
	require.NoError(t, node.Update(ctx, "key", incrementCount))
	requireField(t, node, "key", "count", "2")
}
