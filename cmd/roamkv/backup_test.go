package main

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/frontend/access"
	"github.com/roamkv/roamkv/internal/frontend/admin"
	"github.com/roamkv/roamkv/internal/frontend/backup"
	"github.com/roamkv/roamkv/internal/frontend/backup/backuptest"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// serveWithPasswords returns the flags that call served with each role.
func serveWithPasswords(t *testing.T, served *roamkv.Node) (readOnlyFlags, readWriteFlags []string) {
	policy := access.Policy{Password: "the read-write password", ReadOnlyPassword: "the read-only password"}
	server, err := admin.Listen(admin.Config{Address: testcluster.PickAddress(t), Access: policy}, served)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, server.Close()) })
	buildFlags := func(password string) []string {
		path := filepath.Join(t.TempDir(), "password")
		require.NoError(t, os.WriteFile(path, []byte(password), 0o600))
		return []string{"--address", server.Address(), "--password-file", path}
	}
	return buildFlags(policy.ReadOnlyPassword), buildFlags(policy.Password)
}

// runTransfer requires an exit code, and returns standard output followed by standard error.
func runTransfer(t *testing.T, expectedCode int, flags []string, arguments ...string) string {
	t.Helper()
	var stdout, stderr strings.Builder
	code := runCommand(t.Context(), append(arguments, flags...), strings.NewReader(""), &stdout, &stderr)
	require.Equal(t, expectedCode, code, "%s%s", &stdout, &stderr)
	return stdout.String() + stderr.String()
}

func TestBackupAndRestoreCommands(t *testing.T) {
	source := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(0)
	require.NoError(t, source.Set(t.Context(), "key", "value"))
	sourceReader, sourceWriter := serveWithPasswords(t, source)
	path := filepath.Join(t.TempDir(), "backup")

	require.Contains(t, runTransfer(t, exitFailure, sourceReader[:2], "backup", path), "the password is missing or wrong")
	var summary backup.Summary
	require.NoError(t, json.Unmarshal([]byte(runTransfer(t, exitSuccess, sourceReader, "backup", "--json", path)), &summary))
	require.EqualValues(t, 1, summary.RecordCount)
	require.Contains(t, runTransfer(t, exitUsage, sourceReader, "backup", path), "--overwrite")
	require.Contains(t, runTransfer(t, exitUsage, sourceReader, "backup", "--overwrite", filepath.Dir(path)), "not a regular file")
	require.NoError(t, json.Unmarshal([]byte(runTransfer(t, exitSuccess, sourceReader, "backup", "--json", "--overwrite", path)), &summary))
	require.Contains(t, runTransfer(t, exitSuccess, sourceReader, "restore", "--check", path), summary.FormatID())
	require.Contains(t, runTransfer(t, exitNegative, sourceWriter, "restore", path), "--restore "+summary.FormatID())

	target := backuptest.StartCluster(t, testcluster.Options{Nodes: 1}, summary.FormatID()).Node(0)
	targetReader, targetWriter := serveWithPasswords(t, target)
	require.Regexp(t, `(?s)State: +awaiting_restore.*'roamkv restore FILE'`, runTransfer(t, exitSuccess, targetReader, "status", "--check"))
	require.Contains(t, runTransfer(t, exitFailure, targetReader, "restore", path), "read-only password")
	contents, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path+".truncated", contents[:len(contents)-1], 0o600))
	require.Contains(t, runTransfer(t, exitFailure, targetWriter, "restore", path+".truncated"), "truncated or corrupt")

	// That the key is not yet written shows that the failed restores wrote nothing.
	require.Contains(t, runTransfer(t, exitSuccess, targetWriter, "restore", path), "Wrote 1 records. 0 keys were already written")
	stored, err := target.Get(t.Context(), "key")
	require.NoError(t, err)
	require.Equal(t, "value", stored.Value())

	require.Contains(t, runTransfer(t, exitNegative, targetWriter, "restore", path), "has finished its restore")
}

func TestOperatorScansDeletesAndRestoresKeys(t *testing.T) {
	served := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(0)
	reader, writer := serveWithPasswords(t, served)
	expectedKeys := make([]string, 1500) // more than one page
	var writers errgroup.Group
	for index := range expectedKeys {
		expectedKeys[index] = fmt.Sprint("device:", index)
		writers.Go(func() error { return served.Set(t.Context(), expectedKeys[index], "old") })
	}
	require.NoError(t, writers.Wait())
	runTransfer(t, exitSuccess, writer, "set", "other", "old")
	require.ElementsMatch(t, expectedKeys, strings.Fields(runTransfer(t, exitSuccess, reader, "scan", "--prefix", "device:")))
	path := filepath.Join(t.TempDir(), "backup")
	runTransfer(t, exitSuccess, reader, "backup", path)

	runTransfer(t, exitFailure, reader, "del", "other")
	for _, key := range []string{"other", "device:99", "device:1"} {
		runTransfer(t, exitSuccess, writer, "del", key)
	}
	runTransfer(t, exitNegative, writer, "del", "other")
	runTransfer(t, exitSuccess, writer, "set", "device:999", "new")
	runTransfer(t, exitUsage, writer, "restore", path, "--prefix", "")
	require.Regexp(t, `(?s)Wrote 2 records. 10 keys were already written.*1 records were not restored.*\["device:999"\]`,
		runTransfer(t, exitNegative, writer, "restore", path, "--key", "other", "--prefix", "device:99"))
	require.Equal(t, "old\n", runTransfer(t, exitSuccess, reader, "get", "device:99"))
	require.Equal(t, "new\n", runTransfer(t, exitSuccess, reader, "get", "device:999"))
	runTransfer(t, exitNegative, reader, "get", "device:1")

	output := runTransfer(t, exitNegative, writer, "restore", path, "--key", "device:1", "--key", "device:", "--prefix", "device:1", "--prefix", "absent")
	require.Contains(t, output, `no record for --key "device:", --prefix "absent"`)
	require.Equal(t, "old\n", runTransfer(t, exitSuccess, reader, "get", "device:1"))
}

func TestRepairOfHeldRecordHidesNoQueueEntry(t *testing.T) {
	served, ctx := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(0), t.Context()
	reader, writer := serveWithPasswords(t, served)
	handle, _, err := served.AcquireAndApply(ctx, "key", []roamkv.Change{roamkv.Enqueue("saved")})
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "backup")
	runTransfer(t, exitSuccess, reader, "backup", path)
	_, err = served.Enqueue(ctx, "key", "read")
	require.NoError(t, err)

	runTransfer(t, exitSuccess, writer, "del", "key")
	runTransfer(t, exitSuccess, writer, "restore", path, "--key", "key")
	_, err = served.Enqueue(ctx, "key", "new")
	require.NoError(t, err)
	stored, err := handle.Get(ctx)
	require.NoError(t, err)
	require.Equal(t, map[uint64]string{3: "saved", 4: "new"}, testcluster.CollectQueue(stored))
}

func TestImportCommandRefusesPasswordInURL(t *testing.T) {
	address := testcluster.PickAddress(t)
	output := runTransfer(t, exitUsage, []string{"--address", address}, "import", "redis://:secret@"+address)
	require.Contains(t, output, "use a password file")
	require.NotContains(t, output, "secret")
}
