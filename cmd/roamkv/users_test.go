package main

import (
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/frontend/access/accesstest"
	"github.com/roamkv/roamkv/internal/frontend/backup/backuptest"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
	"github.com/roamkv/roamkv/server"
)

func TestRefusalsNameMissingFlagOrRole(t *testing.T) {
	served := serveWithUsers(t, testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(0))
	reader := served.buildFlags("reader")

	require.Contains(t, runTransfer(t, exitFailure, slices.Delete(slices.Clone(reader), 2, 4), "status"), "needs --user too")
	require.Contains(t, runTransfer(t, exitFailure, reader, "set", "key", "value"), "needs the role write")

	standby := serveWithUsers(t, backuptest.StartStandby(t, testcluster.Options{Nodes: 1}).Node(0))
	sources := served.listeners.HTTPAddress() + "," + served.listeners.HTTPAddress()
	output := runTransfer(t, exitFailure, standby.buildFlags("all"), "mirror", sources)
	require.Regexp(t, "pass --source-password-file .* needs --source-user too\n$", output)
	output = runTransfer(t, exitFailure, standby.buildFlags("all")[:2], served.buildMirrorArguments("reader")...)
	require.Regexp(t, "pass --password-file .* needs --user too\n$", output)
}

func TestUserBacksUpAndRestoresOnlyItsKeys(t *testing.T) {
	node, directory := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(0), t.TempDir()
	writeFile := func(name, content string) string {
		path := filepath.Join(directory, name)
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		return path
	}
	usersFile := writeFile("users.toml", accesstest.FormatUser("all", "admin", `""`)+accesstest.FormatUser("some", "write", `"a:", "c:"`))
	listeners, err := server.Listen(node, server.Config{HTTPAddress: "127.0.0.1:0", UsersFile: usersFile})
	require.NoError(t, err)
	defer func() { require.NoError(t, listeners.Close()) }()
	require.Empty(t, listeners.PasswordFile())
	buildFlags := func(name string) []string {
		return []string{"--address", listeners.HTTPAddress(), "--user", name, "--password-file", writeFile(name, name+"-password")}
	}
	all, some := buildFlags("all"), buildFlags("some")
	for _, key := range []string{"a:1", "b:1", "c:1"} {
		require.NoError(t, node.Set(t.Context(), key, "old"))
	}
	wholePath, partPath := filepath.Join(directory, "whole"), filepath.Join(directory, "part")

	require.Regexp(t, `Records +3\n`, runTransfer(t, exitSuccess, all, "backup", wholePath))
	require.Regexp(t, `Records +2\nOnly prefixes +\["a:" "c:"\]`, runTransfer(t, exitSuccess, some, "backup", partPath))
	for _, key := range []string{"a:1", "b:1"} {
		_, err = node.Delete(t.Context(), key)
		require.NoError(t, err)
	}
	require.Contains(t, runTransfer(t, exitFailure, some, "restore", "--prefix", "b:", wholePath), `key "b:1" has none of the prefixes`)
	require.Contains(t, runTransfer(t, exitFailure, some, "restore", partPath), "may restore only by key or prefix")
	runTransfer(t, exitSuccess, some, "restore", "--prefix", "a:", wholePath)

	require.Contains(t, runTransfer(t, exitSuccess, some, "get", "a:1"), "old")
	runTransfer(t, exitNegative, all, "get", "b:1")
	require.Contains(t, runTransfer(t, exitUsage, some[:4], "get", "a:1"), "requires --password-file")

	writeFile("users.toml", accesstest.FormatUser("all", "admin", `""`))
	require.Eventually(t, func() bool {
		return runCommand(t.Context(), append([]string{"get", "a:1"}, some...), nil, io.Discard, io.Discard) == exitFailure
	}, testcluster.Timeout, 100*time.Millisecond)
}
