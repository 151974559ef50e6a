package storage

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/versioned"
)

// denseLog is a log on the real disk with background maintenance and group commit. Each
// goroutine of runInParallel uses the keys of its own partitions, as a shard of a voter does.
type denseLog struct {
	*Directory
	keys     []string
	counters []uint64
}

const densePartitionCount, denseValueBytes = 256, 1024

func newDenseLog(b *testing.B, keyCount int) *denseLog {
	directory, err := Open(b.TempDir(), Options{})
	require.NoError(b, err)
	directory.replicas.SetSyncMark(basePartitionCount, 0)
	l := &denseLog{Directory: directory, keys: make([]string, keyCount), counters: make([]uint64, keyCount)}
	b.Cleanup(func() { require.NoError(b, l.Close()) })
	copied := makeCounterCopy(0, denseValueBytes)
	for index := range l.keys {
		l.keys[index] = fmt.Sprintf("device:%07d", index)
		if l.replicas.Put(uint32(index%densePartitionCount), l.keys[index], copied); index%4096 == 0 {
			syncLog(b, l.replicas)
		}
	}
	return l
}

func readProcessCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// runInParallel calls step b.N times, with random indexes below hotKeyCount, while one goroutine syncs.
func (l *denseLog) runInParallel(b *testing.B, hotKeyCount int, step func(index int)) {
	var workers, syncer sync.WaitGroup
	var isDone atomic.Bool
	syncer.Go(func() {
		for ; !isDone.Load(); time.Sleep(100 * time.Microsecond) {
			if _, err := l.replicas.Sync(); err != nil {
				b.Error(err)
			}
		}
	})
	before, cpuTime, workerCount := l.replicas.Stats(), readProcessCPUTime(), runtime.GOMAXPROCS(0)
	b.ResetTimer()
	for worker := range workerCount {
		workers.Go(func() {
			for range b.N / workerCount {
				for l.replicas.IsBacklogged() {
					time.Sleep(time.Millisecond)
				}
				step(rand.IntN(hotKeyCount/workerCount)*workerCount + worker)
			}
		})
	}
	workers.Wait()
	isDone.Store(true)
	syncer.Wait()
	after := l.replicas.Stats()
	b.ReportMetric(float64(readProcessCPUTime()-cpuTime)/float64(b.N), "cpu-ns/op")
	b.ReportMetric(float64(after.WrittenBytes-before.WrittenBytes)/float64(b.N), "written-B/op")
	b.ReportMetric(float64(after.ReadRequests-before.ReadRequests)/float64(b.N), "reads/op")
	b.ReportMetric(float64(after.DiskBytes)/float64(after.LiveBytes), "disk/live")
}

// write stores the next version of a key, as a patch with the given chance.
func (l *denseLog) write(index, patchPercent int, writes []preparedWrite) {
	l.counters[index]++
	partition, next := uint32(index%densePartitionCount), writes[l.counters[index]%uint64(len(writes))]
	next.whole.Version.Counter, next.trimmed.Version.Counter, next.patch.Base.Counter = l.counters[index], l.counters[index], l.counters[index]-1
	if rand.IntN(100) >= patchPercent || !l.replicas.PutPatch(partition, l.keys[index], next.trimmed, next.patch) {
		l.replicas.Put(partition, l.keys[index], next.whole)
	}
}

// BenchmarkDenseLog writes and loads copies from all processors, of which there must be a power of two.
// Run it with -benchtime 3000000x, so that compaction is continuous.
func BenchmarkDenseLog(b *testing.B) {
	writes := prepareWrites()
	for _, size := range []struct{ keyCount, hotKeyCount, patchPercent int }{{100_000, 100_000, 50}, {100_000, 100_000, 90}, {600_000, 150_000, 50}} {
		b.Run(fmt.Sprintf("keys=%d/hot=%d/patches=%d%%", size.keyCount, size.hotKeyCount, size.patchPercent), func(b *testing.B) {
			l := newDenseLog(b, size.keyCount)
			b.Run("Write", func(b *testing.B) {
				l.runInParallel(b, size.hotKeyCount, func(index int) { l.write(index, size.patchPercent, writes) })
			})
			b.Run("Load", func(b *testing.B) {
				l.runInParallel(b, size.hotKeyCount, func(index int) {
					if _, _, err := l.replicas.Get(uint32(index%densePartitionCount), l.keys[index]); err != nil {
						b.Error(err)
					}
				})
			})
		})
	}
}

type preparedWrite struct {
	whole, trimmed versioned.Copy
	patch          versioned.Patch
}

// prepareWrites returns a cycle of values, each with the patch from its predecessor.
func prepareWrites() []preparedWrite {
	writes := make([]preparedWrite, 8)
	for index := range writes {
		base, whole := makeCounterCopy(uint64((index+len(writes)-1)%len(writes)), denseValueBytes), makeCounterCopy(uint64(index), denseValueBytes)
		patch := versioned.MakePatch(&base, &whole, nil, denseValueBytes)
		writes[index] = preparedWrite{whole, patch.TrimCopy(whole), patch}
	}
	return writes
}

// BenchmarkRestart opens a log of five million copies, most of them cold, which needs 9 GB of disk.
// Run it with -benchtime 1x. The time on a slow disk follows from the bytes read.
func BenchmarkRestart(b *testing.B) {
	const keyCount, hotKeyCount, writeCount = 5_000_000, 1_500_000, 2_500_000
	l, writes := newDenseLog(b, keyCount), prepareWrites()
	for count := range writeCount {
		if l.write(rand.IntN(hotKeyCount), 50, writes); count%4096 == 0 {
			syncLog(b, l.replicas)
		}
	}
	require.NoError(b, l.Close())
	path, stats := l.path, l.replicas.Stats()
	*l = denseLog{}
	fileSystem, heapBytes := &readCountingFileSystem{FileSystem: OSFileSystem{}}, readHeapBytes()
	cpuTime := readProcessCPUTime()
	for b.Loop() {
		fileSystem.readBytes, l.Directory = 0, &Directory{path: path, options: Options{FileSystem: fileSystem}.applyDefaults()}
		require.NoError(b, l.open())
		require.NoError(b, l.Close())
	}
	b.ReportMetric((readProcessCPUTime()-cpuTime).Seconds()/float64(b.N), "cpu-s/op")
	b.ReportMetric(float64(fileSystem.readBytes)/1e6, "read-MB")
	b.ReportMetric(float64(stats.DiskBytes)/1e6, "disk-MB")
	b.ReportMetric(float64(stats.WrittenBytes)/1e6, "written-MB")
	b.ReportMetric(float64(stats.CompactedBytes)/1e6, "compacted-MB")
	b.ReportMetric((readHeapBytes()-heapBytes)/keyCount, "index-B/key")
}
