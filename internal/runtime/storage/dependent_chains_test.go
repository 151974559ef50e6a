package storage

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/testing/knownissue"
)

const patchedKeyCount, noCheckpoint, smallCheckpoint = 200, 1 << 30, 64 << 10

// appendToKey extends the value of a key with a patch, and waits like writeKey.
func (s *spaceTest) appendToKey(index, addedBytes int) {
	target := makeSpaceKey(index)
	base := s.state.copies[target]
	copied := base
	copied.Version.Counter, copied.Value = s.log.Position()+1, base.Value+strings.Repeat("a", addedBytes)
	if s.state.copies[target] = copied; !putAsPatch(s.log, target, base, copied) {
		s.log.Put(target.partition, target.key, copied)
	}
	if s.log.IsBacklogged() || s.log.countUnsyncedBytes() > 4096 {
		s.runMaintenance()
	}
}

// patchKeys creates records of valueBytes, and appends to them. Like an owner, it ends growth on a full disk, and all writes on an exhausted one.
func (s *spaceTest) patchKeys(valueBytes, addedBytes int, isInOrder bool) {
	for index := range patchedKeyCount {
		s.writeKey(index, valueBytes)
	}
	for count := 0; count < 50*patchedKeyCount && s.log.GetDiskSpace() < clustermap.SpaceExhausted; count++ {
		index := count % patchedKeyCount
		if !isInOrder {
			index = s.random.IntN(patchedKeyCount)
		}
		if s.log.GetDiskSpace() == clustermap.SpaceFull {
			s.appendToKey(index, 0)
		} else {
			s.appendToKey(index, addedBytes)
		}
	}
}

// K1812: a segment with only patches looked empty, and its compaction flattened all of their chains at once.
func TestPatchedRecordsDoNotFillDisk(t *testing.T) {
	for name, test := range map[string]struct {
		minCheckpointBytes     int64
		valueBytes, addedBytes int
		isInOrder, staysUsable bool
	}{
		"counters":                   {smallCheckpoint, 3300, 0, false, true},
		"slow growth":                {smallCheckpoint, 3000, 30, false, true},
		"slow growth in order":       {smallCheckpoint, 3000, 30, true, true},
		"fast growth":                {smallCheckpoint, 500, 200, false, true},
		"fast growth in order":       {smallCheckpoint, 500, 200, true, false},
		"slow growth of a small log": {noCheckpoint, 3000, 30, true, false},
		"fast growth of a small log": {noCheckpoint, 500, 200, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSpaceTest(t, test.minCheckpointBytes, false)
			s.patchKeys(test.valueBytes, test.addedBytes, test.isInOrder)
			if test.staysUsable {
				require.Less(t, s.log.GetDiskSpace(), clustermap.SpaceExhausted)
			}

			for index := 0; index < patchedKeyCount; index += 2 {
				s.writeKey(index, 0)
			}
			s.runMaintenance()

			require.Equal(t, clustermap.SpaceAmple, s.log.GetDiskSpace())
			s.requireStateAfterPowerLoss()
		})
	}
}

func TestAppendsReachReserveBeforeDiskIsExhausted(t *testing.T) {
	s := newSpaceTest(t, noCheckpoint, false)
	s.patchKeys(500, 200, false)

	knownissue.ExpectFailure(t, "K1813", func(t knownissue.T) { require.Equal(t, clustermap.SpaceFull, s.log.GetDiskSpace()) })
}
