package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/command/devcluster"
	"github.com/roamkv/roamkv/internal/frontend/admin"
	"github.com/roamkv/roamkv/internal/support/freeport"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

const processTimeout = 2 * time.Minute

// process is a roamkv process that a test started.
type process struct {
	command *exec.Cmd
	output  bytes.Buffer // readable once exited is closed
	exited  chan struct{}
}

// startProcess runs the binary in a process group, which is killed when the test ends.
func startProcess(t *testing.T, arguments ...string) *process {
	return startProcessWithLog(t, nil, arguments...)
}

// startProcessWithLog sends standard error to log, unless that is nil.
func startProcessWithLog(t *testing.T, log *os.File, arguments ...string) *process {
	if testing.Short() {
		t.Skip("starts processes")
	}
	executable, err := os.Executable()
	require.NoError(t, err)
	p := &process{command: exec.Command(executable, arguments...), exited: make(chan struct{})}
	p.command.Dir, p.command.Env = t.TempDir(), append(os.Environ(), runMainVariable+"=1")
	p.command.Stdout, p.command.Stderr = &p.output, &p.output
	if log != nil {
		p.command.Stderr = log
	}
	p.command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	require.NoError(t, p.command.Start())
	go func() {
		defer close(p.exited)
		_ = p.command.Wait() // ProcessState has the outcome
	}()
	t.Cleanup(func() {
		if !p.hasExited() {
			_ = syscall.Kill(-p.command.Process.Pid, syscall.SIGKILL) // it may just have exited
			<-p.exited
		}
		t.Logf("output of %q:\n%s", arguments, &p.output)
		require.NotContains(t, p.output.String(), "DATA RACE")
	})
	return p
}

func (p *process) hasExited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

// requireExit waits for the process and returns its output.
func (p *process) requireExit(t *testing.T, expectedCode int) string {
	t.Helper()
	waitUntil(t, p.hasExited)
	require.Equal(t, expectedCode, p.command.ProcessState.ExitCode())
	return p.output.String()
}

func (p *process) terminate(t *testing.T) string {
	t.Helper()
	require.NoError(t, p.command.Process.Signal(syscall.SIGTERM))
	return p.requireExit(t, exitSuccess)
}

func waitUntil(t *testing.T, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, processTimeout, 20*time.Millisecond)
}

func waitUntilHealthy(t *testing.T, httpAddress string) {
	const nodeCount = 3
	t.Helper()
	waitUntil(t, func() bool {
		var status admin.Status
		exitCode, output := captureCommand(t, "", "status", "--check", "--json", "--address", httpAddress)
		return exitCode == exitSuccess && json.Unmarshal([]byte(output), &status) == nil && status.Self.IsReady && len(status.Nodes) == nodeCount
	})
}

func startDev(t *testing.T, directory string) (*process, []devcluster.Node) {
	// The range is apart from those of other tests, whose stopped nodes need their ports back.
	basePort, err := freeport.Range{First: 6000, End: 7000}.Reserve(3 * devcluster.PortsPerNode)
	require.NoError(t, err)
	dev := startProcess(t, "dev", "--data-dir", directory, "--base-port", strconv.Itoa(basePort))
	var content []byte
	waitUntil(t, func() bool {
		content, _ = os.ReadFile(filepath.Join(directory, devcluster.ManifestFile))
		return content != nil || dev.hasExited()
	})
	var manifest devcluster.Manifest
	require.NoError(t, json.Unmarshal(content, &manifest))
	require.Len(t, manifest.Nodes, 3)
	return dev, manifest.Nodes
}

func killNode(t *testing.T, node devcluster.Node) {
	require.NoError(t, syscall.Kill(node.PID, syscall.SIGKILL))
	waitUntil(t, func() bool { return syscall.Kill(node.PID, 0) != nil })
}

// runRedisCLI runs a command with redis-cli, again while the reply is TRYAGAIN.
func runRedisCLI(t *testing.T, node devcluster.Node, arguments ...string) (reply string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), processTimeout)
	defer cancel()
	for reply = "TRYAGAIN"; strings.HasPrefix(reply, "TRYAGAIN"); {
		output, err := exec.CommandContext(ctx, "redis-cli", append([]string{"-u", "redis://" + node.ClientAddress}, arguments...)...).CombinedOutput()
		require.NoError(t, err, string(output))
		reply = strings.TrimSpace(string(output))
	}
	return reply
}

