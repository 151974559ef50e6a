package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/frontend/backup/backuptest"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/runtime/node"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// mirrorOnce runs a mirror until standby has every write of source.
func mirrorOnce(t *testing.T, source, standby servedNode) {
	stop, _ := startMirror(t, source.buildMirrorArguments("reader"), standby.buildFlags("all"))
	standby.waitUntilCurrent()
	stop()
}

// K1542.
func TestPromotedStandbyRefusesRequestIDsOfItsSource(t *testing.T) {
	ctx := t.Context()
	source := serveWithUsers(t, testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(0))
	standby := serveWithUsers(t, backuptest.StartStandby(t, testcluster.Options{Nodes: 1}).Node(0))
	requestID := testcluster.WithRequestID(t, "mirrored")
	_, err := source.Increment(ctx, "device", "count", 1, requestID)
	require.NoError(t, err)
	mirrorOnce(t, source, standby)
	runTransfer(t, exitSuccess, standby.buildFlags("all"), "promote")

	_, err = standby.Increment(ctx, "device", "count", 1, requestID)
	require.ErrorIs(t, err, roamkv.ErrRequestIDExpired)
	count, err := standby.Increment(ctx, "device", "count", 1, roamkv.WithRequestID(standby.NewRequestID()))
	require.NoError(t, err)
	require.EqualValues(t, 2, count)
}

// K1528.
func TestStandbyOfRestoredClusterStaysBelowCeiling(t *testing.T) {
	ctx := t.Context()
	restored := backuptest.StartCluster(t, testcluster.Options{Nodes: 1}, clustermap.FormatBackupID(clustermap.BackupOrigin{TokenFloor: 1}, 1))
	require.NoError(t, restored.Internal(0).EndRestore(ctx))
	source := serveWithUsers(t, restored.Node(0))
	standby := serveWithUsers(t, backuptest.StartStandby(t, testcluster.Options{Nodes: 1}).Node(0))
	mirrorOnce(t, source, standby)
	runTransfer(t, exitSuccess, standby.buildFlags("all"), "promote")

	promotedTerm, sourceMap := node.From(standby.Node).Map().Settings.Standby.PromotedTerm, restored.Internal(0).Map()
	require.Greater(t, promotedTerm, sourceMap.FindHighestHomeTerm())
	// The mirror's estimate of the source's time is ahead by up to one request's duration.
	require.Less(t, promotedTerm, sourceMap.Settings.TermCeiling.GetTerm(time.Now().Add(testcluster.Timeout)))
}

// K1527.
func TestStepBackOfStandbyKeepsItsLag(t *testing.T) {
	const lag = 10 * time.Minute
	ctx, cluster := t.Context(), backuptest.StartStandby(t, testcluster.Options{})
	cluster.RestartAllWithClockOffsets(time.Hour, time.Hour, time.Hour)
	standby := cluster.Internal(0)
	now, err := standby.WaitForClusterTime(ctx)
	require.NoError(t, err)
	report := clustermap.MirrorReport{MirrorState: clustermap.MirrorState{SourceID: "source", CopyEpoch: 1, CopyID: 1}}
	require.NoError(t, standby.ReportMirror(ctx, report))
	report.Position, report.CompleteAt = "first", now.Add(-lag).UnixMilli()
	require.NoError(t, standby.ReportMirror(ctx, report))
	for index := range cluster.Len() {
		cluster.Internal(index).SetWallClockOffset(0)
	}
	require.Eventually(t, func() bool { return standby.GetTimeStatus().IsAhead }, testcluster.Timeout, testcluster.PollInterval)
	step, err := standby.PlanTimeStep()
	require.NoError(t, err)
	require.NoError(t, standby.StepClusterTime(ctx, step))

	// This report was prepared before the step.
	report.Position = "second"
	require.NoError(t, standby.ReportMirror(ctx, report))
	require.WithinDuration(t, time.Now().Add(-lag), time.UnixMilli(standby.Map().Settings.Standby.CompleteAt), lag/2)
}
