package benchmark

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// BenchmarkLoad acquires records of 1 KB that have no owner, as after a crash. The
// voters read their chains from the page cache. Run it with -benchtime 20000x.
func BenchmarkLoad(b *testing.B) {
	const incrementCount = 8
	for _, callerCount := range []int{1, 512} {
		b.Run(fmt.Sprint("callers=", callerCount), func(b *testing.B) {
			cluster, ctx := testcluster.Start(b, testcluster.Options{}), b.Context()
			keys := make([]string, b.N)
			for index := range keys {
				keys[index] = fmt.Sprint("device:", index)
			}
			visitKeys(b, keys, 512, func(key string) error {
				err := cluster.Node(0).SetField(ctx, key, "padding", strings.Repeat("x", 1000))
				for count := 0; count < incrementCount && err == nil; count++ {
					_, err = cluster.Node(0).Increment(ctx, key, "count", 1)
				}
				return err
			})
			cluster.Internal(0).EvictRecords(keys)
			b.ResetTimer()
			visitKeys(b, keys, callerCount, func(key string) error {
				_, err := cluster.Node(1).Acquire(ctx, key)
				return err
			})
			b.StopTimer()
			b.ReportMetric(float64(cluster.Internal(1).Stats().Client.Loads)/float64(b.N), "loads/op")
		})
	}
}

func visitKeys(b *testing.B, keys []string, callerCount int, visit func(key string) error) {
	var callers errgroup.Group
	var visitedCount atomic.Int64
	for range callerCount {
		callers.Go(func() (err error) {
			for count := visitedCount.Add(1); err == nil && count <= int64(len(keys)); count = visitedCount.Add(1) {
				err = visit(keys[count-1])
			}
			return err
		})
	}
	require.NoError(b, callers.Wait())
}
