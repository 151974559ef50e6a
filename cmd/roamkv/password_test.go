package main

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

func TestCommandsFindGeneratedPasswordOfOwnNodeOnly(t *testing.T) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	dataDirectory, credentialsDirectory, httpAddress := t.TempDir(), t.TempDir(), testcluster.PickAddress(t)
	settings := []string{
		"--data-dir", dataDirectory, "--credentials-dir", credentialsDirectory,
		"--listen-address", testcluster.PickAddress(t), "--client-address", "", "--http-address", httpAddress,
	}
	requireExitCode(t, exitSuccess, "credentials", "create", credentialsDirectory)
	requireExitCode(t, exitSuccess, slices.Concat([]string{"init", "--nodes", "1", "--partitions", "4"}, settings)...)
	startProcess(t, slices.Concat([]string{"serve"}, settings)...)
	waitUntil(t, func() bool {
		exitCode, _ := captureCommand(t, "", "set", "key", "value", "--address", httpAddress)
		return exitCode == exitSuccess
	})

	// Another user has another cache directory.
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	require.Contains(t, requireExitCode(t, exitFailure, "get", "key", "--address", httpAddress), "pass --password-file")
	passwordFile := filepath.Join(dataDirectory, "password")
	require.Equal(t, "value\n", requireExitCode(t, exitSuccess, "get", "key", "--address", httpAddress, "--password-file", passwordFile))
}
