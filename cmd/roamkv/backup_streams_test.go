package main

import (
	"bytes"
	"context"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/frontend/backup"
	"github.com/roamkv/roamkv/internal/frontend/backup/backuptest"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

func TestBackupPassesThroughStandardStreams(t *testing.T) {
	t.Chdir(t.TempDir())
	source := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(0)
	require.NoError(t, source.Set(t.Context(), "key", "value"))
	reader, _ := serveWithPasswords(t, source)
	var stream, messages bytes.Buffer
	require.Equal(t, exitSuccess, runCommand(t.Context(), append([]string{"backup", "-"}, reader...), nil, &stream, &messages), &messages)
	require.NoFileExists(t, "-")
	contents := stream.String()
	summary, err := backup.Verify(t.Context(), &stream)
	require.NoError(t, err)
	require.Contains(t, messages.String(), summary.FormatID())

	target := backuptest.StartCluster(t, testcluster.Options{Nodes: 1}, summary.FormatID()).Node(0)
	_, writer := serveWithPasswords(t, target)
	runRestore := func(expectedCode int, input string, flags ...string) string {
		exitCode, output := captureCommand(t, input, append([]string{"restore", "-"}, flags...)...)
		require.Equal(t, expectedCode, exitCode, output)
		return output
	}
	require.Contains(t, runRestore(exitSuccess, contents, "--check"), summary.FormatID())
	for _, damaged := range []string{"", contents[:len(contents)-1], contents + "x"} {
		require.Contains(t, runRestore(exitFailure, damaged, writer...), "standard input: truncated or corrupt")
	}
	require.Contains(t, runRestore(exitSuccess, contents, writer...), "Wrote 1 records. 0 keys were already written")
}

func TestBackupPassesThroughNamedPipe(t *testing.T) {
	served := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(0)
	require.NoError(t, served.Set(t.Context(), "key", "value"))
	reader, writer := serveWithPasswords(t, served)
	path := filepath.Join(t.TempDir(), "pipe")
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	var contents []byte
	var peer errgroup.Group
	peer.Go(func() (err error) {
		contents, err = os.ReadFile(path)
		return err
	})
	runTransfer(t, exitSuccess, reader, "backup", path)
	require.NoError(t, peer.Wait())

	runTransfer(t, exitSuccess, writer, "del", "key")
	peer.Go(func() error { return os.WriteFile(path, contents, 0) })
	require.Contains(t, runTransfer(t, exitSuccess, writer, "restore", path, "--key", "key"), "Wrote 1 records")
	require.NoError(t, peer.Wait())
}

func TestRestoreFromBlockedInputCanBeInterrupted(t *testing.T) {
	input, feeder := io.Pipe()
	defer feeder.Close()
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		_, _ = feeder.Write([]byte("r")) // It returns once the command reads.
		cancel()
	}()
	var output strings.Builder
	require.Equal(t, exitFailure, runCommand(ctx, []string{"restore", "-", "--address", testcluster.PickAddress(t)}, input, &output, &output))
	require.Contains(t, output.String(), context.Canceled.Error())
}

func TestCommandThatTimesOutBeforeItsNodeNamesTheOutage(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Configure: func(config *roamkv.Config) { config.Timeout = time.Minute }})
	_, flags := serveWithPasswords(t, cluster.Node(0))
	cluster.Stop(1, 2)
	waitUntil(t, func() bool {
		_, output := captureCommand(t, "", append([]string{"status"}, flags...)...)
		return strings.Contains(output, "no write quorum")
	})
	for _, arguments := range [][]string{{"backup", filepath.Join(t.TempDir(), "backup")}, {"scan"}, {"get", "key"}} {
		output := runTransfer(t, exitUnavailable, append(arguments[1:], append(flags, "--timeout", "1s")...), arguments[0])
		require.Contains(t, output, "no write quorum")
		require.NotContains(t, output, "HTTP port")
	}
}
