package backup_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/frontend/admin"
	"github.com/roamkv/roamkv/internal/frontend/backup/backuptest"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

func TestReadinessProbeFailsUntilRestoreEnds(t *testing.T) {
	t.Parallel()
	file := createBackup(t, testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(0), backuptest.IgnoreProgress)
	target := backuptest.StartCluster(t, testcluster.Options{}, file.Summary.FormatID()).Node(0)
	server := must(admin.Listen(admin.Config{Address: "127.0.0.1:0"}, target))(t)
	defer server.Close()
	probeReadiness := func() int {
		response, err := http.Get("http://" + server.Address() + "/readyz")
		require.NoError(t, err)
		defer response.Body.Close()
		return response.StatusCode
	}
	require.Equal(t, http.StatusServiceUnavailable, probeReadiness())
	restoreBackup(t, file, target)
	require.Eventually(t, func() bool { return probeReadiness() == http.StatusOK }, testcluster.Timeout, testcluster.PollInterval)
}

func TestNodeStaysReadyForRestoreThroughLateRenewal(t *testing.T) {
	t.Parallel()
	file := createBackup(t, testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(0), backuptest.IgnoreProgress)
	cluster := backuptest.StartCluster(t, testcluster.Options{}, file.Summary.FormatID())
	cluster.Isolate(0)
	isolated := cluster.Internal(0)
	require.Eventually(t, func() bool { return !isolated.HasLease() }, testcluster.Timeout, testcluster.PollInterval)
	require.True(t, isolated.Monitor().IsReadyForRestore() || !isolated.Monitor().HasJustLostLease(isolated.Monitor().GetClusterView()))
}
