package storage

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/versioned"
)

const testPartitionCount = 3

// logState is the model of a Log.
type logState struct {
	copies    map[partitionKey]versioned.Copy
	syncMarks [testPartitionCount]uint64
}

func newLogState() logState { return logState{copies: map[partitionKey]versioned.Copy{}} }

func (s logState) clone() logState { return logState{maps.Clone(s.copies), s.syncMarks} }

func (s logState) isEqual(other logState) bool {
	return s.syncMarks == other.syncMarks && maps.Equal(s.copies, other.copies)
}

// The first untimedKeyCount keys have no write time, so a log with only those stays in the base format.
const untimedKeyCount = 12

// mutateRandomly applies one mutation to both the model and the log.
func (s *logState) mutateRandomly(random *rand.Rand, l *Log, keyCount int) {
	// Low keys are hot, so that compaction finds both live and dead entries.
	partition, keyIndex, writeTime := random.Uint32N(testPartitionCount), random.IntN(1+random.IntN(keyCount)), int64(0)
	if keyIndex >= untimedKeyCount {
		writeTime = 1_800_000_000_000 + random.Int64N(1000)
	}
	target := partitionKey{partition, fmt.Sprint("key", keyIndex)}
	base, found := s.copies[target]
	switch choice := random.IntN(20); {
	case choice == 0:
		s.syncMarks[target.partition] = random.Uint64N(3)
		l.SetSyncMark(target.partition, s.syncMarks[target.partition])
	case choice < 6:
		delete(s.copies, target)
		l.Remove(target.partition, target.key)
	case choice > 11 && found:
		copied := base
		copied.Version.Counter, copied.Time = base.Version.Counter+1, writeTime
		copied.Tombstone, copied.Metadata = choice >= 18, strings.Repeat("p", random.IntN(3))
		if copied.Log = (versioned.Log{}); choice > 13 {
			appended := fmt.Sprint(choice)
			copied.Log = versioned.Log{Data: base.Log.Data[len(base.Log.Data)/4:] + appended, End: base.Log.End + uint64(len(appended))}
		}
		start := random.IntN(len(base.Value) + 1)
		copied.Value = base.Value[:start] + fmt.Sprint(random.IntN(1000)) + base.Value[min(start+random.IntN(5), len(base.Value)):]
		if s.copies[target] = copied; !putAsPatch(l, target, base, copied) {
			l.Put(target.partition, target.key, copied)
		}
	default:
		s.copies[target] = versioned.Copy{
			Header: versioned.Header{
				Version:  versioned.Version{Sequence: random.Uint64(), Counter: random.Uint64N(9)},
				Deadline: random.Int64N(9) - 1, Holder: random.Uint64N(9), Time: writeTime, Tombstone: choice == 6,
			},
			Value:    strings.Repeat(fmt.Sprint(random.IntN(10)), random.IntN(400)),
			Metadata: strings.Repeat("m", random.IntN(3)),
		}
		l.Put(target.partition, target.key, s.copies[target])
	}
}

func readState(t testing.TB, l *Log) logState {
	state := newLogState()
	for partition := range uint32(testPartitionCount) {
		state.syncMarks[partition] = l.GetSyncMark(partition)
		headers := map[string]versioned.Header{}
		l.Range(partition, func(key string, header versioned.Header) bool {
			headers[key] = header
			return true
		})
		for key, header := range headers {
			copied, found, err := l.Get(partition, key)
			require.NoError(t, err)
			indexed, _ := l.GetHeader(partition, key)
			require.True(t, found && header == copied.Header && header == indexed, "key %q", key)
			state.copies[partitionKey{partition, key}] = copied
		}
	}
	return state
}

func syncLog(t testing.TB, l *Log) {
	position, err := l.Sync()
	require.NoError(t, err)
	require.Equal(t, l.Position(), position)
}

func TestConcurrentUseMatchesModelAcrossRestarts(t *testing.T) {
	path, random, expected := t.TempDir(), rand.New(rand.NewPCG(1, 1)), newLogState()
	for range 3 {
		directory, err := Open(path, Options{MinSegmentBytes: 16 << 10})
		require.NoError(t, err)
		l := directory.Replicas()
		require.Equal(t, expected, readState(t, l))

		var group sync.WaitGroup
		syncRequests := make(chan struct{})
		var syncErr error
		group.Go(func() {
			for range syncRequests {
				if _, err := l.Sync(); err != nil {
					syncErr = err
				}
			}
		})
		for step := 0; step < 3000 || l.Stats().CompactedSegments < 3; step++ {
			expected.mutateRandomly(random, l, 100)
			if step%20 == 0 {
				syncRequests <- struct{}{}
			}
			if step%100 == 0 {
				require.True(t, expected.isEqual(readState(t, l)))
			}
		}
		close(syncRequests)
		group.Wait()
		require.NoError(t, syncErr)
		require.Equal(t, len(expected.copies), l.Stats().Keys)
		require.NoError(t, directory.Close())
		_, err = l.Sync()
		require.ErrorIs(t, err, ErrClosed)
	}
}

func TestDiskUseStaysWithinThreeTimesLiveData(t *testing.T) {
	const keyCount = 1000
	for _, hotKeyCount := range []int{keyCount, 5} {
		random := rand.New(rand.NewPCG(1, 1))
		l := mustOpen(t, newCrashFileSystem(random)).Replicas()
		copied := versioned.Copy{Value: strings.Repeat("v", 200)}
		maxRatio := 0.0
		for step := range 20 * keyCount {
			key := step
			if step >= keyCount {
				key = random.IntN(hotKeyCount)
			}
			l.Put(0, fmt.Sprint(key), copied)
			if step%4 == 3 {
				syncLog(t, l)
				require.NoError(t, l.runMaintenance())
			}
			if stats := l.Stats(); step >= keyCount {
				maxRatio = max(maxRatio, float64(stats.DiskBytes)/float64(stats.LiveBytes))
			}
		}
		stats := l.Stats()
		t.Logf("%d hot keys: disk use %.2fx, write amplification %.2f", hotKeyCount, maxRatio,
			float64(stats.WrittenBytes)/float64(stats.WrittenBytes-stats.CompactedBytes))
		require.Less(t, maxRatio, 3.0)

		for key := range keyCount {
			l.Remove(0, fmt.Sprint(key))
		}
		syncLog(t, l)
		require.NoError(t, l.runMaintenance())
		require.Zero(t, l.Stats().LiveBytes)
		require.Less(t, l.Stats().DiskBytes, stats.DiskBytes/4)
	}
}

func TestCompactionDoesNotHideMutationsFromIsDirty(t *testing.T) {
	l := mustOpen(t, newCrashFileSystem(nil)).Replicas()
	require.False(t, l.IsDirty())
	l.SetSyncMark(0, 1)
	_, err := l.commitPending()
	require.NoError(t, err)
	require.True(t, l.IsDirty())
	syncLog(t, l)
	require.False(t, l.IsDirty())
	require.EqualValues(t, 1, l.Stats().Syncs)
}

func TestBacklogEndsWithSync(t *testing.T) {
	l := mustOpen(t, newCrashFileSystem(nil)).Replicas()
	l.Put(0, "key", versioned.Copy{Value: strings.Repeat("v", int(l.options.MaxUnsyncedBytes))})
	require.True(t, l.IsBacklogged())
	syncLog(t, l)
	require.False(t, l.IsBacklogged())
}
