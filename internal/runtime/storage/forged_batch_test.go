package storage

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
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

// Each round loses power before a random change of the file system, or after the last.
func TestValueThatImitatesBatchIsNoCorruptionAfterPowerLoss(t *testing.T) {
	const seedCount, roundCount, maxChangeCount = 100, 3, 8
	for seed := range uint64(seedCount) {
		random := rand.New(rand.NewPCG(seed, 0))
		fileSystem := newCrashFileSystem(random)
		log, _, err := openHolderLog(fileSystem, "/")
		require.NoError(t, err)
		require.NoError(t, log.Write(makeImitatingSnapshot(3), true))
		// allowed has the last acknowledged snapshot and the later attempts, since one can complete another.
		allowed := [][]byte{makeImitatingSnapshot(4)}
		require.NoError(t, log.Write(allowed[0], true))
		for round := range roundCount {
			// A short snapshot leaves the imitation in the file's former contents.
			generation := log.end.getSegment() + 1
			attempted := [][]byte{{0}, makeImitatingSnapshot(generation), makeImitatingSnapshot(generation + 2)}[random.IntN(3)]
			attempted[0] = byte(round + 1)
			fileSystem.failAfter(random.IntN(maxChangeCount), errCrashed)
			if log.Write(attempted, true) == nil {
				allowed = nil
			}
			allowed = append(allowed, attempted)
			fileSystem.root.losePower()
			fileSystem.beforeChange = func() error { return nil }

			var writes [][]byte
			log, writes, err = openHolderLog(fileSystem, "/")

			require.NoError(t, err, "seed %d, round %d", seed, round)
			require.Len(t, writes, 1)
			require.True(t, slices.ContainsFunc(allowed, func(data []byte) bool { return bytes.Equal(data, writes[0]) }), "seed %d, round %d", seed, round)
		}
	}
}

// The marker has only what was synced before the snapshot.
func TestDamagedSnapshotIsCorruptionAfterPowerLoss(t *testing.T) {
	for description, applyDamage := range listDamages(0) {
		fileSystem := newCrashFileSystem(nil)
		taggedLogs["holder log"].write(t, fileSystem, [][]byte{[]byte("snapshot"), []byte("first")})
		marker, file := fileSystem.root.children[endMarkerFileName], fileSystem.root.children["odd"]
		marker.data, file.data = marker.durableData, applyDamage(file.data)

		_, _, err := openHolderLog(fileSystem, "/")

		require.ErrorIs(t, err, ErrCorrupt, description)
	}
}
