package backup_test

import (
	"context"
	"net/http"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/frontend/backup"
	"github.com/roamkv/roamkv/internal/frontend/backup/backuptest"
	"github.com/roamkv/roamkv/internal/frontend/bulk"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// During a roll, a load balancer may pass any request to a node of an earlier release, which refuses other parameters.
func TestTransfersSendOnlyParametersOfEarlierReleases(t *testing.T) {
	t.Parallel()
	address := serveHTTP(t, testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(0))
	connection := startProxy(t, func() string { return address }, func(writer http.ResponseWriter, request *http.Request, forward http.Handler) {
		for name := range request.URL.Query() {
			assert.Contains(t, []string{"cluster_id", "cursor", "backup_id"}, name)
		}
		forward.ServeHTTP(writer, request)
	})
	_, err := backup.Load(t.Context(), connection, "", func(_ context.Context, send func(*bulk.Batch) error) error { return send(buildBatch("key")) })
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "backup")
	_, err = backup.Create(t.Context(), connection, path, backuptest.IgnoreProgress)
	require.NoError(t, err)
	file, err := backup.Open(t.Context(), path, backuptest.IgnoreProgress)
	require.NoError(t, err)
	defer file.Close()
	report, err := file.RestoreKeys(t.Context(), connection, func(string) bool { return true }, backuptest.IgnoreProgress)
	require.NoError(t, err)
	require.EqualValues(t, 1, report.ExistingCount)
}
