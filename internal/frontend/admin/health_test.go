package admin_test

import (
	"context"
	"crypto/rand"
	"math"
	"net"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/frontend/admin"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
	"github.com/roamkv/roamkv/server"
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

func TestClusterIsNotHealthyWhileNodeRefusesConnections(t *testing.T) {
	c, address := startServedCluster(t, testcluster.Options{}), testcluster.PickAddress(t)
	c.serveNode(1, server.Config{NoPassword: true, ClientAddress: address, MaxConnections: 1})
	connection, err := net.Dial("tcp", address)
	require.NoError(t, err)
	require.NotEqual(t, admin.StateHealthy, c.waitForWarning("node-1: .*refuses new Redis clients.*--max-connections").Status.State)

	require.NoError(t, connection.Close())
	c.waitForState(0, admin.StateHealthy)
}

func TestFullDisksAreCountedWithoutLeader(t *testing.T) {
	c := startServedCluster(t, testcluster.Options{Nodes: 7})
	coordinators, others := c.splitByRole()
	c.Stop(coordinators[:3]...)
	c.waitForState(others[0], admin.StateUnavailable, coordinators[:3]...)
	for _, index := range append(others, coordinators[3:]...) {
		c.Internal(index).SetSyncHook(func() error { return syscall.ENOSPC })
	}
	repeatCall(t, testcluster.PollInterval, func() {
		ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		defer cancel()
		_ = c.Node(others[0]).Set(ctx, rand.Text(), "a disk fails at its next write")
	})
	c.waitForOverview(others[0], func(t *assert.CollectT, overview admin.Overview) {
		require.Greater(t, overview.Status.Health.UnavailablePartitions, overview.Status.Partitions/2)
		require.False(t, overview.Status.Self.IsReady)
	})
}
