package backup_test

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/frontend/backup/backuptest"
	"github.com/roamkv/roamkv/internal/testing/knownissue"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

func TestRestoreKeepsQueueAndItsNumbering(t *testing.T) {
	t.Parallel()
	ctx, options := t.Context(), testcluster.Options{Nodes: 1}
	source := testcluster.Start(t, options).Node(0)
	for key, trimmedSequence := range map[string]uint64{"trimmed": 1, "empty": 2} {
		must(source.Apply(ctx, key, []roamkv.Change{roamkv.Enqueue("a"), roamkv.Enqueue("b"), roamkv.TrimQueue(trimmedSequence)}))(t)
	}
	file := createBackup(t, source, backuptest.IgnoreProgress)
	target := backuptest.StartCluster(t, options, file.Summary.FormatID()).Node(0)
	restoreBackup(t, file, target)
	for key, expected := range map[string]map[uint64]string{"trimmed": {2: "b"}, "empty": {}} {
		require.Equal(t, expected, maps.Collect(must(target.Get(ctx, key))(t).QueueAfter(0)))
		require.EqualValues(t, 3, must(target.Enqueue(ctx, key, "c"))(t))
	}
}

func TestRestoreKeepsNumberingOfRemovedAndRecreatedQueues(t *testing.T) {
	t.Parallel()
	ctx, options := t.Context(), testcluster.Options{Nodes: 1}
	source := testcluster.Start(t, options).Node(0)
	keys := []string{"deleted", "held", "recreated"}
	must(source.Acquire(ctx, "held"))(t)
	for _, key := range keys {
		must(source.Apply(ctx, key, []roamkv.Change{roamkv.Enqueue("old"), roamkv.Enqueue("old"), roamkv.Delete()}))(t)
	}
	must(source.Enqueue(ctx, "recreated", "new"))(t)
	file := createBackup(t, source, backuptest.IgnoreProgress)
	target := backuptest.StartCluster(t, options, file.Summary.FormatID()).Node(0)
	restoreBackup(t, file, target)
	must(target.Enqueue(ctx, "deleted", "new"))(t)
	must(target.Enqueue(ctx, "held", "new"))(t)

	for _, key := range keys {
		_, err := target.TrimQueue(ctx, key, 2)
		require.ErrorIs(t, err, roamkv.ErrQueueReset, key)
		require.Equal(t, map[uint64]string{4: "new"}, maps.Collect(must(target.Get(ctx, key))(t).QueueAfter(2)), key)
	}
}

// The entries that followed the backup are lost, and so is the fact that they had numbers.
func TestNumberThatFollowedBackupSkipsNoEntryAfterRestore(t *testing.T) {
	t.Parallel()
	ctx, options := t.Context(), testcluster.Options{Nodes: 1}
	source := testcluster.Start(t, options).Node(0)
	must(source.Enqueue(ctx, "inbox", "saved"))(t)
	file := createBackup(t, source, backuptest.IgnoreProgress)
	readSequence := must(source.Enqueue(ctx, "inbox", "lost"))(t)
	target := backuptest.StartCluster(t, options, file.Summary.FormatID()).Node(0)
	restoreBackup(t, file, target)
	must(target.Enqueue(ctx, "inbox", "unread"))(t)

	_, err := target.TrimQueue(ctx, "inbox", readSequence)
	knownissue.ExpectFailure(t, "K390", func(t knownissue.T) { require.ErrorIs(t, err, roamkv.ErrQueueReset) })
}
