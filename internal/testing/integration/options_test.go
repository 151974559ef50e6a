package integration

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

func TestEveryLockOptionIsChecked(t *testing.T) {
	t.Parallel()
	node, ctx := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(0), t.Context()
	takeLock := func(name string) roamkv.Lock {
		lock, err := node.Lock(ctx, "key", name, "worker", time.Hour)
		require.NoError(t, err)
		return lock
	}
	lost := takeLock("lost")
	first, second := roamkv.WithLock(takeLock("first")), roamkv.WithLock(takeLock("second"))
	_, err := node.Unlock(ctx, "key", lost.Name, lost.Token)
	require.NoError(t, err)

	for _, options := range [][]roamkv.Option{
		{roamkv.WithLock(lost), first, second}, {first, roamkv.WithLock(lost), second}, {first, second, roamkv.WithLock(lost)},
	} {
		require.ErrorIs(t, node.SetField(ctx, "key", "field", "unguarded", options...), roamkv.ErrLockNotHeld)
		require.ErrorIs(t, node.Update(ctx, "key", func(draft *roamkv.Draft) error {
			draft.SetField("field", "unguarded")
			return nil
		}, options...), roamkv.ErrLockNotHeld)
	}
	require.False(t, getRecord(t, node, "key").Exists())
	require.NoError(t, node.SetField(ctx, "key", "field", "guarded", first, second))
	requireField(t, node, "key", "field", "guarded")
}

func TestEmptyAcquireOptionKeepsGeneration(t *testing.T) {
	t.Parallel()
	node, ctx := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(0), t.Context()
	_, err := node.Acquire(ctx, "key", roamkv.WithGeneration(7))
	require.NoError(t, err)
	for _, empty := range []roamkv.AcquireOption{{}, roamkv.WithGeneration(0)} {
		_, err = node.Acquire(ctx, "key", roamkv.WithGeneration(3), empty)
		require.ErrorIs(t, err, roamkv.ErrStaleGeneration)
	}
}

func TestEveryCallbackOptionRuns(t *testing.T) {
	t.Parallel()
	node, ctx := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(0), t.Context()
	changes, losses := make(chan string, 16), make(chan string, 16)
	report := func(calls chan string, name string) func(*roamkv.Handle) {
		return func(*roamkv.Handle) { calls <- name }
	}
	requireCalls := func(calls chan string, names ...string) {
		for _, expected := range names {
			select {
			case name := <-calls:
				require.Equal(t, expected, name)
			case <-time.After(testcluster.Timeout):
				require.FailNow(t, "the callback did not run", expected)
			}
		}
	}
	changed, err := node.Acquire(ctx, "changed", roamkv.OnChange(report(changes, "first change")), roamkv.OnChange(report(changes, "second change")))
	require.NoError(t, err)
	require.NoError(t, node.Set(ctx, changed.Key(), "value"))
	requireCalls(changes, "first change", "second change")

	lost, err := node.Acquire(ctx, "lost", roamkv.OnLost(report(losses, "first loss")), roamkv.OnLost(report(losses, "second loss")), roamkv.OnLost(nil))
	require.NoError(t, err)
	require.NoError(t, lost.Release(ctx))
	requireCalls(losses, "first loss", "second loss")
}
