package durablefile

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWriteSyncsDirectoryAfterRename(t *testing.T) {
	defer func() { syncDirectory = SyncDirectory }()
	path := filepath.Join(t.TempDir(), "password")
	syncDirectory = func(directory string) error {
		content, err := os.ReadFile(filepath.Join(directory, "password"))
		require.NoError(t, err)
		require.Equal(t, "secret", string(content))
		return syscall.EIO
	}
	require.ErrorIs(t, Write(path, []byte("secret")), syscall.EIO)
}
