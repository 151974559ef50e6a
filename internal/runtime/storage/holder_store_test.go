package storage

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
)

// Each round ends in a crash, a power loss or both, after I/O errors as on a full disk.
func TestHolderStoreKeepsBothHalvesThroughCrashes(t *testing.T) {
	const seedCount, roundCount = 8, 40
	for seed := range uint64(seedCount) {
		random := rand.New(rand.NewPCG(seed, 0))
		fileSystem := newCrashFileSystem(random)
		// allowed has the acknowledged contents, and then those after each failed write since.
		allowed := [][][]byte{nil}
		for round := range roundCount {
			fileSystem.beforeChange = func() error { return nil }
			store, writes, err := openHolderStore(fileSystem, "/")
			require.NoError(t, err, "seed %d, round %d", seed, round)
			require.True(t, slices.ContainsFunc(allowed, func(expected [][]byte) bool { return slices.EqualFunc(expected, writes, bytes.Equal) }),
				"seed %d, round %d: the %d recovered writes are not the expected ones", seed, round, len(writes))
			allowed = [][][]byte{writes}

			var lastHalf [][]byte
			for _, failure := range []error{syscall.ENOSPC, errCrashed}[random.IntN(2):] {
				fileSystem.failAfter(random.IntN(40), failure)
				for isFirst := true; isFirst || err == nil; isFirst = false {
					data, write, kept := drawWrite(random, round), store.Append, allowed[0]
					if choice := random.IntN(8); isFirst || choice == 0 {
						write, kept, lastHalf = store.Replace, nil, nil
					} else if choice < 4 {
						write, kept, lastHalf = store.Continue, lastHalf, nil
					}
					if err, lastHalf = write(data), append(lastHalf, data); err == nil {
						allowed = nil
					}
					allowed = append(allowed, slices.Concat(kept, [][]byte{data}))
				}
				require.ErrorIs(t, err, failure)
			}
			if random.IntN(4) > 0 {
				fileSystem.root.losePower()
			}
		}
	}
}

func TestHolderStoreDetectsMissingOrOldHalf(t *testing.T) {
	for name, damage := range map[string]func(second, earlierCopy string) error{
		"missing": func(second, _ string) error { return os.RemoveAll(second) },
		"old": func(second, earlierCopy string) error {
			require.NoError(t, os.RemoveAll(second))
			return os.Rename(earlierCopy, second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			path, earlierCopy := t.TempDir(), filepath.Join(t.TempDir(), "copy")
			second := filepath.Join(path, holderDirectoryName, secondHalfDirectoryName)
			d, err := Open(path, testOptions)
			require.NoError(t, err)
			store, _ := d.TakeHolderStore()
			require.NoError(t, store.Replace([]byte("a")))
			require.NoError(t, store.Continue([]byte("b")))
			require.NoError(t, os.CopyFS(earlierCopy, os.DirFS(second)))
			require.NoError(t, store.Append([]byte("c")))
			require.NoError(t, store.Continue([]byte("d")))
			require.NoError(t, d.Close())
			require.Equal(t, []string{"b", "c", "d"}, readHolderLog(t, path))

			require.NoError(t, damage(second, earlierCopy))
			require.Empty(t, readHolderLog(t, path))
			require.DirExists(t, filepath.Join(path, holderDirectoryName+".corrupt-1"))
		})
	}
}

// fullFileSystem has no space for a new directory or file.
type fullFileSystem struct{ FileSystem }

func (f fullFileSystem) MakeDirectory(path string) error {
	if _, err := f.List(path); err != nil {
		return syscall.ENOSPC
	}
	return nil
}

func (fullFileSystem) Create(string) (File, error) { return nil, syscall.ENOSPC }

// K1280: such a directory has no second half.
func TestDirectoryOfEarlierReleaseOpensOnFullDisk(t *testing.T) {
	path, options := t.TempDir(), testOptions.applyDefaults()
	writeHolderLog(t, path, []string{"a"})
	require.NoError(t, os.RemoveAll(filepath.Join(path, holderDirectoryName, secondHalfDirectoryName)))
	options.FileSystem = fullFileSystem{options.FileSystem}

	d, err := Open(path, options)
	require.NoError(t, err)
	store, writes := d.TakeHolderStore()
	require.Equal(t, [][]byte{[]byte("a")}, writes)
	require.NoError(t, store.Replace([]byte("b")))
	require.ErrorIs(t, store.Continue([]byte("c")), syscall.ENOSPC)
	require.NoError(t, store.Replace([]byte("d")))
	require.NoError(t, d.Close())
	require.Equal(t, []string{"d"}, readHolderLog(t, path))
}

// K1281: the offset would carry into the generation, and later writes would go to the other file.
func TestHolderStoreRefusesWriteBeyondMaxFileBytes(t *testing.T) {
	path := t.TempDir()
	d, err := Open(path, testOptions)
	require.NoError(t, err)
	store, _ := d.TakeHolderStore()
	require.NoError(t, store.Replace([]byte("a")))
	half := store.halves[0]
	half.end = makeLocation(half.end.getSegment(), maxFileBytes+1-blockBytes)

	require.ErrorContains(t, store.Append([]byte("b")), "would exceed")
	require.NoError(t, store.Replace([]byte("c")))
	require.NoError(t, d.Close())
	require.Equal(t, []string{"c"}, readHolderLog(t, path))
}

func TestAlignedBufferIsReusedUntilBurstEnds(t *testing.T) {
	const largeBytes = 4 * maxIdleBufferBytes
	var buffer alignedBuffer
	require.Zero(t, testing.AllocsPerRun(10, func() {
		buffer.take(largeBytes)
		buffer.take(blockBytes)
	}))
	for range 1000 {
		require.Zero(t, uintptr(unsafe.Pointer(&buffer.take(blockBytes)[0]))%blockBytes)
	}
	require.LessOrEqual(t, len(buffer.bytes), maxIdleBufferBytes)
}
