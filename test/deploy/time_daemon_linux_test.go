package deploy

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/command/devcluster"
	"github.com/roamkv/roamkv/internal/support/freeport"
)

// The answers of adjtimex, as strace injects them. A call that succeeds without running reports no error of the clock.
const synchronizedClock, refusedQuery = "retval=0", "error=EPERM"

// startWithClock starts arguments with answer for every adjtimex. stop kills them, as a power cut would.
func startWithClock(t *testing.T, answer string, arguments ...string) (stop func()) {
	options := []string{"-f", "-qq", "--seccomp-bpf", "-o", os.DevNull, "-e", "trace=adjtimex", "-e", "inject=adjtimex:" + answer}
	command := exec.CommandContext(t.Context(), "strace", slices.Concat(options, arguments)...)
	command.Stdout, command.Stderr, command.SysProcAttr = t.Output(), t.Output(), &syscall.SysProcAttr{Setpgid: true}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
	require.NoError(t, command.Start())
	return func() {
		require.NoError(t, command.Cancel())
		require.Error(t, command.Wait())
	}
}

// T6: the host had a time daemon, and restarts without it.
func TestServeAwaitsTimeDaemonAndDevDoesNot(t *testing.T) {
	if _, err := exec.LookPath("strace"); err != nil {
		t.Skip(err)
	}
	executable, directory := buildImage(t), t.TempDir()
	port, err := freeport.Default.Reserve(devcluster.PortsPerNode)
	require.NoError(t, err)
	runDev := func(answer string) (node devcluster.Node) {
		manifestPath := filepath.Join(directory, devcluster.ManifestFile)
		require.NoError(t, os.RemoveAll(manifestPath))
		defer startWithClock(t, answer, executable, "dev", "--nodes", "1", "--all-users", "--data-dir", directory, "--base-port", fmt.Sprint(port))()
		require.EventuallyWithT(t, func(t *assert.CollectT) { require.FileExists(t, manifestPath) }, timeout, pollInterval)
		var manifest devcluster.Manifest
		require.NoError(t, json.Unmarshal(readFile(t, manifestPath), &manifest))
		return manifest.Nodes[0]
	}
	waitUntilStopped := func() {
		require.Eventually(t, func() bool { return freeport.Check(port, devcluster.PortsPerNode) == nil }, timeout, pollInterval)
	}
	node := runDev(synchronizedClock)
	waitUntilStopped()

	stop := startWithClock(t, refusedQuery, node.Command...)
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		response, err := http.Get("http://" + node.HTTPAddress + "/readyz") //nolint:noctx // The node's exit ends it.
		require.NoError(t, err)
		defer response.Body.Close()
		text, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.Contains(t, string(text), "waits until a time daemon has synchronized")
	}, timeout, pollInterval)
	stop()
	waitUntilStopped()

	runDev(refusedQuery)
	require.Contains(t, string(readFile(t, node.LogFile)), "source=operator")
}
