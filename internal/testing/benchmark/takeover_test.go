package benchmark

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// BenchmarkTakeovers has three of four nodes take over the records of the fourth, each with a small write.
// It reports the CPU time and the allocations of the whole cluster. Run it with -benchtime 100000x.
func BenchmarkTakeovers(b *testing.B) {
	const callerCount, survivorCount = 3072, 3
	for _, isCrash := range []bool{false, true} {
		b.Run(fmt.Sprint("crash=", isCrash), func(b *testing.B) {
			cluster := testcluster.Start(b, testcluster.Options{Nodes: survivorCount + 1, Partitions: 256, Settings: roamkv.ClusterSettings{LeaseDuration: time.Second}})
			takeOver := func(index int, key string, generation uint64, change roamkv.Change) error {
				_, _, err := cluster.Node(index).AcquireAndApply(b.Context(), key, []roamkv.Change{change}, roamkv.WithGeneration(generation))
				return err
			}
			keys, padding := make([]string, b.N), roamkv.SetField("padding", strings.Repeat("x", benchmarkValueBytes))
			for index := range keys {
				keys[index] = strconv.Itoa(1e9 + index)
			}
			visitKeys(b, keys, callerCount, func(key string) error { return takeOver(survivorCount, key, 1, padding) })
			if isCrash {
				cluster.Stop(survivorCount)
				for len(cluster.Internal(0).Map().Members) > survivorCount {
					time.Sleep(time.Millisecond)
				}
			}
			b.ReportAllocs()
			b.ResetTimer()
			startedAt := readCPUTime(b)
			visitKeys(b, keys, callerCount, func(key string) error {
				number, _ := strconv.Atoi(key)
				return takeOver(number%survivorCount, key, 2, roamkv.Increment("count", 1))
			})
			b.StopTimer()
			b.ReportMetric(float64((readCPUTime(b)-startedAt).Microseconds())/float64(b.N), "cpu-µs/op")
		})
	}
}
