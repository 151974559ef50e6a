package storage

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/versioned"
)

// A node of the 240-node fleet holds 75,000 copies in 51 partitions.
const benchmarkKeyCount, benchmarkPartitionCount = 75_000, 51

func readHeapBytes() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}

func BenchmarkLog(b *testing.B) {
	path, copied := b.TempDir(), versioned.Copy{Header: versioned.Header{Time: 1_800_000_000_000}, Value: strings.Repeat("v", 1024)}
	keys := make([]string, benchmarkKeyCount)
	for index := range keys {
		keys[index] = fmt.Sprintf("device:%07d", index)
	}
	d, err := Open(path, Options{})
	require.NoError(b, err)
	for index, key := range keys {
		if d.Replicas().Put(uint32(index%benchmarkPartitionCount), key, copied); index%100 == 99 {
			syncLog(b, d.Replicas())
		}
	}
	chooseKey := func() (uint32, string) {
		index := rand.IntN(len(keys))
		return uint32(index % benchmarkPartitionCount), keys[index]
	}

	b.Run("GetHeader", func(b *testing.B) {
		for b.Loop() {
			d.Replicas().GetHeader(chooseKey())
		}
	})
	b.Run("Get", func(b *testing.B) {
		for b.Loop() {
			if _, _, err := d.Replicas().Get(chooseKey()); err != nil {
				b.Fatal(err)
			}
		}
	})
	for _, batchSize := range []int{256, 16, 1} {
		b.Run(fmt.Sprintf("Put/batch=%d", batchSize), func(b *testing.B) {
			b.ReportAllocs()
			l, maxRatio := d.Replicas(), 0.0
			for count := 1; b.Loop(); count++ {
				partition, key := chooseKey()
				if l.Put(partition, key, copied); count%batchSize == 0 {
					if _, err := l.Sync(); err != nil {
						b.Fatal(err)
					}
					stats := l.Stats()
					maxRatio = max(maxRatio, float64(stats.DiskBytes)/float64(stats.LiveBytes))
				}
			}
			b.ReportMetric(maxRatio, "max-disk/live")
		})
	}
	b.Run("Open", func(b *testing.B) {
		for b.Loop() {
			require.NoError(b, d.Close())
			d, err = Open(path, Options{})
			require.NoError(b, err)
		}
		require.NoError(b, d.Close())
		heapBytes := readHeapBytes()
		clear(d.replicas.index.chunks[:])
		b.ReportMetric((heapBytes-readHeapBytes())/benchmarkKeyCount, "index-bytes/key")
	})
	require.NoError(b, d.Close())
}
