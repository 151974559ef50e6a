package benchmark

import (
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// BenchmarkHotKey has 32 callers write by key to a 1 KB record that another node holds.
// After every 100 writes, the holder trims the queue of 100-byte entries, or sets a field.
func BenchmarkHotKey(b *testing.B) {
	const callerCount, holderInterval = 32, 100
	entry := strings.Repeat("e", 100)
	for _, operation := range []string{"Increment", "Enqueue"} {
		b.Run(operation, func(b *testing.B) {
			cluster, ctx := testcluster.Start(b, testcluster.Options{}), b.Context()
			handle, err := cluster.Node(0).Acquire(b.Context(), "key")
			require.NoError(b, err)
			writer := cluster.Node(1)
			require.NoError(b, handle.SetField(ctx, "state", strings.Repeat("v", benchmarkValueBytes)))
			var startedCount atomic.Int64
			b.ResetTimer()
			runConcurrently(b, callerCount, func(int) (err error) {
				for err == nil && startedCount.Add(1) <= int64(b.N) {
					if operation == "Increment" {
						var sum int64
						if sum, err = writer.Increment(ctx, "key", "count", 1); err == nil && sum%holderInterval == 0 {
							err = handle.SetField(ctx, "read", "true")
						}
						continue
					}
					var sequence uint64
					if sequence, err = writer.Enqueue(ctx, "key", entry); err == nil && sequence%holderInterval == 0 {
						_, err = handle.TrimQueueThrough(ctx, roamkv.QueueEnd())
					}
				}
				return err
			})
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "writes/s")
		})
	}
}
