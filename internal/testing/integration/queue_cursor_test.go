package integration

import (
	"maps"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/testing/knownissue"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// startNodeWithRecreatedQueue returns a node on which the number 1 of "key" has belonged to two queues.
func startNodeWithRecreatedQueue(t *testing.T) *roamkv.Node {
	node := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(0)
	for _, changes := range [][]roamkv.Change{{roamkv.Enqueue("old")}, {roamkv.Delete()}, {roamkv.Enqueue("first"), roamkv.Enqueue("second")}} {
		_, err := node.Apply(t.Context(), "key", changes)
		require.NoError(t, err)
	}
	return node
}

func TestTrimByKeyRequiresCursor(t *testing.T) {
	node, ctx := startNodeWithRecreatedQueue(t), t.Context()
	var plainCursor roamkv.QueueCursor
	require.NoError(t, plainCursor.UnmarshalText([]byte("1")))

	_, trimErr := node.TrimQueue(ctx, "key", 1)
	_, cursorErr := node.TrimQueueThrough(ctx, "key", plainCursor)
	_, applyErr := node.Apply(ctx, "key", []roamkv.Change{roamkv.SetField("field", "value"), roamkv.TrimQueue(1)}, roamkv.WithRequestID("id"))
	for _, err := range []error{trimErr, cursorErr, applyErr} {
		require.ErrorIs(t, err, roamkv.ErrCursorRequired)
		require.ErrorContains(t, err, "TrimQueueThrough")
	}
	require.Zero(t, getRecord(t, node, "key").FieldCount())
	for expectedCount, sequence := range map[int]uint64{0: 0, 2: math.MaxInt64} {
		removedCount, err := node.TrimQueue(ctx, "key", sequence)
		require.NoError(t, err)
		require.Equal(t, expectedCount, removedCount)
	}
}

func TestRepeatByKeyOfAppliedTrimReturnsFirstResult(t *testing.T) {
	node, ctx := startNodeWithRecreatedQueue(t), t.Context()
	_, err := acquireHandle(t, node, "key").TrimQueue(ctx, 1, roamkv.WithRequestID("id"))
	require.NoError(t, err)

	removedCount, err := node.TrimQueue(ctx, "key", 1, roamkv.WithRequestID("id"))

	require.NoError(t, err)
	require.Equal(t, 1, removedCount)
	_, err = node.TrimQueue(ctx, "key", 2, roamkv.WithRequestID("unused"))
	require.ErrorIs(t, err, roamkv.ErrCursorRequired)
	require.Equal(t, map[uint64]string{2: "second"}, maps.Collect(getRecord(t, node, "key").QueueAfter(0)))
}

func TestRequestIDThatWasRefusedByKeyDoesNotFenceHandle(t *testing.T) {
	node, ctx := startNodeWithRecreatedQueue(t), t.Context()
	handle := acquireHandle(t, node, "key")
	_, err := node.TrimQueue(ctx, "key", 1, roamkv.WithRequestID("id"))
	require.ErrorIs(t, err, roamkv.ErrCursorRequired)

	_, err = handle.TrimQueue(ctx, 1, roamkv.WithRequestID("id"))

	require.ErrorIs(t, err, roamkv.ErrCursorRequired)
	removedCount, err := handle.TrimQueue(ctx, 1, roamkv.WithRequestID("new"))
	require.NoError(t, err)
	require.Equal(t, 1, removedCount)
	acquireHandle(t, node, "key")
	_, err = handle.TrimQueue(ctx, 1, roamkv.WithRequestID("id"))
	require.ErrorIs(t, err, roamkv.ErrFenced)
}

func TestUpdateByKeyTrimsNumberOfItsDraft(t *testing.T) {
	node := startNodeWithRecreatedQueue(t)
	require.NoError(t, node.Update(t.Context(), "key", func(draft *roamkv.Draft) error {
		draft.Apply(roamkv.TrimQueue(draft.LastSequence() - 1))
		return nil
	}))
	require.Equal(t, map[uint64]string{2: "second"}, maps.Collect(getRecord(t, node, "key").QueueAfter(0)))
}

func TestNumberFromOutsideSessionSkipsNoEntry(t *testing.T) {
	for name, countRemaining := range map[string]func(t *testing.T, node *roamkv.Node) int{
		"handle": func(t *testing.T, node *roamkv.Node) int {
			_, _ = acquireHandle(t, node, "key").TrimQueue(t.Context(), 1)
			return getRecord(t, node, "key").QueueLength()
		},
		"draft": func(t *testing.T, node *roamkv.Node) int {
			_ = node.Update(t.Context(), "key", func(draft *roamkv.Draft) error { draft.Apply(roamkv.TrimQueue(1)); return nil })
			return getRecord(t, node, "key").QueueLength()
		},
		"snapshot": func(t *testing.T, node *roamkv.Node) int {
			return len(maps.Collect(getRecord(t, node, "key").QueueAfter(1)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			entryCount := countRemaining(t, startNodeWithRecreatedQueue(t))
			knownissue.ExpectFailure(t, "K395", func(t knownissue.T) { require.Equal(t, 2, entryCount) })
		})
	}
}
