package main

import (
	"net/http"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/roamkv/roamkv/internal/testing/knownissue"
)

func TestCrashExitsWithBlockedLogDestination(t *testing.T) {
	reader, log, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	defer log.Close()
	capacity, err := unix.FcntlInt(log.Fd(), unix.F_GETPIPE_SZ, 0)
	require.NoError(t, err)
	_, err = log.Write(make([]byte, capacity))
	require.NoError(t, err)
	node := createSingleNode(t)
	served := startProcessWithLog(t, log, node.serveArguments...)
	node.requireService(t, served)

	require.NoError(t, served.command.Process.Signal(syscall.SIGSEGV))
	knownissue.ExpectFailure(t, "K32", func(t knownissue.T) { require.Eventually(t, served.hasExited, 5*time.Second, 20*time.Millisecond) })
}

func TestDevClusterRequiresPassword(t *testing.T) {
	dev, nodes := startDev(t, t.TempDir())
	response, err := http.Get("http://" + nodes[0].HTTPAddress + "/v1/status")
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	dev.terminate(t)
	knownissue.ExpectFailure(t, "K41", func(t knownissue.T) { require.Equal(t, http.StatusUnauthorized, response.StatusCode) })
}