func TestRedisCLIResumesSessionAfterCrashAndLostDisk(t *testing.T) {
	if _, err := exec.LookPath("redis-cli"); err != nil {
		t.Skip("redis-cli is not installed")
	}
	_, nodes := startDev(t, t.TempDir())
	var lastToken uint64
	acquire := func(node devcluster.Node) string {
		reply := runRedisCLI(t, node, "ROAM.ACQUIRE", "device:42")
		token, err := strconv.ParseUint(reply, 10, 64)
		require.NoError(t, err)
		require.Greater(t, token, lastToken)
		lastToken = token
		return reply
	}
	increment := func(node devcluster.Node, token string) string {
		return runRedisCLI(t, node, "ROAM.FENCED", token, "HINCRBY", "device:42", "messages", "1")
	}

	staleToken := acquire(nodes[1])
	require.Equal(t, "1", increment(nodes[1], staleToken))
	require.Equal(t, "2", increment(nodes[0], acquire(nodes[0])))
	require.Regexp(t, "^FENCED", increment(nodes[1], staleToken))

	// The first node owns the record, founded the cluster and leads it.
	killNode(t, nodes[0])
	require.Equal(t, "3", increment(nodes[2], acquire(nodes[2])))
	require.NoError(t, os.RemoveAll(nodes[0].DataDir))
	startProcess(t, nodes[0].Command[1:]...)
	waitUntilHealthy(t, nodes[0].HTTPAddress)

	killNode(t, nodes[2])
	require.Equal(t, "4", increment(nodes[0], acquire(nodes[0])))
}

func TestDevOutlivesItsNodesAndRestartsItsCluster(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "with space")
	dev, nodes := startDev(t, directory)
	requireExitCode(t, exitSuccess, "set", "key", "value", "--address", nodes[0].HTTPAddress)
	require.Contains(t, startProcess(t, "dev", "--data-dir", directory).requireExit(t, exitFailure), "another development cluster is running")
	require.Contains(t, startProcess(t, nodes[1].Command[1:]...).requireExit(t, exitFailure), nodes[1].DataDir)
	for _, node := range nodes {
		killNode(t, node)
	}
	require.False(t, dev.hasExited())
	dev.terminate(t)

	// The cluster returns on other ports, without the disk of its bootstrap node.
	require.NoError(t, os.RemoveAll(nodes[0].DataDir))
	dev, nodes = startDev(t, directory)
	require.Equal(t, "value\n", requireExitCode(t, exitSuccess, "get", "key", "--address", nodes[0].HTTPAddress))
	dev.terminate(t)
	for _, node := range nodes {
		require.ErrorIs(t, syscall.Kill(node.PID, 0), syscall.ESRCH)
	}
	require.NoFileExists(t, filepath.Join(directory, devcluster.ManifestFile))
}

// A killed process keeps its lock and its ports for tens of milliseconds.
func TestCommandWaitsForExitOfKilledProcess(t *testing.T) {
	_, nodes := startDev(t, t.TempDir())
	requireExitCode(t, exitSuccess, "set", "key", "value", "--address", nodes[0].HTTPAddress)
	for index, node := range nodes[:2] {
		require.NoError(t, syscall.Kill(node.PID, syscall.SIGKILL))
		if index == 1 {
			// The lock goes with the directory, so only the ports are in use.
			require.NoError(t, os.Rename(node.DataDir, node.DataDir+".lost"))
		}
		restarted := startProcess(t, node.Command[1:]...)
		waitUntil(t, func() bool {
			exitCode, _ := captureCommand(t, "", "get", "key", "--address", node.HTTPAddress)
			return exitCode == exitSuccess || restarted.hasExited()
		})
		require.False(t, restarted.hasExited())
		waitUntilHealthy(t, node.HTTPAddress)
	}
}

