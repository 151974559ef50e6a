//go:build !roamkv_portable

package storage

import (
	"math"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The kernel refuses O_DIRECT for os.DevNull with EINVAL, as on a file system without direct I/O.
// A directFile would then skip the Sync that its writes need.
func TestFileWithoutDirectIOIsSynced(t *testing.T) {
	file, err := OSFileSystem{}.OpenDirect(os.DevNull)
	require.NoError(t, err)
	defer file.Close()
	require.IsType(t, osFile{}, file)
}

// With one processor a write is asynchronous, and with many it blocks.
func TestDirectWritesCompleteAndReportErrors(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	for _, processorCount := range []int{1, 64} {
		runtime.GOMAXPROCS(processorCount)
		require.Eventually(t, func() bool { return mayBlock() == (processorCount > 1) }, time.Minute, time.Millisecond)
		path := filepath.Join(t.TempDir(), "file")
		file, err := OSFileSystem{}.OpenDirect(path)
		require.NoError(t, err)
		block := new(alignedBuffer).take(blockBytes)
		copy(block, "data")
		require.NoError(t, writeAndSync(file, block, blockBytes))
		require.ErrorIs(t, writeAndSync(file, block, math.MaxInt64&^(blockBytes-1)), syscall.EINVAL)
		require.NoError(t, file.Close())

		contents, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, block, contents[blockBytes:])
	}
}
