package main

import (
	"encoding/json"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/frontend/admin"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

func TestLossOfDataNeedsFlagAndAcknowledgement(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{})
	reader, writer := serveWithPasswords(t, cluster.Node(2))
	for _, flag := range []string{"--accept-data-loss", "--dry-run"} {
		require.Contains(t, runTransfer(t, exitUsage, writer, "remove", "node-0", flag), "need --disk-lost")
	}
	require.Contains(t, runTransfer(t, exitSuccess, reader, "remove", "node-0", "--disk-lost", "--dry-run"), "loses no acknowledged write")
	require.Contains(t, runTransfer(t, exitSuccess, writer, "acknowledge-loss"), "reports no loss")

	cluster.StopAll()
	for index := range 2 {
		require.NoError(t, os.RemoveAll(cluster.Config(index).DataDir))
	}
	cluster.StartNodes(0, 1, 2)
	reader, writer = serveWithPasswords(t, cluster.Node(2))
	require.Eventually(t, func() bool { return len(cluster.Internal(2).Status().EmptyCoordinators) == 2 }, testcluster.Timeout, testcluster.PollInterval)
	require.Contains(t, strings.Join(cluster.Node(2).Status().Warnings, "\n"), "needs --accept-data-loss")
	for _, name := range []string{"node-0", "node-1"} {
		var risk admin.RemovalRisk
		require.NoError(t, json.Unmarshal([]byte(runTransfer(t, exitSuccess, reader, "remove", name, "--disk-lost", "--dry-run", "--json")), &risk))
		require.True(t, risk.DataLoss.HasCoordinatorLog)
		require.Contains(t, runTransfer(t, exitNegative, writer, "remove", name, "--disk-lost"), "repeat the command with --accept-data-loss")
		require.Contains(t, runTransfer(t, exitSuccess, writer, "remove", name, "--disk-lost", "--accept-data-loss"), "can lose the coordinators' latest changes")
	}

	cluster.WaitUntilSettled()
	status := runTransfer(t, exitSuccess, reader, "status")
	require.Contains(t, status, "roamkv acknowledge-loss")
	require.NotContains(t, status, string(admin.StateHealthy))
	runTransfer(t, exitFailure, reader, "acknowledge-loss")
	require.Contains(t, runTransfer(t, exitSuccess, writer, "acknowledge-loss"), "Acknowledged")
	require.NotContains(t, runTransfer(t, exitSuccess, reader, "status"), "roamkv acknowledge-loss")
}
