package main

import (
	"maps"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

func TestRepairNamesRecordThatItsDeviceHasWrittenAgain(t *testing.T) {
	served, ctx := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(0), t.Context()
	reader, writer := serveWithPasswords(t, served)
	expected := map[string]string{"count": "7", "firmware": "1.2"}
	handle, _, err := served.AcquireAndApply(ctx, "device:1", []roamkv.Change{roamkv.SetFields(expected), roamkv.Enqueue("saved")})
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "backup")
	runTransfer(t, exitSuccess, reader, "backup", path)
	lock, err := handle.Lock(ctx, "lock", "worker", time.Hour)
	require.NoError(t, err)

	for name, change := range map[string]roamkv.Change{"field": roamkv.Increment("count", 1), "queue": roamkv.Enqueue("new"), "type": roamkv.Set("text")} {
		_, err = handle.Apply(ctx, []roamkv.Change{change})
		require.NoError(t, err)
		require.Contains(t, runTransfer(t, exitNegative, writer, "restore", path, "--prefix", "device:"), `["device:1"]; pass --overwrite`, name)

		require.Contains(t, runTransfer(t, exitSuccess, writer, "restore", path, "--prefix", "device:", "--overwrite"), "Wrote 1 records")
		stored, err := handle.Get(ctx, roamkv.WithLock(lock))
		require.NoError(t, err)
		require.Equal(t, expected, maps.Collect(stored.Fields()))
		require.Equal(t, 1, stored.QueueLength())
		require.Contains(t, runTransfer(t, exitSuccess, writer, "restore", path, "--prefix", "device:"), "1 keys were already written")
	}
	runTransfer(t, exitUsage, writer, "restore", path, "--prefix", "device:", "--delete")
}

func TestOverwriteKeepsRecordWhoseReplacementIsTooLarge(t *testing.T) {
	served, ctx := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(0), t.Context()
	reader, writer := serveWithPasswords(t, served)
	require.NoError(t, served.Set(ctx, "key", strings.Repeat("x", 2000)))
	path := filepath.Join(t.TempDir(), "backup")
	runTransfer(t, exitSuccess, reader, "backup", path)
	require.NoError(t, served.Set(ctx, "key", "small"))
	require.NoError(t, served.UpdateClusterSettings(ctx, roamkv.ClusterSettings{MaxRecordBytes: 1000}))

	require.Contains(t, runTransfer(t, exitNegative, writer, "restore", path, "--key", "key", "--overwrite"), "exceed the cluster's size limits")
	require.Equal(t, "small\n", runTransfer(t, exitSuccess, reader, "get", "key"))
}

func TestDryRunQuotesEmptyKeyAndOmitsQueueThatIsNotRestored(t *testing.T) {
	served, ctx := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(0), t.Context()
	reader, _ := serveWithPasswords(t, served)
	require.NoError(t, served.Set(ctx, "", "saved"))
	_, err := served.Enqueue(ctx, "queue", "saved")
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "backup")
	runTransfer(t, exitSuccess, reader, "backup", path)
	for _, key := range []string{"", "queue"} {
		_, err = served.Delete(ctx, key)
		require.NoError(t, err)
	}
	require.Regexp(t, `^create ""\nWould create 1 missing`, runTransfer(t, exitSuccess, reader, "restore", path, "--overwrite", "--keep-queues", "--dry-run"))
}
