package backup_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/frontend/admin"
	"github.com/roamkv/roamkv/internal/frontend/backup"
	"github.com/roamkv/roamkv/internal/frontend/backup/backuptest"
	"github.com/roamkv/roamkv/internal/frontend/bulk"
	"github.com/roamkv/roamkv/internal/runtime/node"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// startFollowing runs backup.Follow until stop is called, or until it fails.
func startFollowing(t *testing.T, source backup.Connection, path string, retention time.Duration) (done <-chan error, stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	result, exited := make(chan error, 1), make(chan struct{})
	go func() {
		defer close(exited)
		_, err := backup.Follow(ctx, source, path, backup.FollowOptions{Retention: retention, Logger: slog.New(slog.NewTextHandler(t.Output(), nil))})
		result <- err
	}()
	t.Cleanup(func() { <-exited })
	return result, func() {
		cancel()
		require.NoError(t, <-result)
	}
}

// waitUntilSaved returns the directory once it has every write that source has acknowledged.
func waitUntilSaved(t *testing.T, source *roamkv.Node, path string) (file *backup.File) {
	now := must(node.From(source).WaitForClusterTime(t.Context()))(t)
	require.Eventually(t, func() bool {
		var err error
		if file, err = backup.OpenDirectory(t.Context(), path, backup.OpenOptions{ChecksAllFiles: true}, backuptest.IgnoreProgress); err != nil {
			return false
		}
		return file.Summary.History.CompleteAt.After(now) || file.Close() != nil
	}, 2*testcluster.Timeout, 20*time.Millisecond)
	t.Cleanup(func() { require.NoError(t, file.Close()) })
	return file
}

func requireRestoredValues(t *testing.T, file *backup.File, expected map[string]string) {
	target := backuptest.StartCluster(t, testcluster.Options{Nodes: 1}, file.Summary.FormatID()).Node(0)
	restoreBackup(t, file, target)
	requireValues(t, target, expected)
}

func TestFollowerTakesNewFullBackupAfterGap(t *testing.T) {
	t.Parallel()
	source, ctx, path := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(0), t.Context(), filepath.Join(t.TempDir(), "backup")
	address, hasGap := serveHTTP(t, source), new(atomic.Bool)
	connection := startProxy(t, func() string { return address }, func(writer http.ResponseWriter, request *http.Request, forward http.Handler) {
		if request.URL.Query().Get("cursor") == "" || request.URL.Path != "/v1/bulk/changes" || !hasGap.Load() {
			forward.ServeHTTP(writer, request)
			return
		}
		http.Error(writer, `{"code": "`+string(admin.CodeGap)+`", "error": "the cursor is too old"}`, http.StatusGone)
		hasGap.Store(false)
	})
	require.NoError(t, source.Set(ctx, "deleted", "before"))
	_, stop := startFollowing(t, connection, path, time.Hour)
	waitUntilSaved(t, source, path)
	before := waitUntilSaved(t, source, path).Summary.History.CompleteAt // after the end of the full backup
	stop()

	must(source.Delete(ctx, "deleted"))(t)
	require.NoError(t, source.Set(ctx, "created", "in the gap"))
	hasGap.Store(true)
	_, stop = startFollowing(t, connection, path, time.Hour)
	defer stop()
	latest := waitUntilSaved(t, source, path)
	require.Len(t, must(filepath.Glob(filepath.Join(path, "full-*")))(t), 2)
	requireRestoredValues(t, latest, map[string]string{"created": "in the gap"})

	earlier := must(backup.OpenDirectory(ctx, path, backup.OpenOptions{Until: before}, backuptest.IgnoreProgress))(t)
	defer earlier.Close()
	requireRestoredValues(t, earlier, map[string]string{"deleted": "before"})
}

func TestFollowerPrunesItsDirectory(t *testing.T) {
	t.Parallel()
	source, path := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(0), t.TempDir()
	_, stop := startFollowing(t, backuptest.Connect(t, source), path, time.Millisecond)
	defer stop()
	waitUntilSaved(t, source, path)
	require.NoError(t, source.Set(t.Context(), "key", "value"))

	require.Eventually(t, func() bool {
		names := must(filepath.Glob(filepath.Join(path, "*-*")))(t)
		return !slices.Contains(names, filepath.Join(path, "full-00000001")) && !slices.Contains(names, filepath.Join(path, "changes-00000002"))
	}, 2*testcluster.Timeout, 20*time.Millisecond)
	requireRestoredValues(t, waitUntilSaved(t, source, path), map[string]string{"key": "value"})
}

// A restore starts idle timeouts anew, so only the saved deletion keeps such a record from returning.
func TestFollowerSavesExpiryOfIdleRecord(t *testing.T) {
	t.Parallel()
	source, ctx, path := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(0), t.Context(), t.TempDir()
	require.NoError(t, source.Set(ctx, "idle", "value"))
	_, stop := startFollowing(t, backuptest.Connect(t, source), path, time.Hour)
	defer stop()
	require.EqualValues(t, 1, waitUntilSaved(t, source, path).Summary.RecordCount)
	must(source.ExpireWhenIdle(ctx, "idle", 500*time.Millisecond))(t)
	for deadline := time.Now().Add(2 * testcluster.Timeout); waitUntilSaved(t, source, path).Summary.RecordCount > 0; {
		require.True(t, time.Now().Before(deadline), "the backup still has the record")
	}
}

