package storage

import (
	"errors"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// Between its fork and its exec, a child process shares every open file of the host application.
func TestLockIsReleasedWhileChildProcessesStart(t *testing.T) {
	path := filepath.Join(t.TempDir(), lockFileName)
	childResult := make(chan error, 1)
	go func() {
		var err error
		for range 100 {
			err = errors.Join(err, exec.CommandContext(t.Context(), "true").Run())
		}
		childResult <- err
	}()
	for len(childResult) == 0 {
		lock, err := OSFileSystem{}.Lock(path)
		require.NoError(t, err)
		require.NoError(t, lock.Close())
	}
	require.NoError(t, <-childResult)
}
