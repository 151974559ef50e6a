package backup_test

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/frontend/admin"
	"github.com/roamkv/roamkv/internal/frontend/backup"
	"github.com/roamkv/roamkv/internal/frontend/backup/backuptest"
	"github.com/roamkv/roamkv/internal/frontend/bulk"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// delayFirstRequest returns a connection that keeps the first request that satisfies isDelayed, and answers it with an error
// that has code. deliver sends that request to served, and returns after the reply.
func delayFirstRequest(t *testing.T, served *roamkv.Node, code admin.Code, isDelayed func(*http.Request) bool) (_ backup.Connection, deliver func()) {
	address, delayed := serveHTTP(t, served), make(chan func(), 1)
	connection := startProxy(t, func() string { return address }, func(writer http.ResponseWriter, request *http.Request, forward http.Handler) {
		if !isDelayed(request) || len(delayed) > 0 {
			forward.ServeHTTP(writer, request)
			return
		}
		late := httptest.NewRequestWithContext(t.Context(), request.Method, "http://"+address+request.URL.String(), bytes.NewReader(must(io.ReadAll(request.Body))(t)))
		late.Header = request.Header
		delayed <- func() { forward.ServeHTTP(httptest.NewRecorder(), late) }
		http.Error(writer, `{"code": "`+string(code)+`", "error": "delayed"}`, http.StatusGatewayTimeout)
	})
	return connection, func() { (<-delayed)() }
}

func hasEntries(request *http.Request) bool { return request.ContentLength > 1 }

// K1522.
func TestLateBatchOfSelectedKeysRecreatesNoDeletedKey(t *testing.T) {
	t.Parallel()
	served, ctx := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(0), t.Context()
	values := loadRecords(t, served, 2, 1)
	file := createBackup(t, served, backuptest.IgnoreProgress)
	must(served.Delete(ctx, "device:0"))(t)
	connection, deliver := delayFirstRequest(t, served, admin.CodeOutcomeUnknown, hasEntries)
	report := must(file.RestoreKeys(ctx, connection, backup.Selection{}, backuptest.IgnoreProgress))(t)
	require.Equal(t, []int64{1, 1}, []int64{report.WrittenCount, report.ExistingCount})
	for key := range values {
		require.True(t, must(served.Delete(ctx, key))(t))
	}

	deliver()
	requireValues(t, served, nil)
}

func TestRepeatedBatchStillReportsDifferentKey(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 1})
	require.NoError(t, cluster.Node(0).Set(t.Context(), "key", "other"))
	overwrite := bulk.Overwrite{Epoch: 1, CreatedAt: must(cluster.Internal(0).WaitForClusterTime(t.Context()))(t).UnixMilli()}
	for range 2 {
		require.Equal(t, bulk.Outcome{ExistingCount: 1, Different: []int{0}}, bulk.WriteBatchOnce(cluster.Internal(0), buildBatch("key"), overwrite))
	}
}

// K1521.
func TestLateBatchOfInterruptedRepairDoesNotFollowNextOne(t *testing.T) {
	t.Parallel()
	served, ctx := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(0), t.Context()
	earlier := createBackup(t, served, backuptest.IgnoreProgress)
	require.NoError(t, served.Set(ctx, "later", "value"))
	later := createBackup(t, served, backuptest.IgnoreProgress)
	must(served.Delete(ctx, "later"))(t)
	connection, deliver := delayFirstRequest(t, served, admin.CodeInternal, hasEntries)
	_, err := later.Repair(ctx, connection, backup.RepairOptions{}, backuptest.IgnoreProgress)
	require.ErrorContains(t, err, "delayed")
	must(earlier.Repair(ctx, connection, backup.RepairOptions{DeletesExtra: true}, backuptest.IgnoreProgress))(t)

	deliver()
	requireValues(t, served, nil)
}

// K1521: the late request arrives after the second run's scan, and before its end.
func TestLateRequestOfInterruptedRestoreDoesNotReachNextOne(t *testing.T) {
	t.Parallel()
	source, ctx, path := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(0), t.Context(), t.TempDir()
	_, stop := startFollowing(t, backuptest.Connect(t, source), path, time.Hour)
	defer stop()
	earlier := waitUntilSaved(t, source, path)
	require.NoError(t, source.Set(ctx, "later", "value"))
	later := waitUntilSaved(t, source, path)
	isEnd := func(request *http.Request) bool { return request.URL.Path == "/v1/bulk/end-restore" }
	for _, isDelayed := range []func(*http.Request) bool{hasEntries, isEnd} {
		target := backuptest.StartCluster(t, testcluster.Options{Nodes: 1}, later.Summary.FormatID())
		interrupted, deliver := delayFirstRequest(t, target.Node(0), admin.CodeInternal, isDelayed)
		_, err := later.Restore(ctx, interrupted, backuptest.IgnoreProgress)
		require.ErrorContains(t, err, "delayed")

		address := serveHTTP(t, target.Node(0))
		connection := startProxy(t, func() string { return address }, func(writer http.ResponseWriter, request *http.Request, forward http.Handler) {
			if isEnd(request) {
				if deliver(); target.Internal(0).Map().Settings.AwaitedBackup == "" {
					t.Error("the first run has ended the second")
				}
			}
			forward.ServeHTTP(writer, request)
		})
		must(earlier.Restore(ctx, connection, backuptest.IgnoreProgress))(t)
		requireValues(t, target.Node(0), nil)
	}
}

func TestImportContinuesAfterStartOfRepair(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 1})
	report := must(backup.Load(t.Context(), backuptest.Connect(t, cluster.Node(0)), "", func(ctx context.Context, send func(*bulk.Batch) error) error {
		if _, err := cluster.Internal(0).BeginRestore(ctx); err != nil {
			return err
		}
		return send(&bulk.Batch{Entries: []bulk.Entry{{Key: "key", Record: record.Record("").WithValue("value")}}})
	}))(t)
	require.EqualValues(t, 1, report.WrittenCount)
}
