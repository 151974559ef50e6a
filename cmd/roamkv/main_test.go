package main

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/frontend/admin"
	"github.com/roamkv/roamkv/internal/runtime/monitor"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// runMainVariable makes the test binary act as the roamkv binary, so that the
// processes of a test have its build flags, such as -race.
const runMainVariable = "RUN_ROAMKV_MAIN"

func TestMain(m *testing.M) {
	if os.Getenv(runMainVariable) != "" {
		main()
	}
	os.Exit(m.Run())
}

// requireExitCode runs a command line in this process and returns its standard
// output followed by its standard error.
func requireExitCode(t *testing.T, expected int, arguments ...string) string {
	t.Helper()
	exitCode, output := captureCommand(t, "", arguments...)
	require.Equal(t, expected, exitCode, "%q: %s", arguments, output)
	return output
}

func captureCommand(t *testing.T, input string, arguments ...string) (exitCode int, output string) {
	var stdout, stderr bytes.Buffer
	exitCode = runCommand(t.Context(), arguments, strings.NewReader(input), &stdout, &stderr)
	return exitCode, stdout.String() + stderr.String()
}

func TestUsageErrorsHaveTheirOwnExitCode(t *testing.T) {
	for _, arguments := range [][]string{
		{"unknown"}, {"credentials", "unknown"}, {"get"}, {"get", "key", "--raw", "--json"}, {"status", "--unknown"},
		{"status", "--address", "ftp://host"}, {"status", "--timeout", "0s"}, {"serve"}, {"serve", "--config", "absent.toml"},
		{"dev", "--nodes", "0"}, {"dev", "--base-port", "65535"},
	} {
		require.Contains(t, requireExitCode(t, exitUsage, arguments...), "roamkv: ")
	}
}

// An unset shell variable must not select another node, or every key.
func TestEmptySelectionIsUsageError(t *testing.T) {
	address := testcluster.PickAddress(t)
	require.Contains(t, requireExitCode(t, exitUsage, "drain", "", "--address", address), "NODE is empty")
	require.Contains(t, requireExitCode(t, exitUsage, "import", "redis://"+address, "--match", "", "--address", address), "--match is empty")
}

func TestCredentialsCommandsRotateAuthority(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "credentials")
	requireExitCode(t, exitFailure, "credentials", "show", directory)
	clusterLine, _, _ := strings.Cut(requireExitCode(t, exitSuccess, "credentials", "create", directory), "\n")
	require.Contains(t, requireExitCode(t, exitFailure, "credentials", "create", directory), "already exists")
	for _, step := range []string{"add-ca", "renew", "remove-old-ca", "show"} {
		require.Contains(t, requireExitCode(t, exitSuccess, "credentials", step, directory), clusterLine)
	}
}

func TestRecordCommands(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 1})
	server, err := admin.Listen(admin.Config{Address: "127.0.0.1:0"}, cluster.Node(0))
	require.NoError(t, err)
	defer server.Close()
	t.Setenv("ROAMKV_ADDRESS", server.Address())

	const key, value = "device\x1b[2J", "line\n\xff\u202e"
	requireExitCode(t, exitNegative, "get", key)
	requestID := testcluster.GetRequestID(t, "first").String()
	requireExitCode(t, exitUsage, "set", key, value, "--request-id", "plain")
	exitCode, _ := captureCommand(t, value, "set", key, "-", "--request-id", requestID)
	require.Equal(t, exitSuccess, exitCode)
	requireExitCode(t, exitSuccess, "set", key, value, "--request-id", requestID)
	requireExitCode(t, exitNegative, "set", key, "other", "--request-id", requestID)
	requireExitCode(t, exitNegative, "del", key, "--request-id", requestID)
	require.Equal(t, value, requireExitCode(t, exitSuccess, "get", key, "--raw"))
	require.Equal(t, `"line\n\xff\u202e"`+"\n", requireExitCode(t, exitSuccess, "get", key))
	require.Contains(t, requireExitCode(t, exitSuccess, "hot-keys"), `"device\x1b[2J"`)
	require.Regexp(t, `Owner: +node-0`, requireExitCode(t, exitSuccess, "locate", key))

	requireExitCode(t, exitSuccess, "set", "hash", "1", "--field", "count")
	require.Equal(t, "FIELD  VALUE\ncount  1\n", requireExitCode(t, exitSuccess, "get", "hash"))
	require.JSONEq(t, `{"key": "hash", "value": "1"}`, requireExitCode(t, exitSuccess, "get", "hash", "--field", "count", "--json"))
	requireExitCode(t, exitNegative, "get", "hash", "--field", "absent")
	requireExitCode(t, exitSuccess, "set", "expiring", "1", "--ttl", "1h")
	require.Contains(t, requireExitCode(t, exitSuccess, "get", "expiring", "--json"), "expires_at")
	require.Contains(t, requireExitCode(t, exitSuccess, "__complete", "remove", ""), "node-0\n")

	require.NoError(t, server.Close())
	requireExitCode(t, exitUnavailable, "set", key, "value")
}

func TestStatusSaysWhichNodePartitionsWaitFor(t *testing.T) {
	var output strings.Builder
	require.NoError(t, printStatus(&output, &admin.Overview{Status: admin.Status{
		Nodes:    []admin.Member{{Name: "edge-1"}},
		Problems: []monitor.Problem{{IsCritical: true, Cause: "2 partitions wait for edge-7", Repair: "start the node"}},
	}}))
	require.Regexp(t, `edge-1 .* no answer`, output.String())
	require.Contains(t, output.String(), "Problem: 2 partitions wait for edge-7\n  What to do: start the node\n")
}
