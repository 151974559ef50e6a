package storage

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/versioned"
)

// limitedFileSystem refuses the writes that would take its files beyond capacity bytes.
type limitedFileSystem struct {
	*crashFileSystem
	capacity int64
}

type limitedFile struct {
	File
	fileSystem *limitedFileSystem
}

func (n *inode) countBytes() int64 {
	byteCount := int64(len(n.data))
	for _, child := range n.children {
		byteCount += child.countBytes()
	}
	return byteCount
}

func (s *limitedFileSystem) Create(path string) (File, error) {
	file, err := s.crashFileSystem.Create(path)
	return limitedFile{file, s}, err
}

func (f limitedFile) WriteAt(data []byte, offset int64) (int, error) {
	size, _ := f.Size()
	if growth := offset + int64(len(data)) - size; growth > 0 && f.fileSystem.root.countBytes()+growth > f.fileSystem.capacity {
		return 0, syscall.ENOSPC
	}
	return f.File.WriteAt(data, offset)
}

// fillDisk returns a log whose last commit has failed, and which has since removed its keyCount keys.
func fillDisk(t *testing.T, seed uint64) (_ *limitedFileSystem, _ *Log, keyCount int) {
	fileSystem := &limitedFileSystem{newCrashFileSystem(rand.New(rand.NewPCG(seed, 0))), 64 << 10}
	l := mustOpen(t, fileSystem).Replicas()
	l.SetSyncMark(0, 1)
	for ; l.Err() == nil; keyCount++ {
		l.Put(0, fmt.Sprint(keyCount), versioned.Copy{Value: strings.Repeat("v", 1000)})
		_, _ = l.Sync()
		l.recordMaintenanceResult(l.runMaintenance())
	}
	for index := range keyCount {
		l.Remove(0, fmt.Sprint(index))
	}
	l.recordMaintenanceResult(l.runMaintenance())
	require.ErrorIs(t, l.Err(), syscall.ENOSPC, "while a sync mark remains")
	l.SetSyncMark(0, 0)
	return fileSystem, l, keyCount
}

func TestEmptyLogFreesFullDisk(t *testing.T) {
	fileSystem, l, _ := fillDisk(t, 0)

	l.recordMaintenanceResult(l.runMaintenance())

	require.False(t, l.IsBacklogged())
	require.Less(t, fileSystem.root.countBytes(), fileSystem.capacity/4)
	l.Put(0, "key", versioned.Copy{Value: "value"})
	syncLog(t, l)
	fileSystem.root.losePower()
	require.True(t, readState(t, mustOpen(t, fileSystem).Replicas()).isEqual(readState(t, l)))
}

func TestDiskThatStaysFullKeepsFailingAfterReset(t *testing.T) {
	fileSystem, l, _ := fillDisk(t, 0)
	fileSystem.capacity = 0
	l.recordMaintenanceResult(l.runMaintenance())
	require.NoError(t, l.Err())

	l.SetSyncMark(0, 0)
	_, _ = l.Sync()
	l.recordMaintenanceResult(l.runMaintenance())

	require.ErrorIs(t, l.Err(), syscall.ENOSPC)
}

// The write that follows a failed reset must not become durable beside the removed keys.
func TestInterruptedResetKeepsPrefix(t *testing.T) {
	const maxChangeCount = 24
	for seed := range uint64(8 * maxChangeCount) {
		fileSystem, l, keyCount := fillDisk(t, seed)
		fileSystem.failChange(int(seed%maxChangeCount), syscall.EIO)
		l.recordMaintenanceResult(l.runMaintenance())
		fileSystem.clearFailure()
		if fileSystem.capacity *= 4; seed/maxChangeCount%2 == 0 {
			l.recordMaintenanceResult(l.runMaintenance())
		}
		l.Put(0, "later", versioned.Copy{Value: "value"})
		_, err := l.Sync()
		fileSystem.root.losePower()

		recovered := mustOpen(t, fileSystem).Replicas()

		require.False(t, isQuarantined(t, fileSystem), "seed %d", seed)
		_, hasLaterKey := recovered.GetHeader(0, "later")
		require.Equal(t, err == nil, hasLaterKey, "seed %d", seed)
		switch {
		case hasLaterKey:
			require.Equal(t, 1, recovered.Stats().Keys, "seed %d", seed)
		case recovered.GetSyncMark(0) != 0:
			require.GreaterOrEqual(t, recovered.Stats().Keys, keyCount-1, "seed %d", seed)
		default:
			require.Zero(t, recovered.Stats().Keys, "seed %d", seed)
		}
	}
}
