package storage

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// evictFromPageCache takes a directory whose files have been synced.
func evictFromPageCache(b *testing.B, directoryPath string) {
	paths, err := filepath.Glob(filepath.Join(directoryPath, "*"))
	require.NoError(b, err)
	for _, path := range paths {
		file, err := os.Open(path)
		require.NoError(b, err)
		require.NoError(b, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
		require.NoError(b, file.Close())
	}
}

// BenchmarkColdLoads restarts a log of 1.6 GB with an empty page cache, and reads a third of its copies in random
// order, as each voter of a set does after a power cut. Run it with -benchtime 1x and a TMPDIR on a real disk.
func BenchmarkColdLoads(b *testing.B) {
	const keyCount, readerCount = 1_500_000, 32
	l := newDenseLog(b, keyCount)
	require.NoError(b, l.Close())
	indexes := rand.Perm(keyCount)[:keyCount/3]
	for b.Loop() {
		b.StopTimer()
		evictFromPageCache(b, l.replicas.path)
		directory, err := Open(l.path, Options{})
		require.NoError(b, err)
		l.Directory = directory
		b.StartTimer()
		cpuTime := readProcessCPUTime()
		var readers sync.WaitGroup
		for part := range slices.Chunk(indexes, len(indexes)/readerCount) {
			readers.Go(func() {
				buffer := make([]byte, 2*denseValueBytes)
				for _, index := range part {
					if _, _, err := l.replicas.GetInto(buffer, uint32(index%densePartitionCount), l.keys[index]); err != nil {
						b.Error(err)
					}
				}
			})
		}
		readers.Wait()
		b.ReportMetric(float64((readProcessCPUTime()-cpuTime).Microseconds())/float64(len(indexes)), "cpu-µs/load")
		require.NoError(b, l.Close())
	}
}
