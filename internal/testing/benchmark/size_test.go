package benchmark

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// BenchmarkNodeSize scans and restarts three nodes that each own recordCount
// records, and so each store three times as many. Run it with -benchtime 1x.
func BenchmarkNodeSize(b *testing.B) {
	const nodeCount = 3
	value := strings.Repeat("v", benchmarkValueBytes)
	for _, recordCount := range []int{benchmarkRecordCount, 10 * benchmarkRecordCount} {
		b.Run(fmt.Sprint("records=", recordCount), func(b *testing.B) {
			cluster := testcluster.Start(b, testcluster.Options{Nodes: nodeCount, Partitions: 4096})
			var writers errgroup.Group
			writers.SetLimit(2048)
			for index := range nodeCount * recordCount {
				writers.Go(func() error {
					return cluster.Node(index%nodeCount).Set(b.Context(), fmt.Sprint("device:", index), value)
				})
			}
			require.NoError(b, writers.Wait())
			b.Run("Scan", func(b *testing.B) {
				for b.Loop() {
					scannedCount := 0
					for _, err := range cluster.Node(0).Scan(b.Context()) {
						if scannedCount++; err != nil {
							b.Fatal(err)
						}
					}
					require.Equal(b, nodeCount*recordCount, scannedCount)
				}
			})
			b.Run("RestartUntilReady", func(b *testing.B) {
				for b.Loop() {
					cluster.Restart(nodeCount - 1)
					b.StopTimer()
					cluster.WaitUntilSettled()
					b.StartTimer()
				}
			})
		})
	}
}
