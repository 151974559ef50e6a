package transport

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/runtime/credentials"
)

func TestCloseDoesNotWaitForHungCredentialsFile(t *testing.T) {
	directory := createCredentials(t)
	peer, path := startPeer(t, directory), filepath.Join(directory, credentials.AuthorityCertificateFile)
	require.NoError(t, syscall.Mkfifo(path+".fifo", 0o600))
	require.NoError(t, os.Rename(path+".fifo", path))
	// The open returns once the reload has opened the FIFO, whose read then blocks.
	writer, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(t, err)
	defer writer.Close()

	closed := make(chan error, 1)
	go func() { closed <- peer.Close() }()
	select {
	case err := <-closed:
		require.NoError(t, err)
	case <-time.After(testTimeout):
		require.FailNow(t, "Close waits for the file")
	}
}
