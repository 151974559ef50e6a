package main

import (
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

func createNodeSettings(t *testing.T) []string {
	directory := filepath.Join(t.TempDir(), "credentials")
	requireExitCode(t, exitSuccess, "credentials", "create", directory)
	return []string{"--name", "edge", "--data-dir", t.TempDir(), "--credentials-dir", directory, "--listen-address", testcluster.PickAddress(t), "--client-address", ""}
}

func TestInitSetsLimitsThatServeRefuses(t *testing.T) {
	address := testcluster.PickAddress(t)
	settings := append(createNodeSettings(t), "--http-address", address)
	requireExitCode(t, exitSuccess, slices.Concat([]string{"init", "--nodes", "1", "--partitions", "4", "--max-key-bytes", "2KiB", "--max-record-bytes", "64KiB"}, settings)...)
	require.Contains(t, requireExitCode(t, exitUsage, slices.Concat([]string{"serve", "--max-key-bytes", "4KiB"}, settings)...), "'roamkv configure'")
	startProcess(t, slices.Concat([]string{"serve"}, settings)...)
	waitUntil(t, func() bool {
		exitCode, _ := captureCommand(t, "", "set", "key", "value", "--address", address)
		return exitCode == exitSuccess
	})
	require.Contains(t, requireExitCode(t, exitSuccess, "status", "--address", address), "keys up to 2.0 KiB, records up to 64 KiB")
}

func TestClockAheadOfCertificateIsNoUsageError(t *testing.T) {
	command := new(cobra.Command)
	flags := addNodeFlags(command)
	require.NoError(t, command.ParseFlags(createNodeSettings(t)))
	afterExpiry := time.Now().AddDate(11, 0, 0)
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(afterExpiry))
		_, err := flags.loadSettings()
		require.ErrorContains(t, err, "expired")
		require.Equal(t, exitFailure, getExitCode(err))
	})
}

func TestClockBehindCertificateIsNoUsageError(t *testing.T) {
	command := new(cobra.Command)
	flags := addNodeFlags(command)
	require.NoError(t, command.ParseFlags(createNodeSettings(t)))
	// The clock of a bubble starts in the year 2000.
	synctest.Test(t, func(t *testing.T) {
		_, err := flags.loadSettings()
		require.ErrorContains(t, err, "check this host's clock")
		require.Equal(t, exitFailure, getExitCode(err))
	})
}
