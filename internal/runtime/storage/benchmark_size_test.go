package storage

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/versioned"
)

// benchmarkLog is a log on the real disk without background maintenance.
type benchmarkLog struct {
	*Directory
	keys       []partitionKey
	counters   []uint64
	valueBytes int
}

func newBenchmarkLog(b *testing.B, keyCount, valueBytes int) *benchmarkLog {
	l := &benchmarkLog{counters: make([]uint64, keyCount), valueBytes: valueBytes}
	l.openAt(b, b.TempDir())
	b.Cleanup(func() { require.NoError(b, l.Close()) })
	for index := range keyCount {
		l.keys = append(l.keys, partitionKey{uint32(index % benchmarkPartitionCount), fmt.Sprintf("device:%07d", index)})
		l.writeNext(b, index, false)
	}
	return l
}

func (l *benchmarkLog) openAt(b *testing.B, path string) {
	l.Directory = &Directory{path: path, options: Options{}.applyDefaults()}
	require.NoError(b, l.open())
}

func (l *benchmarkLog) writeNext(b *testing.B, index int, isPatch bool) {
	l.counters[index]++
	target, copied := l.keys[index], makeCounterCopy(l.counters[index], l.valueBytes)
	if !isPatch || !putAsPatch(l.replicas, target, makeCounterCopy(l.counters[index]-1, l.valueBytes), copied) {
		l.replicas.Put(target.partition, target.key, copied)
	}
	if len(l.replicas.pending.data) > 1<<20 {
		syncLog(b, l.replicas)
		if l.replicas.needsPreallocation() {
			require.NoError(b, l.replicas.preallocateSegment())
		}
	}
}

// fillUntilCompactionIsDue overwrites random keys, patchPercent of them with a patch.
func (l *benchmarkLog) fillUntilCompactionIsDue(b *testing.B, patchPercent int) {
	for random := rand.New(rand.NewPCG(1, 1)); !l.replicas.needsCompaction(); {
		l.writeNext(b, random.IntN(len(l.keys)), random.IntN(100) < patchPercent)
	}
	syncLog(b, l.replicas)
}

// BenchmarkFullLog opens and compacts a log at its largest. It has three copies
// for each record that the node owns, and is compacted without pauses.
// Run it with -benchtime 1x.
func BenchmarkFullLog(b *testing.B) {
	for _, recordCount := range []int{25_000, 250_000} {
		for _, patchPercent := range []int{0, 55, 90} {
			b.Run(fmt.Sprintf("records=%d/patches=%d%%", recordCount, patchPercent), func(b *testing.B) {
				l := newBenchmarkLog(b, 3*recordCount, 1024)
				l.fillUntilCompactionIsDue(b, patchPercent)
				b.Run("Open", func(b *testing.B) {
					for b.Loop() {
						require.NoError(b, l.Close())
						l.openAt(b, l.path)
					}
					b.ReportMetric(float64(l.replicas.Stats().DiskBytes)/1e6, "disk-MB")
				})
				b.Run("CompactAllSegments", func(b *testing.B) {
					for b.Loop() {
						for last := l.replicas.active; l.replicas.segments[0] != last; {
							require.NoError(b, compactUnthrottled(l.replicas))
						}
					}
				})
			})
		}
	}
}

// BenchmarkReadChain reads values from the page cache, by the number of patches.
func BenchmarkReadChain(b *testing.B) {
	for _, valueBytes := range []int{1 << 10, 16 << 10, 1 << 20} {
		b.Run(fmt.Sprint("bytes=", valueBytes), func(b *testing.B) {
			l := newBenchmarkLog(b, (64<<20)/valueBytes, valueBytes)
			for _, patchCount := range []int{0, 1, 4, 16, versioned.MaxChainCost} {
				if valueBytes == 1<<10 && patchCount > 16 {
					continue // The chain would cost too much.
				}
				for l.counters[0] <= uint64(patchCount) {
					for index := range l.keys {
						l.writeNext(b, index, true)
					}
				}
				syncLog(b, l.replicas)
				b.Run(fmt.Sprint("patches=", patchCount), func(b *testing.B) {
					for b.Loop() {
						target := l.keys[rand.IntN(len(l.keys))]
						if _, _, err := l.replicas.Get(target.partition, target.key); err != nil {
							b.Fatal(err)
						}
					}
				})
			}
		})
	}
}