func TestOperatorCreatesRollsAndStopsCluster(t *testing.T) {
	directory := t.TempDir()
	seeds := []string{testcluster.PickAddress(t), testcluster.PickAddress(t), testcluster.PickAddress(t)}
	httpAddresses := []string{testcluster.PickAddress(t), testcluster.PickAddress(t), testcluster.PickAddress(t)}
	getConfigFile := func(index int) string { return filepath.Join(directory, fmt.Sprint(index, ".toml")) }
	for index := range seeds {
		require.NoError(t, os.WriteFile(getConfigFile(index), fmt.Appendf(nil, `
name = "edge-%[1]d"
zone = "zone-%[1]d"
data_dir = "edge-%[1]d"
credentials_dir = "credentials"
password_file = "password"
listen_address = %[2]q
http_address = %[3]q
client_address = ""
join = %[4]q
drain_period = "100ms"
log_format = "json"
log_level = "debug"
`, index, seeds[index], httpAddresses[index], strings.Join(seeds, ",")), 0o600))
	}
	require.NoError(t, os.WriteFile(filepath.Join(directory, "password"), []byte("secret-password\n"), 0o600))
	t.Setenv("ROAMKV_PASSWORD_FILE", filepath.Join(directory, "password"))
	requireExitCode(t, exitSuccess, "credentials", "create", filepath.Join(directory, "credentials"))
	printedSettings := requireExitCode(t, exitSuccess, "serve", "--check", "--config", getConfigFile(0))
	require.NotContains(t, printedSettings, "secret")
	require.Regexp(t, `drain-delay +\(default: .*\)\ndrain-period +100ms\n`, printedSettings)
	initArguments := []string{"init", "--config", getConfigFile(0), "--partitions", "16", "--coordinators", "edge-0, edge-1, edge-2"}
	require.Contains(t, requireExitCode(t, exitUsage, "init", "--config", getConfigFile(0)), "--coordinators is missing")
	requireExitCode(t, exitUsage, "init", "--config", getConfigFile(0), "--coordinators", "edge-0,edge-0,edge-1")
	requireExitCode(t, exitUsage, append(initArguments, "--durability", "tape")...)
	requireExitCode(t, exitSuccess, initArguments...)
	require.Contains(t, requireExitCode(t, exitFailure, initArguments...), "already belongs to a cluster")

	startNode := func(index int) *process { return startProcess(t, "serve", "--config", getConfigFile(index)) }
	nodes := []*process{startNode(0), startNode(1), startNode(2)}
	waitUntilHealthy(t, httpAddresses[0])
	requireExitCode(t, exitSuccess, "set", "key", "secret-value", "--address", httpAddresses[0])
	requireExitCode(t, exitSuccess, "safe-to-stop", "--address", httpAddresses[0])
	requireExitCode(t, exitNegative, "safe-to-stop", "edge-0", "edge-1", "--address", httpAddresses[0])

	duplicate := startProcess(t, "serve", "--config", getConfigFile(2), "--data-dir", t.TempDir(),
		"--listen-address", testcluster.PickAddress(t), "--http-address", "")
	require.Contains(t, duplicate.requireExit(t, exitFailure), "node name is in use")

	for index := range nodes {
		var log string
		if index == 0 {
			require.Contains(t, requireExitCode(t, exitNegative, "drain", "edge-0", "--address", httpAddresses[index]), "--force")
			require.Contains(t, requireExitCode(t, exitSuccess, "drain", "edge-0", "--force", "--address", httpAddresses[index]), "2 copies")
			log = nodes[index].requireExit(t, exitSuccess)
		} else {
			log = nodes[index].terminate(t)
		}
		require.Contains(t, log, `"msg":"draining"`)
		require.NotContains(t, log, "before the drain has finished")
		require.NotContains(t, log, "secret")
		nodes[index] = startNode(index)
		for _, address := range httpAddresses {
			waitUntilHealthy(t, address)
		}
	}
	require.Equal(t, "secret-value\n", requireExitCode(t, exitSuccess, "get", "key", "--address", httpAddresses[2]))

	// Nobody can take over when all nodes stop at once, and none waits for that.
	for _, node := range nodes {
		require.NoError(t, node.command.Process.Signal(syscall.SIGTERM))
	}
	for _, node := range nodes {
		require.NotContains(t, node.requireExit(t, exitSuccess), "deadline exceeded")
	}
}
