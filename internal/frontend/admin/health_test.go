package admin_test

import (
	"math"
	"net/http"
	"strings"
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

func TestClusterIsDegradedOnlyIfMostCoordinatorClocksAreWrong(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{})
	client := newClient(t, admin.ClientConfig{Address: startServer(t, cluster, admin.Config{}).Address()})
	waitForOffset := func(index int, offset time.Duration, expected admin.State) {
		// The slew changes the offsets while most clocks are wrong.
		const toleranceSeconds = 5
		cluster.Internal(index).SetWallClockOffset(offset)
		waitForStatus(t, client, func(status admin.Status) bool {
			return status.State == expected && len(status.Nodes) == 3 &&
				math.Abs(status.Nodes[index].ClockOffsetSeconds-offset.Seconds()) < toleranceSeconds &&
				strings.Contains(strings.Join(status.Health.Warnings, "\n"), "wall clock")
		})
	}
	waitForOffset(2, -time.Minute, admin.StateHealthy)
	waitForOffset(2, time.Hour, admin.StateHealthy)
	waitForOffset(1, time.Hour, admin.StateDegraded)
}
