package backup_test

import (
	"context"
	"log/slog"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/frontend/backup"
	"github.com/roamkv/roamkv/internal/frontend/backup/backuptest"
	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/runtime/node"
	"github.com/roamkv/roamkv/internal/testing/knownissue"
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

// K1604.
func TestMirrorOfStoppedSourceExitsAtPromotion(t *testing.T) {
	t.Parallel()
	source, standby := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(0), backuptest.StartStandby(t, testcluster.Options{Nodes: 1})
	mirror, address := buildMirror(t, source, standby.Node(0)), serveHTTP(t, source)
	var isStopped atomic.Bool
	var refusalCount atomic.Int32
	mirror.Source = startProxy(t, func() string { return address }, func(writer http.ResponseWriter, request *http.Request, forward http.Handler) {
		if !isStopped.Load() {
			forward.ServeHTTP(writer, request)
			return
		}
		refusalCount.Add(1)
		panic(http.ErrAbortHandler)
	})
	done, _ := startMirror(t, mirror)
	waitUntilMirrored(t, standby.Node(0))
	isStopped.Store(true)
	// By then, the last position has been saved.
	require.Eventually(t, func() bool { return refusalCount.Load() > 50 }, testcluster.Timeout, testcluster.PollInterval)
	require.NoError(t, standby.Internal(0).Promote(t.Context()))

	require.Eventually(t, func() bool { return len(done) > 0 }, testcluster.Timeout, testcluster.PollInterval)
	require.ErrorContains(t, <-done, "promoted")
}

// K1603: the first mirror's copy lasts until the second has read the standby's state more often than an interrupted copy needs.
func TestSecondMirrorWaitsForCopyInProgress(t *testing.T) {
	t.Parallel()
	const readCount = 16
	source, standby := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(0), backuptest.StartStandby(t, testcluster.Options{Nodes: 1})
	sourceAddress, standbyAddress := serveHTTP(t, source), serveHTTP(t, standby.Node(0))
	first, second := buildMirror(t, source, standby.Node(0)), buildMirror(t, source, standby.Node(0))
	resumed := make(chan struct{})
	first.Source = startProxy(t, func() string { return sourceAddress }, func(writer http.ResponseWriter, request *http.Request, forward http.Handler) {
		if request.URL.Path == "/v1/bulk/records" {
			select {
			case <-resumed:
			case <-request.Context().Done():
			}
		}
		forward.ServeHTTP(writer, request)
	})
	getState := func() clustermap.MirrorState { return standby.Internal(0).Map().Settings.Standby.MirrorState }
	var stateReadCount atomic.Int32
	second.Standby[0] = startProxy(t, func() string { return standbyAddress }, func(writer http.ResponseWriter, request *http.Request, forward http.Handler) {
		if request.Method == http.MethodGet && request.URL.Path == "/v1/standby/mirror" && stateReadCount.Add(1) == readCount {
			close(resumed)
		}
		forward.ServeHTTP(writer, request)
	})
	firstDone, stopFirst := startMirror(t, first)
	defer stopFirst()
	require.Eventually(t, func() bool { return getState().CopyEpoch == 1 }, testcluster.Timeout, testcluster.PollInterval)
	secondDone, stopSecond := startMirror(t, second)
	defer stopSecond()

	waitUntilMirrored(t, standby.Node(0))
	require.EqualValues(t, 1, getState().CopyEpoch)
	require.Zero(t, len(firstDone)+len(secondDone))
}

// The id leads by nearly the 10 s that the source allows. If the promotion takes longer than that, the check passes.
func TestPromotedStandbyRefusesRequestIDOfFastClock(t *testing.T) {
	t.Parallel()
	ctx, source := t.Context(), testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(0)
	now := must(node.From(source).WaitForClusterTime(ctx))(t)
	requestID := roamkv.WithRequestID(must(roamkv.ParseRequestID(clientapi.FormatTimedRequestID(now.Add(9900*time.Millisecond), "fast")))(t))
	must(source.Increment(ctx, "device", "count", 1, requestID))(t)

	_, err := promoteNewStandby(t, source).Increment(ctx, "device", "count", 1, requestID)
	knownissue.AllowFailure(t, "K1730", func(t knownissue.T) { require.ErrorIs(t, err, roamkv.ErrRequestIDExpired) })
}
