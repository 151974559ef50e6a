package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

func TestStepTimeCommand(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{})
	cluster.RestartWithClusterTimeAhead(90 * time.Minute)
	reader, writer := serveWithPasswords(t, cluster.Node(0))
	status := runTransfer(t, exitSuccess, reader, "status")
	require.Regexp(t, `(?m)^node-2 .* -1h\S+$`, status)
	require.Regexp(t, `Warning: most wall clocks are 1h\S+ behind cluster time`, status)

	runTransfer(t, exitFailure, reader, "step-time", "--apply")
	require.Contains(t, runTransfer(t, exitSuccess, writer, "step-time"), "would step by -1h")
	require.Contains(t, runTransfer(t, exitSuccess, writer, "step-time", "--apply"), "Stepped cluster time by -1h")
	require.Contains(t, runTransfer(t, exitSuccess, writer, "step-time", "--apply"), "agrees with the wall clocks")

	cluster.Internal(1).SetWallClockOffset(time.Hour)
	cluster.Internal(2).SetWallClockOffset(2 * time.Hour)
	require.Eventually(t, func() bool { return cluster.Internal(0).GetTimeStatus().WrongClockCount == 2 }, testcluster.Timeout, testcluster.PollInterval)
	require.Contains(t, runTransfer(t, exitNegative, writer, "step-time", "--apply"), "correct the clocks first")
}

func TestStepTimeEndsWaitForTimeDaemons(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{})
	cluster.RestartAllWithClockOffsets(0, 0, 0)
	cluster.StopAll()
	for index := range cluster.Len() {
		cluster.StartNodes(index)
		cluster.Internal(index).SetWallClockSynchronized(false)
	}
	require.Eventually(t, func() bool { return cluster.Internal(0).GetTimeStatus().Wait.StartTime != 0 }, testcluster.Timeout, testcluster.PollInterval)
	reader, writer := serveWithPasswords(t, cluster.Node(0))

	const reason = "cluster time waits until a time daemon has synchronized the wall clocks of most coordinators"
	require.EventuallyWithT(t, func(t *assert.CollectT) { // The node may not have joined yet.
		require.Contains(t, cluster.Internal(0).Monitor().DescribeUnreadiness(), reason)
	}, testcluster.Timeout, testcluster.PollInterval)
	require.Contains(t, runTransfer(t, exitSuccess, reader, "status"), reason)
	require.Contains(t, runTransfer(t, exitSuccess, writer, "step-time"), "would start at")
	require.Contains(t, runTransfer(t, exitSuccess, writer, "step-time", "--apply"), "Started cluster time at")
	cluster.WaitUntilSettled()
	now, err := cluster.Node(1).ClusterTime(t.Context())
	require.NoError(t, err)
	require.WithinDuration(t, time.Now(), now, testcluster.Timeout)
}
