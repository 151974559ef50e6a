package storage

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/versioned"
)

// readCountingFileSystem counts the bytes read from the files that it opens.
type readCountingFileSystem struct {
	FileSystem
	readBytes int64
}

type readCountingFile struct {
	File
	readBytes *int64
}

func (s *readCountingFileSystem) Open(path string) (File, error) {
	file, err := s.FileSystem.Open(path)
	if err != nil {
		return nil, err
	}
	return readCountingFile{file, &s.readBytes}, nil
}

func (f readCountingFile) ReadAt(buffer []byte, offset int64) (int, error) {
	*f.readBytes += int64(len(buffer))
	return f.File.ReadAt(buffer, offset)
}

// mixedLog has mixedKeyCount copies of about 1 KB, of which every hotKeyInterval-th is written again.
type mixedLog struct {
	*testing.T
	*Directory
	fileSystem *crashFileSystem
	random     *rand.Rand
	state      logState
}

const mixedKeyCount, hotKeyInterval = 1000, 10

// newMixedLog interleaves the first writes of the keys with overwriteCount overwrites each.
func newMixedLog(t *testing.T, overwriteCount int) *mixedLog {
	random := rand.New(rand.NewPCG(1, 0))
	m := &mixedLog{T: t, fileSystem: newCrashFileSystem(random), random: random, state: newLogState()}
	m.Directory = &Directory{path: testPath, options: Options{FileSystem: m.fileSystem, MinSegmentBytes: 2048, MinCheckpointBytes: 64 << 10}.applyDefaults()}
	require.NoError(t, m.open())
	m.replicas.SetSyncMark(basePartitionCount, 0)
	for index := range mixedKeyCount {
		m.writeKey(index)
		m.writeHotKeys(overwriteCount)
	}
	syncLog(t, m.replicas)
	return m
}

func (m *mixedLog) writeKey(index int) {
	target := partitionKey{uint32(index % testPartitionCount), fmt.Sprint("key", index)}
	base := m.state.copies[target]
	copied := makeCounterCopy(base.Version.Counter+1, 1000)
	if m.state.copies[target] = copied; m.random.IntN(2) == 0 || !putAsPatch(m.replicas, target, base, copied) {
		m.replicas.Put(target.partition, target.key, copied)
	}
	if m.replicas.Position()%32 == 0 {
		m.runMaintenance()
	}
}

func (m *mixedLog) runMaintenance() {
	syncLog(m, m.replicas)
	require.NoError(m, m.replicas.runMaintenance())
}

func (m *mixedLog) writeHotKeys(count int) {
	for range count {
		m.writeKey(m.random.IntN(mixedKeyCount/hotKeyInterval) * hotKeyInterval)
	}
}

func (m *mixedLog) listColdLocations() (locations []location) {
	for index := range mixedKeyCount {
		if row, _ := m.replicas.index.findRow(uint32(index%testPartitionCount), fmt.Sprint("key", index)); index%hotKeyInterval != 0 {
			locations = append(locations, row.location)
		}
	}
	return locations
}

func TestCompactionLeavesColdCopiesAlone(t *testing.T) {
	t.Parallel()
	for _, overwriteCount := range []int{0, 3} {
		m := newMixedLog(t, overwriteCount)
		m.writeHotKeys(4 * mixedKeyCount)
		before, locations := m.replicas.Stats(), m.listColdLocations()
		m.writeHotKeys(8 * mixedKeyCount)
		after := m.replicas.Stats()

		require.Greater(t, after.WrittenBytes-before.WrittenBytes, uint64(4*after.LiveBytes))
		require.Equal(t, locations, m.listColdLocations(), "overwriteCount %d", overwriteCount)
		require.Less(t, after.DiskBytes, 3*after.LiveBytes)
		require.True(t, m.state.isEqual(readState(t, m.replicas)))
	}
}

func TestRestartReadsCheckpointAndLaterSegmentsOnly(t *testing.T) {
	t.Parallel()
	m := newMixedLog(t, 2)
	expected := m.replicas.Stats()
	m.fileSystem.root.losePower()
	fileSystem := &readCountingFileSystem{FileSystem: m.fileSystem}

	recovered := mustOpen(t, fileSystem).Replicas()

	require.Less(t, fileSystem.readBytes, expected.DiskBytes/2)
	require.Equal(t, expected.LiveBytes, recovered.Stats().LiveBytes)
	require.True(t, m.state.isEqual(readState(t, recovered)))
	for partition := range uint32(testPartitionCount) {
		require.Equal(t, m.replicas.GetSummary(partition), recovered.GetSummary(partition))
	}
}

func TestRemovalsFreeColdSegments(t *testing.T) {
	t.Parallel()
	m := newMixedLog(t, 2)
	fullBytes := m.fileSystem.root.countBytes()
	for target := range m.state.copies {
		m.replicas.Remove(target.partition, target.key)
	}
	m.runMaintenance()
	require.Less(t, m.fileSystem.root.countBytes(), fullBytes/4)
	require.Zero(t, mustOpen(t, m.fileSystem).Replicas().Stats().Keys)
	require.False(t, isQuarantined(t, m.fileSystem))
}

