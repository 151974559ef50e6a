package storage

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// failAfter fails the changes of fileSystem with err, from the one with the given index on.
func (c *crashFileSystem) failAfter(changeCount int, err error) {
	c.beforeChange = func() error {
		if changeCount--; changeCount < 0 {
			return err
		}
		return nil
	}
}

func drawWrite(random *rand.Rand, index int) []byte {
	return bytes.Repeat(fmt.Appendf(nil, "%d,", index), 1+random.IntN(1<<random.IntN(13)))
}

// Each round ends in a crash, a power loss or both, after I/O errors as on a full disk.
func TestHolderLogKeepsAcknowledgedWritesThroughCrashes(t *testing.T) {
	const seedCount, roundCount = 8, 40
	for seed := range uint64(seedCount) {
		random := rand.New(rand.NewPCG(seed, 0))
		fileSystem := newCrashFileSystem(random)
		// allowed has the acknowledged contents, and then those after each failed write since.
		allowed := [][][]byte{nil}
		for round := range roundCount {
			fileSystem.beforeChange = func() error { return nil }
			log, writes, err := openHolderLog(fileSystem, "/")
			require.NoError(t, err, "seed %d, round %d", seed, round)
			require.True(t, slices.ContainsFunc(allowed, func(expected [][]byte) bool { return slices.EqualFunc(expected, writes, bytes.Equal) }),
				"seed %d, round %d: the %d recovered writes lack an acknowledged one", seed, round, len(writes))
			allowed = [][][]byte{writes}

			needsSnapshot := true
			for _, failure := range []error{syscall.ENOSPC, errCrashed}[random.IntN(2):] {
				fileSystem.failAfter(random.IntN(16), failure)
				for err = nil; err == nil; needsSnapshot = err != nil || random.IntN(3) == 0 {
					data := drawWrite(random, round)
					contents := [][]byte{data}
					if !needsSnapshot {
						contents = slices.Concat(allowed[0], contents)
					}
					if err = log.Write(data, needsSnapshot); err == nil {
						allowed = nil
					}
					allowed = append(allowed, contents)
				}
				require.ErrorIs(t, err, failure)
			}
			if random.IntN(4) > 0 {
				fileSystem.root.losePower()
			}
		}
	}
}

// writeHolderLog stores each of generations as a snapshot and further writes, with the real file system.
func writeHolderLog(t *testing.T, path string, generations ...[]string) {
	d, err := Open(path, testOptions)
	require.NoError(t, err)
	store, _ := d.TakeHolderStore()
	for _, writes := range generations {
		for index, data := range writes {
			require.NoError(t, store.halves[0].Write([]byte(data), index == 0))
		}
	}
	require.NoError(t, d.Close())
}

func readHolderLog(t *testing.T, path string) (writes []string) {
	d, err := Open(path, testOptions)
	require.NoError(t, err)
	_, stored := d.TakeHolderStore()
	for _, data := range stored {
		writes = append(writes, string(data))
	}
	require.NoError(t, d.Close())
	return writes
}

func TestHolderLogReusesItsFiles(t *testing.T) {
	path, large := t.TempDir(), string(bytes.Repeat([]byte("x"), holderGrowthBytes+1))
	measureFiles := func() (sizes []int64) {
		for _, name := range holderFileNames {
			info, err := os.Stat(filepath.Join(path, holderDirectoryName, name))
			require.NoError(t, err)
			sizes = append(sizes, info.Size())
		}
		return sizes
	}
	writeHolderLog(t, path, []string{large, "", "a"}, []string{"b", large, "c"})
	require.Equal(t, []string{"b", large, "c"}, readHolderLog(t, path))
	expectedSizes := measureFiles()

	// The former batches of each file follow the new ones, at the offsets of later batches.
	for _, writes := range [][]string{{large}, {"d"}, {"e", "f"}, {""}} {
		writeHolderLog(t, path, writes)
		require.Equal(t, writes, readHolderLog(t, path))
	}
	require.Equal(t, expectedSizes, measureFiles())
}

func TestHolderLogTellsTornWriteFromCorruption(t *testing.T) {
	former, current := []string{"a", "b", "c"}, []string{"d", "e", "f"}
	for name, test := range map[string]struct {
		fileName      string
		batchIndex    int
		expected      []string
		isQuarantined bool
	}{
		"last batch":            {"even", 2, current[:2], false},
		"earlier batch":         {"even", 1, nil, true},
		"snapshot":              {"even", 0, nil, true},
		"former generation":     {"odd", 1, current, false},
		"former snapshot":       {"odd", 0, current, false},
		"beyond the last batch": {"even", 3, current, false},
	} {
		t.Run(name, func(t *testing.T) {
			path := t.TempDir()
			writeHolderLog(t, path, former, current)
			filePath := filepath.Join(path, holderDirectoryName, test.fileName)
			contents, err := os.ReadFile(filePath)
			require.NoError(t, err)
			contents[test.batchIndex*blockBytes+batchHeaderBytes+1] ^= 0xff
			require.NoError(t, os.WriteFile(filePath, contents, 0o600))
			removeEndMarker(t, OSFileSystem{}, filepath.Dir(filePath))

			require.Equal(t, test.expected, readHolderLog(t, path))
			_, err = os.Stat(filepath.Join(path, holderDirectoryName+".corrupt-1"))
			require.Equal(t, test.isQuarantined, err == nil)
			writeHolderLog(t, path, former)
			require.Equal(t, former, readHolderLog(t, path))
		})
	}
}
