package storage

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// removeEndMarker leaves the log in directory as an earlier release, or a power loss, can.
func removeEndMarker(t *testing.T, fileSystem FileSystem, directory string) {
	if err := fileSystem.Remove(filepath.Join(directory, "end")); !errors.Is(err, fs.ErrNotExist) {
		require.NoError(t, err)
	}
}

// taggedLog is a log whose tag is in its own file. Neither function closes it, as in a crash.
type taggedLog struct {
	fileName string
	// write returns the offset of the last batch.
	write func(t *testing.T, fileSystem FileSystem, entries [][]byte) int64
	read  func(fileSystem FileSystem) ([][]byte, error)
}

var taggedLogs = map[string]taggedLog{
	"control log": {
		controlFileName,
		func(t *testing.T, fileSystem FileSystem, entries [][]byte) (lastOffset int64) {
			log, _, err := openControlLog(fileSystem, "/")
			require.NoError(t, err)
			require.NoError(t, log.Replace(entries[0]))
			for _, entry := range entries[1:] {
				lastOffset = log.end
				require.NoError(t, log.Append(entry))
			}
			return lastOffset
		},
		func(fileSystem FileSystem) ([][]byte, error) {
			_, entries, err := openControlLog(fileSystem, "/")
			return entries, err
		},
	},
	"holder log": {
		"odd",
		func(t *testing.T, fileSystem FileSystem, entries [][]byte) (lastOffset int64) {
			log, _, err := openHolderLog(fileSystem, "/")
			require.NoError(t, err)
			require.NoError(t, errors.Join(log.Write([]byte("first generation"), true), log.Write([]byte("second generation"), true)))
			for index, entry := range entries {
				lastOffset = int64(index) * blockBytes
				require.NoError(t, log.Write(entry, index == 0))
			}
			return lastOffset
		},
		func(fileSystem FileSystem) ([][]byte, error) {
			_, writes, err := openHolderLog(fileSystem, "/")
			return writes, err
		},
	},
}

// listDamages returns changes to the bytes around the headers at offsets.
func listDamages(offsets ...int64) map[string]func(data []byte) []byte {
	damages := map[string]func([]byte) []byte{}
	for _, offset := range offsets {
		for bit := range int64(8 * (batchHeaderBytes + 2)) {
			damages[fmt.Sprintf("bit %d at offset %d", bit, offset)] = func(data []byte) []byte {
				data[offset+bit/8] ^= 1 << (bit % 8)
				return data
			}
		}
		for _, byteCount := range []int{8, batchHeaderBytes, sectorBytes} {
			for _, filler := range []byte{0, 0xff} {
				damages[fmt.Sprintf("%d bytes of %d at offset %d", byteCount, filler, offset)] = func(data []byte) []byte {
					copy(data[offset:], bytes.Repeat([]byte{filler}, byteCount))
					return data
				}
			}
		}
	}
	return damages
}

func TestDamageToTaggedLogLosesNoBatchSilently(t *testing.T) {
	entries := [][]byte{[]byte("snapshot"), []byte("first"), []byte("second")}
	for name, log := range taggedLogs {
		for _, hasMarker := range []bool{true, false} {
			t.Run(fmt.Sprintf("%s, marker %t", name, hasMarker), func(t *testing.T) {
				t.Parallel()
				fileSystem := newCrashFileSystem(nil)
				lastOffset := log.write(t, fileSystem, entries)
				damages := listDamages(0)
				if hasMarker {
					damages = listDamages(0, lastOffset)
					damages["truncation"] = func(data []byte) []byte { return data[:lastOffset] }
					damages["empty file"] = func(data []byte) []byte { return data[:0] }
				}
				for _, file := range fileSystem.root.children {
					file.data = file.data[:min(len(file.data), 4*blockBytes)]
				}
				for description, applyDamage := range damages {
					damaged := newCrashFileSystem(nil)
					for name, file := range fileSystem.root.children {
						damaged.root.children[name] = damaged.newInode()
						damaged.root.children[name].data = slices.Clone(file.data)
					}
					if !hasMarker {
						removeEndMarker(t, damaged, "/")
					}
					file := damaged.root.children[log.fileName]
					file.data = applyDamage(file.data)
					if recovered, err := log.read(damaged); !errors.Is(err, ErrCorrupt) {
						require.NoError(t, err, description)
						require.Equal(t, entries, recovered, description)
					}
				}
			})
		}
	}
}

func TestMissingFileOfTaggedLogIsCorruption(t *testing.T) {
	for name, log := range taggedLogs {
		fileSystem := newCrashFileSystem(nil)
		log.write(t, fileSystem, [][]byte{[]byte("snapshot")})
		require.NoError(t, fileSystem.Remove("/"+log.fileName))
		_, err := log.read(fileSystem)
		require.ErrorIs(t, err, ErrCorrupt, name)
	}
}

func TestTruncatedActiveSegmentIsCorruptionAfterCrash(t *testing.T) {
	fileSystem := newCrashFileSystem(nil)
	l := mustOpen(t, fileSystem).Replicas()
	for mark := range uint64(2) {
		l.SetSyncMark(0, mark+1)
		syncLog(t, l)
	}
	file := l.active.file.(*inode)
	file.data = file.data[:len(file.data)/2]
	mustOpen(t, fileSystem)
	require.True(t, isQuarantined(t, fileSystem))
}

// unreadableFileSystem fails to open one path.
type unreadableFileSystem struct {
	FileSystem
	path string
}

func (u unreadableFileSystem) Open(path string) (File, error) {
	if path == u.path {
		return nil, syscall.EIO
	}
	return u.FileSystem.Open(path)
}

func TestReadErrorBesideTornSnapshotIsNoCorruption(t *testing.T) {
	fileSystem := newCrashFileSystem(nil)
	log, _, err := openHolderLog(fileSystem, "/")
	require.NoError(t, err)
	for index := range 6 {
		require.NoError(t, log.Write([]byte("data"), index%3 == 0))
	}
	// The next snapshot has replaced only the second block of the former generation.
	clear(fileSystem.root.children["odd"].data[blockBytes:][:blockBytes])
	_, _, err = openHolderLog(unreadableFileSystem{fileSystem, "/even"}, "/")
	require.ErrorIs(t, err, syscall.EIO)
	require.NotErrorIs(t, err, ErrCorrupt)
	_, writes, err := openHolderLog(fileSystem, "/")
	require.NoError(t, err)
	require.Len(t, writes, 3)
}
