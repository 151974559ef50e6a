package integration

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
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

func TestOnlyNumbersThatFitEveryQueueAreCursors(t *testing.T) {
	node := startNodeWithRecreatedQueue(t)
	_, err := roamkv.ParseQueueCursor("1")
	require.ErrorIs(t, err, roamkv.ErrCursorRequired)
	require.ErrorContains(t, err, "ReadQueue")

	for expectedCount, text := range map[int]string{0: "0", 2: "9223372036854775807"} {
		cursor, err := roamkv.ParseQueueCursor(text)
		require.NoError(t, err)
		requireResult(t, expectedCount)(node.TrimQueueThrough(t.Context(), "key", cursor))
	}
}

func TestRepeatByKeyOfAppliedTrimReturnsFirstResult(t *testing.T) {
	node, ctx := startNodeWithRecreatedQueue(t), t.Context()
	cursor, once := testcluster.FindCursor(t, getRecord(t, node, "key"), 1), roamkv.WithRequestID(node.NewRequestID())
	requireResult(t, 1)(acquireHandle(t, node, "key").TrimQueueThrough(ctx, cursor, once))

	requireResult(t, 1)(node.TrimQueueThrough(ctx, "key", cursor, once))

	require.Equal(t, map[uint64]string{2: "second"}, testcluster.CollectQueue(getRecord(t, node, "key")))
}

func TestUpdateByKeyTrimsCursorOfItsDraft(t *testing.T) {
	node := startNodeWithRecreatedQueue(t)
	require.NoError(t, node.Update(t.Context(), "key", func(draft *roamkv.Draft) error {
		draft.Apply(roamkv.TrimQueueThrough(testcluster.FindCursor(t, draft.Record, 1)))
		return nil
	}))
	require.Equal(t, map[uint64]string{2: "second"}, testcluster.CollectQueue(getRecord(t, node, "key")))
}

func TestPositionFromOutsideSessionSkipsNoEntry(t *testing.T) {
	node, ctx := startNodeWithRecreatedQueue(t), t.Context()
	earlier := testcluster.FindCursor(t, getRecord(t, node, "key"), 1)
	requireResult(t, true)(node.Delete(ctx, "key"))
	requireResult(t, uint64(1))(node.Enqueue(ctx, "key", "unread"))

	_, _, readErr := getRecord(t, node, "key").ReadQueue(earlier)
	draftErr := node.Update(ctx, "key", applyInDraft(roamkv.TrimQueueThrough(earlier)))
	_, _, acquireErr := node.AcquireAndApply(ctx, "key", []roamkv.Change{roamkv.TrimQueueThrough(earlier)})
	_, handleErr := acquireHandle(t, node, "key").TrimQueueThrough(ctx, earlier)

	for _, err := range []error{readErr, draftErr, acquireErr, handleErr} {
		require.ErrorIs(t, err, roamkv.ErrQueueReset)
	}
	require.Equal(t, 1, getRecord(t, node, "key").QueueLength())
}
