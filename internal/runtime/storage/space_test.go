package storage

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/versioned"
)

// measuredFileSystem reports its free space, unless isUnmeasured, which makes the log behave like that of v0.5.0.
type measuredFileSystem struct {
	limitedFileSystem
	isUnmeasured bool
}

func (s *measuredFileSystem) MeasureFreeBytes(path string) (int64, error) {
	if s.isUnmeasured {
		return s.crashFileSystem.MeasureFreeBytes(path)
	}
	return max(0, s.capacity-s.root.countBytes()), nil
}

func (s *measuredFileSystem) Open(path string) (File, error) {
	file, err := s.crashFileSystem.Open(path)
	if err != nil {
		return nil, err
	}
	return limitedFile{file, &s.limitedFileSystem}, nil
}

// spaceTest has a log whose maintenance runs only when a writer would wait for it.
type spaceTest struct {
	*testing.T
	fileSystem         *measuredFileSystem
	minCheckpointBytes int64
	log                *Log
	state              logState
	random             *rand.Rand
}

const spaceTestCapacity = 1 << 20

func newSpaceTest(t *testing.T, minCheckpointBytes int64, isUnmeasured bool) *spaceTest {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 0))
	s := &spaceTest{
		T: t, fileSystem: &measuredFileSystem{limitedFileSystem{newCrashFileSystem(random), spaceTestCapacity}, isUnmeasured},
		minCheckpointBytes: minCheckpointBytes, state: newLogState(), random: random,
	}
	s.open()
	return s
}

func (s *spaceTest) open() {
	d := &Directory{path: testPath, options: Options{FileSystem: s.fileSystem, MinSegmentBytes: 4096, MinCheckpointBytes: s.minCheckpointBytes}.applyDefaults()}
	require.NoError(s, d.open())
	s.log = d.Replicas()
	s.log.requireNewestFormat()
}

func (s *spaceTest) runMaintenance() {
	syncLog(s, s.log)
	s.log.recordMaintenanceResult(s.log.runMaintenance())
	s.log.measureIdleCapacity()
	require.NoError(s, s.log.Err())
}

func makeSpaceKey(index int) partitionKey {
	return partitionKey{uint32(index % testPartitionCount), fmt.Sprintf("key%06d", index)}
}

func (s *spaceTest) writeKey(index, valueBytes int) {
	target := makeSpaceKey(index)
	copied := versioned.Copy{Header: versioned.Header{Version: versioned.Version{Counter: s.log.Position() + 1}}, Value: strings.Repeat("v", valueBytes)}
	s.state.copies[target] = copied
	if s.log.Put(target.partition, target.key, copied); s.log.IsBacklogged() || s.log.countUnsyncedBytes() > 4096 {
		s.runMaintenance()
	}
}

func (s *spaceTest) requireStateAfterPowerLoss() {
	syncLog(s, s.log)
	s.fileSystem.root.losePower()
	s.open()
	require.False(s, isQuarantined(s, s.fileSystem))
	require.True(s, s.state.isEqual(readState(s, s.log)))
}

// K1548: the log took 2.4 times its live data, whatever the size of the disk.
func TestOverwritesFitOnDiskThatIsMostlyLive(t *testing.T) {
	for name, test := range map[string]struct {
		minCheckpointBytes     int64
		valueBytes, hotDivisor int
	}{"small log": {1 << 30, 1000, 1}, "checkpoints": {64 << 10, 2000, 1}, "few hot keys": {64 << 10, 2000, 20}, "checkpoint that ends": {64 << 10, 300, 20}} {
		t.Run(name, func(t *testing.T) {
			s, keyCount := newSpaceTest(t, test.minCheckpointBytes, false), 0
			for ; s.log.GetDiskSpace() < clustermap.SpaceFull; keyCount++ {
				s.writeKey(keyCount, test.valueBytes)
			}
			require.InDelta(t, 0.8, float64(s.log.Stats().LiveBytes)/spaceTestCapacity, 0.03)
			for range keyCount {
				s.writeKey(s.random.IntN(keyCount/test.hotDivisor), test.valueBytes)
				require.Equal(t, clustermap.SpaceFull, s.log.GetDiskSpace())
			}
			s.requireStateAfterPowerLoss()
		})
	}
}

func TestDiskSpaceFollowsLiveDataAndOtherFiles(t *testing.T) {
	s := newSpaceTest(t, 1<<30, false)
	for index := range 100 {
		s.writeKey(index, 1000)
	}
	for _, step := range []struct {
		capacity int64
		expected clustermap.DiskSpace
	}{
		{1 << 40, clustermap.SpaceAmple}, {165_000, clustermap.SpaceAmple}, {155_000, clustermap.SpaceLow}, {165_000, clustermap.SpaceLow},
		{140_000, clustermap.SpaceFull}, {125_000, clustermap.SpaceExhausted}, {180_000, clustermap.SpaceAmple},
	} {
		s.fileSystem.capacity = step.capacity
		s.log.measureIdleCapacity()
		s.runMaintenance()
		require.Equal(t, step.expected, s.log.GetDiskSpace(), "capacity %d", step.capacity)
	}
}

