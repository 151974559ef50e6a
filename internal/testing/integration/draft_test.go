package integration

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/roamkvtest"
)

func TestDeleteKeepsIdleTimeoutOnlyUnderHandle(t *testing.T) {
	cluster, ctx := roamkvtest.Start(t, roamkvtest.Options{}), t.Context()
	node := cluster.Node(0)
	deletions := map[string]func(key string) error{
		"Node.Delete": func(key string) error { _, err := node.Delete(ctx, key); return err },
		"Draft.Apply": func(key string) error {
			return node.Update(ctx, key, func(draft *roamkv.Draft) error { draft.Apply(roamkv.Delete(), roamkv.Set("new")); return nil })
		},
		"Draft.Delete": func(key string) error {
			return node.Update(ctx, key, func(draft *roamkv.Draft) error { draft.Delete(); return nil })
		},
	}
	for _, state := range []string{"held", "released", "detached", "crashed"} {
		handles := map[string]*roamkv.Handle{}
		for name := range deletions {
			changes := []roamkv.Change{roamkv.Set("old"), roamkv.ExpireWhenIdle(time.Hour)}
			handle, _, err := cluster.Node(1).AcquireAndApply(ctx, fmt.Sprint(name, " ", state), changes)
			require.NoError(t, err)
			switch handles[name] = handle; state {
			case "released":
				require.NoError(t, handle.Release(ctx))
			case "detached":
				handle.Detach()
			}
		}
		if state == "crashed" {
			cluster.Stop(1)
		}
		for name, handle := range handles {
			require.NoError(t, deletions[name](handle.Key()))
			require.NoError(t, node.Set(ctx, handle.Key(), "new"))
			require.NoError(t, acquireHandle(t, node, handle.Key()).Release(ctx)) // starts any idle expiry
			require.Equal(t, state == "held", !getRecord(t, node, handle.Key()).ExpiresAt().IsZero(), handle.Key())
		}
	}
}

func applyInDraft(changes ...roamkv.Change) func(*roamkv.Draft) error {
	return func(draft *roamkv.Draft) error {
		draft.Apply(changes...)
		return nil
	}
}

func TestDraftKeepsQueueWithinItsShareOfRecord(t *testing.T) {
	cluster := roamkvtest.Start(t, roamkvtest.Options{Nodes: 1})
	node, ctx, entry := cluster.Node(0), t.Context(), strings.Repeat("x", 104_000)
	for range 9 {
		require.NoError(t, node.Update(ctx, "key", applyInDraft(roamkv.Enqueue(entry))))
	}
	require.ErrorIs(t, node.Update(ctx, "key", applyInDraft(roamkv.Enqueue(entry))), roamkv.ErrTooLarge)
	require.ErrorIs(t, node.Update(ctx, "key", applyInDraft(roamkv.EnqueueWithLimit(entry, roamkv.QueueLimit{}))), roamkv.ErrQueueFull)
	for range 2 {
		require.NoError(t, node.Update(ctx, "key", applyInDraft(roamkv.EnqueueWithLimit(entry, roamkv.QueueLimit{DropOldest: true}))))
	}
	require.Equal(t, 9, getRecord(t, node, "key").QueueLength())
}

func TestCursorOfQueueThatDraftCreatesStaysValid(t *testing.T) {
	node, ctx := roamkvtest.Start(t, roamkvtest.Options{Nodes: 1}).Node(0), t.Context()
	var cursors [2]roamkv.QueueCursor
	for index := range cursors {
		_, err := node.Delete(ctx, "key")
		require.NoError(t, err)
		require.NoError(t, node.Update(ctx, "key", func(draft *roamkv.Draft) error {
			draft.Apply(roamkv.Enqueue("entry"))
			entries, _, err := draft.ReadQueue(roamkv.QueueCursor{})
			for cursor := range entries {
				cursors[index] = cursor
			}
			return err
		}))
	}

	_, err := node.TrimQueueThrough(ctx, "key", cursors[0])
	require.ErrorIs(t, err, roamkv.ErrQueueReset)
	removedCount, err := node.TrimQueueThrough(ctx, "key", cursors[1])
	require.NoError(t, err)
	require.Equal(t, 1, removedCount)
}

func TestRecordFarAboveLoweredLimitCanShrink(t *testing.T) {
	node, ctx, large := roamkvtest.Start(t, roamkvtest.Options{Nodes: 1}).Node(0), t.Context(), strings.Repeat("x", 300_000)
	require.NoError(t, node.SetFields(ctx, "key", map[string]string{"large": large, "small": "1"}))
	require.NoError(t, node.UpdateClusterSettings(ctx, roamkv.ClusterSettings{MaxRecordBytes: 64 << 10}))

	require.NoError(t, node.Update(ctx, "key", applyInDraft(roamkv.DeleteField("small"))))
	require.ErrorIs(t, node.Update(ctx, "key", func(draft *roamkv.Draft) error { draft.SetField("small", "1"); return nil }), roamkv.ErrTooLarge)
	_, err := node.Apply(ctx, "key", []roamkv.Change{roamkv.CompareAndSwapField("large", large, "")})
	require.NoError(t, err)
}
