package backup_test

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/frontend/backup"
	"github.com/roamkv/roamkv/internal/frontend/backup/backuptest"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/runtime/node"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// startMirror runs mirror until stop is called, or until it fails.
func startMirror(t *testing.T, mirror backup.Mirror) (done <-chan error, stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	result, exited := make(chan error, 1), make(chan struct{})
	go func() {
		defer close(exited)
		result <- mirror.Run(ctx)
	}()
	t.Cleanup(func() { <-exited })
	return result, func() {
		cancel()
		<-exited
	}
}

func buildMirror(t *testing.T, source, standby *roamkv.Node) backup.Mirror {
	return backup.Mirror{Source: backuptest.Connect(t, source), Standby: []backup.Connection{backuptest.Connect(t, standby)}, Logger: slog.New(slog.NewTextHandler(t.Output(), nil))}
}

// waitUntilMirrored returns once standby claims every earlier write of its source.
func waitUntilMirrored(t *testing.T, standby *roamkv.Node) {
	now := must(node.From(standby).WaitForClusterTime(t.Context()))(t)
	require.Eventually(t, func() bool {
		state := node.From(standby).Map().Settings.Standby
		return state.Position != "" && state.CompleteAt > now.UnixMilli()
	}, 2*testcluster.Timeout, testcluster.PollInterval)
}

// promoteNewStandby returns a promoted standby that has every write of source.
func promoteNewStandby(t *testing.T, source *roamkv.Node) *roamkv.Node {
	standby := backuptest.StartStandby(t, testcluster.Options{Nodes: 1}).Node(0)
	_, stop := startMirror(t, buildMirror(t, source, standby))
	waitUntilMirrored(t, standby)
	stop()
	require.NoError(t, node.From(standby).Promote(t.Context()))
	return standby
}

// K1542.
func TestPromotedStandbyRefusesRequestIDsOfItsSource(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	source := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(0)
	requestID := testcluster.WithRequestID(t, "mirrored")
	_, err := source.Increment(ctx, "device", "count", 1, requestID)
	require.NoError(t, err)
	standby := promoteNewStandby(t, source)

	_, err = standby.Increment(ctx, "device", "count", 1, requestID)
	require.ErrorIs(t, err, roamkv.ErrRequestIDExpired)
	count, err := standby.Increment(ctx, "device", "count", 1, roamkv.WithRequestID(standby.NewRequestID()))
	require.NoError(t, err)
	require.EqualValues(t, 2, count)
}

// K1528.
func TestStandbyOfRestoredClusterStaysBelowCeiling(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	restored := backuptest.StartCluster(t, testcluster.Options{Nodes: 1}, clustermap.FormatBackupID(clustermap.BackupOrigin{TokenFloor: 1}, 1))
	require.NoError(t, restored.Internal(0).EndRestore(ctx, nil))
	source := restored.Node(0)
	standby := promoteNewStandby(t, source)

	promotedTerm, sourceMap := node.From(standby).Map().Settings.Standby.PromotedTerm, restored.Internal(0).Map()
	require.Greater(t, promotedTerm, sourceMap.FindHighestHomeTerm())
	// The mirror's estimate of the source's time is ahead by up to one request's duration.
	require.Less(t, promotedTerm, sourceMap.Settings.TermCeiling.GetTerm(time.Now().Add(testcluster.Timeout)))
}

// K1527.
func TestStepBackOfStandbyKeepsItsLag(t *testing.T) {
	t.Parallel()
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
