package benchmark

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// BenchmarkResume measures the time from an expelled node's return until each of its
// handles has written once, and the latency of those writes, which resume them.
func BenchmarkResume(b *testing.B) {
	const absent, callerCount = 3, 128
	cluster := testcluster.Start(b, testcluster.Options{Nodes: absent + 1})
	_, handles := loadRecords(b, cluster.Node(absent), 0, benchmarkRecordCount)
	latencies := make([]time.Duration, len(handles))
	for b.Loop() {
		b.StopTimer()
		cluster.WaitUntilSettled()
		cluster.Isolate(absent)
		require.Eventually(b, func() bool { return len(cluster.Node(0).Status().Members) == absent }, testcluster.Timeout, time.Millisecond)
		cluster.Heal(absent)
		require.Eventually(b, func() bool { return len(cluster.Node(0).Status().Members) > absent }, testcluster.Timeout, time.Millisecond)
		b.StartTimer()
		var callers errgroup.Group
		callers.SetLimit(callerCount)
		for index, handle := range handles {
			callers.Go(func() error {
				defer func(start time.Time) { latencies[index] = time.Since(start) }(time.Now())
				return handle.Set(b.Context(), "value")
			})
		}
		require.NoError(b, callers.Wait())
		require.Equal(b, len(handles), cluster.Node(absent).Status().Handles)
	}
	slices.Sort(latencies)
	b.ReportMetric(float64(latencies[len(latencies)/2].Microseconds()), "median-write-µs")
	b.ReportMetric(float64(slices.Max(latencies).Microseconds()), "max-write-µs")
}
