package storage

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/testing/knownissue"
)

// makeImitatingSnapshot returns data of which the second block is a valid batch of generation, under a guessed tag.
func makeImitatingSnapshot(generation uint32) []byte {
	data := make([]byte, 2*blockBytes)
	prefixBytes := batchHeaderBytes + len(binary.AppendUvarint(nil, uint64(len(data))))
	sealBatch(data[blockBytes-prefixBytes:][:batchHeaderBytes+1], 1, makeLocation(generation, blockBytes))
	return data
}

func TestValueThatImitatesBatchIsNoCorruption(t *testing.T) {
	// The file of generation 1 is the next to be overwritten, or has just been.
	for _, snapshotCount := range []int{2, 3} {
		fileSystem := newCrashFileSystem(nil)
		log, _, err := openHolderLog(fileSystem, "/")
		require.NoError(t, err)
		require.NoError(t, log.Write(makeImitatingSnapshot(3), true))
		for range snapshotCount - 1 {
			require.NoError(t, log.Write([]byte("snapshot"), true))
		}

		_, writes, err := openHolderLog(fileSystem, "/")

		require.NoError(t, err)
		require.Equal(t, [][]byte{[]byte("snapshot")}, writes)
	}
}

func TestValueThatImitatesBatchIsNoCorruptionAfterPowerLoss(t *testing.T) {
	fileSystem := newCrashFileSystem(nil)
	log, _, err := openHolderLog(fileSystem, "/")
	require.NoError(t, err)
	require.NoError(t, log.Write(makeImitatingSnapshot(3), true))
	require.NoError(t, log.Write([]byte("snapshot"), true))
	previousMarker := log.marker
	require.NoError(t, log.Write([]byte("snapshot"), true))
	// A power loss undoes the last write of the end marker, which is not synced.
	log.marker.recordEnd(previousMarker.tag, previousMarker.end)

	_, writes, err := openHolderLog(fileSystem, "/")

	if err != nil {
		require.ErrorIs(t, err, ErrCorrupt)
	}
	knownissue.ExpectFailure(t, "K442", func(t knownissue.T) {
		require.NoError(t, err)
		require.Equal(t, [][]byte{[]byte("snapshot")}, writes)
	})
}
