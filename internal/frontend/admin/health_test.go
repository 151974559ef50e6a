package admin_test

import (
	"net/http"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/frontend/admin"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

func TestFullDiskPassesLivenessProbe(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{})
	server := startServer(t, cluster, admin.Config{})
	cluster.Internal(0).SetSyncHook(func() error { return syscall.ENOSPC })
	require.NoError(t, cluster.Node(0).Set(t.Context(), "key", "value"))
	require.Eventually(t, func() bool { return cluster.Internal(0).Status().DiskError != nil }, testcluster.Timeout, testcluster.PollInterval)

	requireStatusCode(t, http.StatusOK, server, "GET /healthz")
}

func TestClusterIsDegradedOnlyByLargeClockOffset(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{})
	client := newClient(t, admin.ClientConfig{Address: startServer(t, cluster, admin.Config{}).Address()})
	waitForOffset := func(offset time.Duration, expected admin.State) {
		cluster.Internal(2).SetWallClockOffset(offset)
		waitForStatus(t, client, func(status admin.Status) bool {
			return status.State == expected && len(status.Nodes) == 3 &&
				time.Duration(status.Nodes[2].ClockOffsetSeconds*float64(time.Second)).Round(time.Second) == offset
		})
	}
	for _, offset := range []time.Duration{time.Minute, -time.Hour} {
		waitForOffset(5*time.Second, admin.StateHealthy)
		waitForOffset(offset, admin.StateDegraded)
	}
}
