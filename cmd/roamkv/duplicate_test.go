package main

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/command/devcluster"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// startVariant runs the command of node on other ports and in directory. The flags
// override its own.
func startVariant(t *testing.T, node devcluster.Node, directory string, flags ...string) *process {
	ports := []string{"--listen-address=127.0.0.1:0", "--client-address=", "--http-address=", "--data-dir", directory}
	return startProcess(t, slices.Concat(node.Command[1:], ports, flags)...)
}

func countLogLines(t *testing.T, nodes []devcluster.Node, text string) (count int) {
	for _, node := range nodes {
		log, err := os.ReadFile(node.LogFile)
		require.NoError(t, err)
		count += strings.Count(string(log), text)
	}
	return count
}

func TestCopyOfRunningCoordinatorExits(t *testing.T) {
	dev, nodes := startDev(t, t.TempDir())
	for _, node := range nodes {
		waitUntilHealthy(t, node.HTTPAddress)
		directory := filepath.Join(t.TempDir(), "copy")
		require.NoError(t, os.CopyFS(directory, os.DirFS(node.DataDir)))
		output := startVariant(t, node, directory).requireExit(t, exitFailure)
		require.Contains(t, output, "node name is in use")
		require.NotContains(t, output, "coordinator recovered its log")
	}
	waitUntil(t, func() bool { return countLogLines(t, nodes, "a second process claims the name") >= len(nodes) })
	dev.terminate(t)
}

func TestNodeWithAddressOfAnotherExits(t *testing.T) {
	dev, nodes := startDev(t, t.TempDir())
	flags := []string{"--name=misconfigured", "--advertise-address", nodes[1].PeerAddress}
	expected := "another process answers at " + nodes[1].PeerAddress
	require.Contains(t, startVariant(t, nodes[1], t.TempDir(), flags...).requireExit(t, exitFailure), expected)

	killNode(t, nodes[1])
	httpAddress := testcluster.PickAddress(t)
	misconfigured := startVariant(t, nodes[1], t.TempDir(), append(flags, "--http-address", httpAddress)...)
	hasHealthStatus := func(expectedCode int) bool {
		response, err := http.Get("http://" + httpAddress + "/healthz")
		return err == nil && response.Body.Close() == nil && response.StatusCode == expectedCode
	}
	waitUntil(t, func() bool { return hasHealthStatus(http.StatusOK) })
	restarted := startProcess(t, nodes[1].Command[1:]...)
	waitUntil(t, func() bool { return misconfigured.hasExited() || hasHealthStatus(http.StatusServiceUnavailable) })
	waitUntilHealthy(t, nodes[1].HTTPAddress)
	require.NoError(t, restarted.command.Process.Signal(syscall.SIGINT))
	dev.terminate(t)
}
