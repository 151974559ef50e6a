package storage

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSyncCompletesRepeatedlyAndReportsErrors(t *testing.T) {
	file, err := OSFileSystem{}.Create(filepath.Join(t.TempDir(), "file"))
	require.NoError(t, err)
	defer file.Close()
	for offset := range int64(100) {
		require.NoError(t, writeAndSync(file, []byte{1}, offset))
	}

	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	defer writer.Close()
	require.ErrorIs(t, osFile{writer}.Sync(), syscall.EINVAL)
}
