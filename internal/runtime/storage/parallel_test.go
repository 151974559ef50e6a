package storage

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/versioned"
)

// Each goroutine writes, reads and syncs one partition, beside compaction and checkpoints.
func TestParallelPartitionsMatchModelAcrossRestarts(t *testing.T) {
	t.Parallel()
	const keyCount, minStepCount = 150, 1000
	fileSystem := newMemoryFileSystem()
	var expected [testPartitionCount][keyCount]versioned.Copy
	for round := range uint64(3) {
		directory, err := Open(testPath, Options{FileSystem: fileSystem, MinSegmentBytes: 8 << 10, MinCheckpointBytes: 32 << 10})
		require.NoError(t, err)
		l := directory.Replicas()
		l.requireNewestFormat()
		isFinished := func(step int) bool {
			stats := l.Stats()
			return t.Failed() || step >= minStepCount && stats.Checkpoints >= 2 && stats.MovedBytes > 0
		}
		var writers sync.WaitGroup
		for partition := range uint32(testPartitionCount) {
			writers.Go(func() {
				random, copies := rand.New(rand.NewPCG(round, uint64(partition))), &expected[partition]
				for step := 0; !isFinished(step); step++ {
					index := random.IntN(1 + random.IntN(keyCount))
					target, next := partitionKey{partition, fmt.Sprint(index)}, makeCounterCopy(copies[index].Version.Counter+1, 500)
					l.Prefetch([]uint32{partition}, []string{target.key})
					if random.IntN(2) == 0 || !putAsPatch(l, target, copies[index], next) {
						l.Put(partition, target.key, next)
					}
					copies[index], index = next, step%keyCount
					copied, _, err := l.Get(partition, fmt.Sprint(index))
					if assert.NoError(t, err) && assert.Equal(t, copies[index], copied) && step%16 == 0 {
						_, err = l.Sync()
						assert.NoError(t, err)
					}
				}
			})
		}
		writers.Wait()
		require.NoError(t, l.Err())
		require.NoError(t, directory.Close())
	}
}
