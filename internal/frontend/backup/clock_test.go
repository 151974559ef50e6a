package backup_test

import (
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/frontend/admin"
	"github.com/roamkv/roamkv/internal/frontend/backup"
	"github.com/roamkv/roamkv/internal/frontend/backup/backuptest"
	"github.com/roamkv/roamkv/internal/frontend/bulk"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

func TestBackupAndRestoreUseClusterTime(t *testing.T) {
	t.Parallel()
	source := testcluster.Start(t, testcluster.Options{})
	require.NoError(t, source.Node(1).Set(t.Context(), "session", "value"))
	must(source.Node(1).Expire(t.Context(), "session", 30*time.Minute))(t)
	source.RestartAllWithClockOffsets(5*time.Hour, 0, 0)
	file := createBackup(t, source.Node(0), backuptest.IgnoreProgress)
	require.EqualValues(t, 1, file.Summary.RecordCount)

	target := backuptest.StartCluster(t, testcluster.Options{}, file.Summary.FormatID())
	target.RestartWithClusterTimeAhead(time.Hour)
	_, err := backuptest.Connect(t, target.Node(0)).Client.WriteBatch(t.Context(), admin.Destination{BackupID: file.Summary.FormatID()}, new(bulk.Batch))
	require.ErrorContains(t, err, "restored records would expire early")

	require.NoError(t, target.Internal(0).StepClusterTime(t.Context(), must(target.Internal(0).PlanTimeStep())(t)))
	target.Internal(0).SetWallClockOffset(time.Hour)
	target.WaitUntilSettled()
	require.EqualValues(t, 1, restoreBackup(t, file, target.Node(0)).WrittenCount)
	requireValues(t, target.Node(0), map[string]string{"session": "value"})
}

// K1523.
func TestBackupEndsAfterItsStatesAlthoughRepliesAreDelayed(t *testing.T) {
	t.Parallel()
	source := testcluster.Start(t, testcluster.Options{Nodes: 1})
	address := serveHTTP(t, source.Node(0))
	var scannedAt atomic.Int64
	connection := startProxy(t, func() string { return address }, func(writer http.ResponseWriter, request *http.Request, forward http.Handler) {
		if request.URL.Path == "/v1/bulk/records" {
			now, _ := source.Internal(0).GetClusterTime()
			scannedAt.Store(now.UnixMilli())
		}
		forwardAndThen(writer, request, forward, func() {
			if request.URL.Path == "/v1/bulk/terms" {
				time.Sleep(500 * time.Millisecond)
			}
		})
	})
	summary := must(backup.Stream(t.Context(), connection, io.Discard, backuptest.IgnoreProgress))(t)
	require.GreaterOrEqual(t, summary.FinishedAt.UnixMilli(), scannedAt.Load())
}
