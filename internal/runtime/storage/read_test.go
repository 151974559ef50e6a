package storage

import (
	"testing"

	"github.com/stretchr/testify/require"
)

type unreadableFile struct {
	File
	err error
}

func (f unreadableFile) ReadAt([]byte, int64) (int, error) { return 0, f.err }

func TestReadErrorEndsWhenCopyIsReadable(t *testing.T) {
	for _, failure := range ioErrors {
		_, l := newLogWithChain(t)
		first, file := l.segments[0], l.segments[0].file
		first.file = unreadableFile{file, failure}
		_, _, err := l.Get(patchedKey.partition, patchedKey.key)
		require.ErrorIs(t, err, failure)
		require.ErrorIs(t, l.runMaintenance(), failure)
		l.SetSyncMark(0, 1)
		syncLog(t, l)
		require.ErrorIs(t, l.Err(), failure)

		first.file = file
		require.NoError(t, l.runMaintenance())
		require.NoError(t, l.Err())
		requireCopy(t, l, makeCounterCopy(2, 3000))
	}
}

// Compaction runs inside the read, so it would deadlock if it waited for readers.
func TestRaceSegmentIsRecycledDuringRead(t *testing.T) {
	_, l := newLogWithChain(t)
	file := l.segments[0].file
	l.segments[0].file = &interceptedFile{file, func() {
		require.NoError(t, compactUnthrottled(l))
		clear(file.(*inode).data)
	}}
	requireCopy(t, l, makeCounterCopy(2, 3000))
	require.EqualValues(t, 1, l.Stats().CompactedSegments)
	require.NoError(t, l.Err())
}