func TestFollowerRefusesAnotherClusterAndSecondWriter(t *testing.T) {
	t.Parallel()
	source, other, path := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(0), testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(0), t.TempDir()
	require.NoError(t, source.Set(t.Context(), "key", "value"))
	var address atomic.Value
	address.Store(serveHTTP(t, source))
	connection := startProxy(t, func() string { return address.Load().(string) }, func(writer http.ResponseWriter, request *http.Request, forward http.Handler) {
		forward.ServeHTTP(writer, request)
	})
	done, _ := startFollowing(t, connection, path, time.Millisecond)
	waitUntilSaved(t, source, path)
	secondDone, _ := startFollowing(t, connection, path, time.Hour)
	require.ErrorContains(t, <-secondDone, "is writing to it")

	address.Store(serveHTTP(t, other))
	require.ErrorContains(t, <-done, "created again")
	done, _ = startFollowing(t, connection, path, time.Millisecond)
	require.ErrorContains(t, <-done, "created again")
	file := must(backup.OpenDirectory(t.Context(), path, backup.OpenOptions{}, backuptest.IgnoreProgress))(t)
	defer file.Close()
	requireRestoredValues(t, file, map[string]string{"key": "value"})
}

func TestRepeatedRestoreOfAnotherTimeLeavesNothingOfTheFirst(t *testing.T) {
	t.Parallel()
	source, ctx, path := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(0), t.Context(), t.TempDir()
	require.NoError(t, errors.Join(source.Set(ctx, "changed", "first"), source.Set(ctx, "deleted", "first"), source.Set(ctx, "same", "first")))
	_, stop := startFollowing(t, backuptest.Connect(t, source), path, time.Hour)
	defer stop()
	first := waitUntilSaved(t, source, path)
	require.NoError(t, errors.Join(source.Set(ctx, "changed", "second"), source.Set(ctx, "created", "second")))
	must(source.Delete(ctx, "deleted"))(t)
	must(source.Lock(ctx, "locked", "lock", "holder", time.Hour))(t)
	second := waitUntilSaved(t, source, path)

	target := backuptest.StartCluster(t, testcluster.Options{Nodes: 1}, first.Summary.FormatID()).Node(0)
	address := serveHTTP(t, target)
	interrupted := startProxy(t, func() string { return address }, func(writer http.ResponseWriter, request *http.Request, forward http.Handler) {
		if request.URL.Path == "/v1/bulk/end-restore" {
			http.Error(writer, "interrupted", http.StatusInternalServerError)
		} else {
			forward.ServeHTTP(writer, request)
		}
	})
	report, err := second.Restore(ctx, interrupted, backuptest.IgnoreProgress)
	require.Error(t, err)
	require.EqualValues(t, 4, report.WrittenCount)

	require.EqualValues(t, 1, restoreBackup(t, first, target).ExistingCount)
	requireValues(t, target, map[string]string{"changed": "first", "deleted": "first", "same": "first"})
	must(target.Lock(ctx, "locked", "lock", "another holder", time.Hour))(t)
}

func TestRepairRunsOnceAlthoughItsFirstAttemptArrivesLate(t *testing.T) {
	t.Parallel()
	served, ctx := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(0), t.Context()
	require.NoError(t, served.Set(ctx, "key", "saved"))
	file := createBackup(t, served, backuptest.IgnoreProgress)
	require.NoError(t, served.Set(ctx, "key", "corrupt"))
	address, delayed := serveHTTP(t, served), make(chan func() int, 1)
	connection := startProxy(t, func() string { return address }, func(writer http.ResponseWriter, request *http.Request, forward http.Handler) {
		if request.Method != http.MethodPost || request.ContentLength <= 1 || len(delayed) > 0 {
			forward.ServeHTTP(writer, request)
			return
		}
		late := httptest.NewRequestWithContext(ctx, request.Method, "http://"+address+request.URL.String(), bytes.NewReader(must(io.ReadAll(request.Body))(t)))
		delayed <- func() int {
			reply := httptest.NewRecorder()
			forward.ServeHTTP(reply, late)
			return reply.Code
		}
		http.Error(writer, `{"code": "outcome_unknown", "error": "timeout"}`, http.StatusGatewayTimeout)
	})
	require.EqualValues(t, 1, must(file.Repair(ctx, connection, backup.RepairOptions{}, backuptest.IgnoreProgress))(t).WrittenCount)
	require.NoError(t, served.Set(ctx, "key", "later"))

	require.Equal(t, http.StatusOK, (<-delayed)())
	requireValues(t, served, map[string]string{"key": "later"})
}

// A standby answers any other read of changes retryably, so a follower would wait for it for ever.
func TestSourceThatIsCreatedAgainAsStandbyRefusesFollower(t *testing.T) {
	t.Parallel()
	client := backuptest.Connect(t, backuptest.StartStandby(t, testcluster.Options{Nodes: 1}).Node(0)).Client
	_, err := client.WithSource(admin.Terms{CreationID: "earlier"}).ReadChanges(t.Context(), bulk.ChangeRequest{})
	require.Equal(t, admin.CodeRefused, getCode(t, err))
}
