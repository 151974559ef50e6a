package backup_test

import (
	"maps"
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