func TestLastSpaceIsOnlyForDeletes(t *testing.T) {
	s := newSpaceTest(t, 1<<30, false)
	s.writeKey(0, 100_000)
	s.runMaintenance()
	for roomBytes, expected := range map[int64][2]bool{100_000: {false, false}, 6000: {false, true}, 3000: {true, true}} {
		s.log.space.capacityBytes += roomBytes - s.log.countRoomBytes()
		s.log.updateSpace()
		require.Equal(t, expected, [2]bool{s.log.LacksRoom(100), s.log.LacksRoom(2000)}, "roomBytes %d", roomBytes)
	}
}

// K1549. The oldest segments are too large for the room, and have lost no key.
func TestLogOfEarlierReleaseRecoversWithLittleRoom(t *testing.T) {
	s, keyCount := newSpaceTest(t, 1<<30, true), 0
	s.log.options.MinSegmentBytes = spaceTestCapacity / 8
	for ; s.fileSystem.root.countBytes() < spaceTestCapacity*3/4; keyCount++ {
		s.writeKey(keyCount, 2000)
	}
	s.runMaintenance()
	s.fileSystem.capacity, s.fileSystem.isUnmeasured = s.fileSystem.root.countBytes()+spaceTestCapacity/16, false
	s.open()
	for ; s.log.GetDiskSpace() < clustermap.SpaceExhausted; keyCount++ {
		s.writeKey(keyCount, 2000)
	}
	require.False(t, s.log.canCompact(s.log.findReadableSegment(2)))

	for index := keyCount / 2; index < keyCount; index++ {
		s.writeKey(index, 0)
	}
	for index := range keyCount {
		s.writeKey(keyCount/2+index%8, 2000)
	}

	require.Equal(t, clustermap.SpaceAmple, s.log.GetDiskSpace())
	s.requireStateAfterPowerLoss()
}

// K1550
func TestTinyRecordsTakeAtMostThreeTimesTheirSize(t *testing.T) {
	for name, initialValueBytes := range map[string]int{"always tiny": 1, "after a checkpoint": 400} {
		t.Run(name, func(t *testing.T) {
			const keyCount = 2000
			s := newSpaceTest(t, 16<<10, false)
			s.fileSystem.capacity = 1 << 40
			for index := range 2 * keyCount {
				s.writeKey(min(index, s.random.IntN(keyCount)), initialValueBytes)
			}
			require.Equal(t, initialValueBytes > 1, s.log.hasCheckpoint())
			for index := range 8 * keyCount {
				if s.writeKey(index%keyCount, 1); index > 2*keyCount && index%100 == 0 {
					s.runMaintenance()
					require.Less(t, s.log.Stats().DiskBytes, 3*s.log.Stats().LiveBytes)
				}
			}
			require.False(t, s.log.hasCheckpoint())
			s.requireStateAfterPowerLoss()
		})
	}
}

// A restart without a checkpoint cannot apply a move, so every state on the way must open.
func TestCrashWhileCheckpointEndsKeepsState(t *testing.T) {
	t.Parallel()
	m := newMixedLog(t, 3)
	for m.replicas.lastMoveSegment < m.replicas.segments[0].number {
		m.writeHotKeys(1)
	}
	for index := range 8 * mixedKeyCount {
		target := makeSpaceKey(index)
		m.state.copies[target] = versioned.Copy{}
		m.replicas.Put(target.partition, target.key, versioned.Copy{})
	}
	syncLog(t, m.replicas)
	var checkedManifest manifest
	requireStateAfterCrash := func() error {
		if current := m.replicas.manifest; current.first != checkedManifest.first || current.hasCheckpoint != checkedManifest.hasCheckpoint {
			checkedManifest = current
			copied := newCrashFileSystem(m.random)
			copied.root.copyFrom(m.fileSystem.root)
			require.True(t, m.state.isEqual(readState(t, mustOpen(t, copied).Replicas())))
		}
		return nil
	}
	m.fileSystem.beforeChange = requireStateAfterCrash

	for range 2 {
		m.replicas.SetSyncMark(basePartitionCount, 0)
		m.runMaintenance()
	}

	require.False(t, m.replicas.hasCheckpoint())
	require.NoError(t, requireStateAfterCrash())
}

func TestFreeSpaceOfRealFileSystem(t *testing.T) {
	freeBytes, err := OSFileSystem{}.MeasureFreeBytes(t.TempDir())
	require.NoError(t, err)
	require.Positive(t, freeBytes)
}
