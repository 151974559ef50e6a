//go:build !roamkv_portable

package storage

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestSyncCompletesRepeatedlyAndReportsErrors(t *testing.T) {
	file, err := OSFileSystem{}.Create(filepath.Join(t.TempDir(), "file"))
	require.NoError(t, err)
	defer file.Close()
	for offset := range int64(100) {
		_, err := file.WriteAt([]byte{1}, offset)
		require.NoError(t, errors.Join(err, file.(osFile).syncData(offset%2 == 0)))
	}

	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	defer writer.Close()
	require.ErrorIs(t, osFile{writer}.syncData(false), syscall.EINVAL)
	require.ErrorIs(t, osFile{writer}.syncData(true), syscall.EINVAL)
}

func TestIdleProcessorsExcludeThatOfTheCaller(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	require.False(t, hasIdleProcessors())
	runtime.GOMAXPROCS(8)
	require.Eventually(t, hasIdleProcessors, time.Minute, time.Millisecond)
}

func TestFailedSyncerIsNotReused(t *testing.T) {
	failed := newAsyncSyncer()
	if failed == nil {
		t.Skip("the kernel refuses asynchronous I/O")
	}
	require.NoError(t, failed.completion.Close())
	for len(idleSyncers) > 0 {
		(<-idleSyncers).destroy()
	}
	idleSyncers <- failed
	file, err := OSFileSystem{}.Create(filepath.Join(t.TempDir(), "file"))
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, file.(osFile).syncData(false), "the blocking call takes over")
	require.Empty(t, idleSyncers)
}

// Each sync outlasts several polls, so a timer that passed for a completion
// would leave pages behind.
func TestSyncLeavesNoUnwrittenPages(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "file"))
	require.NoError(t, err)
	defer file.Close()
	countUnwrittenPages := func() uint64 {
		var pages unix.Cachestat_t
		if err := unix.Cachestat(uint(file.Fd()), &unix.CachestatRange{}, &pages, 0); err != nil {
			t.Skipf("cachestat: %v", err)
		}
		return pages.Dirty + pages.Writeback
	}
	_, err = file.WriteAt([]byte{1}, 0)
	require.NoError(t, errors.Join(err, file.Sync()))
	if countUnwrittenPages() > 0 {
		t.Skip("even a blocking fsync writes no pages on this file system")
	}
	for _, mayBlock := range []bool{false, false, false, false, true} {
		_, err := file.WriteAt(make([]byte, 8<<20), 0)
		require.NoError(t, err)
		require.NoError(t, osFile{file}.syncData(mayBlock))
		require.Zero(t, countUnwrittenPages())
	}
}