func TestFormatRisesOnlyWithEntryThatNeedsIt(t *testing.T) {
	fileSystem, d, expected := fillDirectory(t, rand.New(rand.NewPCG(1, 0)))
	requireFormat := func(expectedFormat int) {
		stored, err := checkIdentity(fileSystem, testPath+"/"+identityFileName, newIdentity(FormatVersion, "", ""))
		require.NoError(t, err)
		require.Equal(t, expectedFormat, stored.Format)
	}
	writeLargeCopies := func() {
		for index := range 20 {
			target, copied := partitionKey{0, fmt.Sprint("large", index)}, versioned.Copy{Value: strings.Repeat("v", 1000)}
			expected.copies[target] = copied
			d.replicas.Put(target.partition, target.key, copied)
			syncLog(t, d.replicas)
			require.NoError(t, d.replicas.runMaintenance())
		}
	}
	writeLargeCopies()
	requireFormat(baseFormatVersion)
	require.Zero(t, d.replicas.Stats().Checkpoints)

	d.replicas.SetSyncMark(basePartitionCount, 0)
	syncLog(t, d.replicas)
	requireFormat(FormatVersion)
	writeLargeCopies()

	require.Positive(t, d.replicas.Stats().Checkpoints)
	require.True(t, expected.isEqual(readState(t, mustOpen(t, fileSystem).Replicas())))
	requireFormat(FormatVersion)
}

// A restart does not read the segments before the checkpoint, so their damage shows in a read or a scrub.
func TestDamageBeforeCheckpointIsDetectedOrHarmless(t *testing.T) {
	t.Parallel()
	original, lateCount, quarantineCount := newMixedLog(t, 2), 0, 0
	require.NoError(t, original.Close())
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		fileSystem := newCrashFileSystem(random)
		fileSystem.root.copyFrom(original.fileSystem.root)
		name := damageRandomFile(t, random, fileSystem, original.replicas.path)
		d := mustOpen(t, fileSystem)
		for target, expected := range original.state.copies {
			copied, found, err := d.replicas.Get(target.partition, target.key)
			require.True(t, err != nil || isQuarantined(t, fileSystem) || found && copied == expected, "seed %d, file %s", seed, name)
		}
		if err := d.replicas.Err(); err != nil {
			require.ErrorIs(t, err, ErrCorrupt)
			_ = d.Close()
			mustOpen(t, fileSystem)
			require.True(t, isQuarantined(t, fileSystem), "seed %d, file %s", seed, name)
			lateCount++
		} else if isQuarantined(t, fileSystem) {
			quarantineCount++
		}
	}
	require.Positive(t, lateCount)
	require.Greater(t, quarantineCount, 20)
}

func TestScrubFindsDamageThatNobodyReads(t *testing.T) {
	t.Parallel()
	m := newMixedLog(t, 0)
	scrubAll := func() (err error) {
		for count := len(m.replicas.checkpointed); count > 0 && err == nil; count-- {
			err = m.replicas.scrubNextSegment()
		}
		return err
	}
	require.NoError(t, scrubAll())
	m.replicas.checkpointed[len(m.replicas.checkpointed)/2].file.(*inode).data[100] ^= 1
	require.ErrorIs(t, scrubAll(), ErrCorrupt)
}

func TestReadsOfUnverifiedSegmentsSpeedUpScrub(t *testing.T) {
	t.Parallel()
	m := newMixedLog(t, 0)
	require.NoError(t, m.Close())
	l := mustOpen(t, m.fileSystem).Replicas()
	segmentCount := len(l.unverified)
	require.Greater(t, segmentCount, 2)
	require.NoError(t, l.scrubUnverifiedSegments())
	require.Len(t, l.unverified, segmentCount-1)

	readState(t, l)
	require.NoError(t, l.scrubUnverifiedSegments())
	require.Empty(t, l.unverified)
	readState(t, l)
	require.Zero(t, l.unpacedScrubBytes.Load())
}

// A checksum mismatch can come from faulty memory, so the restart decides.
func TestIntactLogOpensAfterFalseReportOfDamage(t *testing.T) {
	t.Parallel()
	m := newMixedLog(t, 0)
	_ = m.replicas.recordResult(reading, ErrCorrupt)
	_ = m.Close()
	_, err := m.fileSystem.findInode(m.replicas.path + "/" + damageFileName)
	require.NoError(t, err)

	require.True(t, m.state.isEqual(readState(t, mustOpen(t, m.fileSystem).Replicas())))

	_, err = m.fileSystem.findInode(m.replicas.path + "/" + damageFileName)
	require.Error(t, err)
}

// K1100. An entry's checksum does not cover its location, and a read does not see the tag of its batch.
func TestOutdatedEntryAtLocationOfCurrentOneIsNotServed(t *testing.T) {
	fileSystem := newCrashFileSystem(nil)
	l := mustOpen(t, fileSystem).Replicas()
	l.requireNewestFormat()
	var files []*inode
	for counter := range uint64(2) {
		files = append(files, l.active.file.(*inode))
		l.Put(0, "key", makeCounterCopy(counter+1, 5000))
		syncLog(t, l)
		require.NoError(t, l.serveUrgentWork())
	}
	l.Put(0, "later", versioned.Copy{})
	require.NoError(t, l.writeDueCheckpoint())
	require.Len(t, l.checkpointed, len(files))
	files[1].data = files[0].data

	recovered := mustOpen(t, fileSystem).Replicas()
	_, _, err := recovered.Get(0, "key")

	require.ErrorIs(t, err, ErrCorrupt)
	_ = recovered.close()
	mustOpen(t, fileSystem)
	require.True(t, isQuarantined(t, fileSystem))
}

// K1610
func TestDamageBeforeCheckpointIsFoundSoonAfterStart(t *testing.T) {
	t.Parallel()
	m := newMixedLog(t, 0)
	m.replicas.checkpointed[len(m.replicas.checkpointed)/2].file.(*inode).data[100] ^= 1
	require.NoError(t, m.Close())
	require.NoError(t, m.open())

	require.ErrorIs(t, m.replicas.runMaintenance(), ErrCorrupt)
}
