package main

import (
	"crypto/rand"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

func TestDrainedNodeWithFailedDiskExitsSuccessfully(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{})
	httpAddress, peer := testcluster.PickAddress(t), cluster.Config(0)
	served := startProcess(t, "serve", "--name", "failing", "--zone", peer.Zone, "--data-dir", t.TempDir(), "--credentials-dir", peer.CredentialsDir,
		"--join", peer.ListenAddress, "--listen-address", testcluster.PickAddress(t), "--client-address", "", "--http-address", httpAddress,
		"--no-password", "--drain-period", "10ms")
	hasStatus := func(text string) bool {
		_, output := captureCommand(t, "", "status", "--json", "--address", httpAddress)
		return strings.Contains(output, text)
	}
	waitUntil(t, func() bool { return hasStatus(`"ready": true`) })

	require.NoError(t, unix.Prlimit(served.command.Process.Pid, unix.RLIMIT_FSIZE, &unix.Rlimit{}, nil))
	waitUntil(t, func() bool {
		return cluster.Node(0).Set(t.Context(), rand.Text(), "value") == nil && hasStatus("failed_disk")
	})
	require.NoError(t, served.command.Process.Signal(syscall.SIGTERM))

	require.Contains(t, served.requireExit(t, exitSuccess), "could not close")
}
