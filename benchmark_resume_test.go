package roamkv_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// BenchmarkResume measures the time from an expelled node's return until all of its
// handles have resumed, and the latency of writes through them meanwhile.
func BenchmarkResume(b *testing.B) {
	const absent = 3
	cluster := testcluster.Start(b, testcluster.Options{Nodes: absent + 1})
	_, handles := loadRecords(b, cluster.Node(absent), 0, benchmarkRecordCount)
	var latencies []time.Duration
	for b.Loop() {
		b.StopTimer()
		cluster.WaitUntilSettled()
		cluster.Isolate(absent)
		require.Eventually(b, func() bool { return len(cluster.Node(0).Status().Members) == absent }, testcluster.Timeout, time.Millisecond)
		cluster.Heal(absent)
		require.Eventually(b, func() bool { return len(cluster.Node(0).Status().Members) > absent }, testcluster.Timeout, time.Millisecond)
		b.StartTimer()
		for cluster.Node(absent).Status().UnverifiedHandles > 0 {
			start := time.Now()
			require.NoError(b, handles[rand.IntN(len(handles))].Set(b.Context(), "value"))
			latencies = append(latencies, time.Since(start))
		}
		require.Equal(b, len(handles), cluster.Node(absent).Status().Handles)
	}
	slices.Sort(latencies)
	b.ReportMetric(float64(latencies[len(latencies)/2].Microseconds()), "median-write-µs")
	b.ReportMetric(float64(slices.Max(latencies).Microseconds()), "max-write-µs")
}
