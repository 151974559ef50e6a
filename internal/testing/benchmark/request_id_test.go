package benchmark

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// BenchmarkRequestIDs increments one 1 KB record 1,000 times a second, one commit each.
// The request log reaches its full size with -benchtime 45000x.
func BenchmarkRequestIDs(b *testing.B) {
	for _, hasID := range []bool{false, true} {
		b.Run(fmt.Sprint("id=", hasID), func(b *testing.B) {
			cluster := testcluster.Start(b, testcluster.Options{})
			handle, err := cluster.Node(0).Acquire(b.Context(), "key")
			require.NoError(b, err)
			require.NoError(b, handle.SetField(b.Context(), "payload", strings.Repeat("v", benchmarkValueBytes)))
			before, startedAt := readClusterCosts(b, cluster), time.Now()
			for index := 0; b.Loop(); index++ {
				var option roamkv.Option
				if hasID {
					option = roamkv.WithRequestID(cluster.Node(0).NewRequestID())
				}
				_, err = handle.Increment(b.Context(), "count", 1, option)
				require.NoError(b, err)
				time.Sleep(time.Until(startedAt.Add(time.Duration(index) * time.Millisecond)))
			}
			for unit, total := range readClusterCosts(b, cluster) {
				b.ReportMetric((total-before[unit])/float64(b.N), unit)
			}
		})
	}
}

func readClusterCosts(b *testing.B, cluster *testcluster.Cluster) map[string]float64 {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	costs := map[string]float64{"cpu-ns/op": float64(usage.Utime.Nano() + usage.Stime.Nano())}
	for index := range cluster.Len() {
		stats := cluster.Internal(index).Stats()
		costs["sent-B/op"] += float64(stats.Transport.BytesSent)
		costs["stored-B/op"] += float64(stats.Storage.WrittenBytes)
	}
	return costs
}
