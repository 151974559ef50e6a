//go:build !roamkv_portable

package storage

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"syscall"
	"testing"
	"time"
	"unsafe"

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

// A write to a full pipe blocks within io_submit, as one to a frozen file system does. If that
// call kept the only processor, the runtime's attempt to preempt it would end it with EINTR.
func TestBlockedSubmissionLeavesProcessorToOtherGoroutines(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	data := make([]byte, 1<<20)
	defer runtime.KeepAlive(data)
	writeToPipe := func() (writtenBytes int, isSubmitted bool) {
		var descriptors [2]int
		require.NoError(t, unix.Pipe2(descriptors[:], unix.O_CLOEXEC))
		reader := os.NewFile(uintptr(descriptors[0]), "pipe")
		var copying sync.WaitGroup
		copying.Go(func() { _, _ = io.Copy(io.Discard, reader) })
		address := uint64(uintptr(unsafe.Pointer(unsafe.SliceData(data))))
		writtenBytes, isSubmitted, _ = runAsynchronously(controlBlock{opcode: opcodeWrite, descriptor: uint32(descriptors[1]), buffer: address, byteCount: uint64(len(data))})
		require.NoError(t, unix.Close(descriptors[1]))
		copying.Wait()
		require.NoError(t, reader.Close())
		return writtenBytes, isSubmitted
	}
	// Any other signal also ends the write early.
	for range 20 {
		if writtenBytes, isSubmitted := writeToPipe(); !isSubmitted {
			t.Skip("the kernel refuses asynchronous I/O")
		} else if writtenBytes == len(data) {
			return
		}
	}
	require.Fail(t, "the reader never ran during the write")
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
