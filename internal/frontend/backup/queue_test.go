package backup_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/frontend/backup/backuptest"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

func TestRestoreKeepsQueueAndItsNumbering(t *testing.T) {
	t.Parallel()
	ctx, options := t.Context(), testcluster.Options{Nodes: 1}
	source := testcluster.Start(t, options).Node(0)
	for key, trimmedSequence := range map[string]uint64{"trimmed": 1, "empty": 2} {
		require.NoError(t, source.Update(ctx, key, func(draft *roamkv.Draft) error {
			draft.Apply(roamkv.Enqueue("a"), roamkv.Enqueue("b"))
			draft.Apply(roamkv.TrimQueueThrough(testcluster.FindCursor(t, draft.Record, trimmedSequence)))
			return nil
		}))
	}
	file := createBackup(t, source, backuptest.IgnoreProgress)
	target := backuptest.StartCluster(t, options, file.Summary.FormatID()).Node(0)
	restoreBackup(t, file, target)
	for key, expected := range map[string]map[uint64]string{"trimmed": {2: "b"}, "empty": {}} {
		require.Equal(t, expected, testcluster.CollectQueue(must(target.Get(ctx, key))(t)))
		require.EqualValues(t, 3, must(target.Enqueue(ctx, key, "c"))(t))
	}
}

// The entries that followed the backup are lost, and the restored queue repeats their numbers.
func TestPositionThatFollowedBackupTrimsNoEntryAfterRestore(t *testing.T) {
	t.Parallel()
	ctx, options := t.Context(), testcluster.Options{Nodes: 1}
	source := testcluster.Start(t, options).Node(0)
	must(source.Enqueue(ctx, "inbox", "saved"))(t)
	file := createBackup(t, source, backuptest.IgnoreProgress)
	must(source.Enqueue(ctx, "inbox", "lost"))(t)
	var lastCursor roamkv.QueueCursor
	entries, _, err := must(source.Get(ctx, "inbox"))(t).ReadQueue(lastCursor)
	require.NoError(t, err)
	for cursor := range entries {
		lastCursor = cursor
	}
	target := backuptest.StartCluster(t, options, file.Summary.FormatID()).Node(0)
	restoreBackup(t, file, target)
	require.Equal(t, lastCursor.Sequence(), must(target.Enqueue(ctx, "inbox", "unread"))(t))

	_, err = target.TrimQueueThrough(ctx, "inbox", lastCursor)
	require.ErrorIs(t, err, roamkv.ErrQueueReset)
	require.Equal(t, 2, must(target.Get(ctx, "inbox"))(t).QueueLength())
}
