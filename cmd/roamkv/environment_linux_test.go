package main

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// singleNode is a cluster of one node that has been created and not yet started.
type singleNode struct {
	peerAddress, clientAddress, httpAddress string
	serveArguments                          []string
}

func createSingleNode(t *testing.T) singleNode {
	n := singleNode{peerAddress: testcluster.PickAddress(t), clientAddress: testcluster.PickAddress(t), httpAddress: testcluster.PickAddress(t)}
	credentials := filepath.Join(t.TempDir(), "credentials")
	settings := []string{
		"--data-dir", t.TempDir(), "--credentials-dir", credentials, "--no-password", "--drain-period", "10ms",
		"--listen-address", n.peerAddress, "--client-address", n.clientAddress, "--http-address", n.httpAddress,
	}
	requireExitCode(t, exitSuccess, "credentials", "create", credentials)
	requireExitCode(t, exitSuccess, append([]string{"init", "--nodes", "1", "--partitions", "4"}, settings...)...)
	n.serveArguments = append([]string{"serve"}, settings...)
	return n
}

func (n singleNode) requireService(t *testing.T, served *process) {
	t.Helper()
	waitUntil(t, func() bool {
		exitCode, _ := captureCommand(t, "", "set", "key", "value", "--address", n.httpAddress)
		return exitCode == exitSuccess || served.hasExited()
	})
	require.False(t, served.hasExited())
}

func TestServeIgnoresSignalsThatDoNotAskItToStop(t *testing.T) {
	node := createSingleNode(t)
	served := startProcess(t, node.serveArguments...)
	node.requireService(t, served)
	for _, signal := range []syscall.Signal{syscall.SIGHUP, syscall.SIGPIPE, syscall.SIGUSR1, syscall.SIGUSR2, syscall.SIGALRM, syscall.SIGTTOU, syscall.SIGXFSZ} {
		require.NoError(t, served.command.Process.Signal(signal))
		node.requireService(t, served)
	}
	log := served.terminate(t)
	require.Contains(t, log, "signal=hangup")
	require.Contains(t, log, "msg=draining")
}

func TestCrashIsNotTakenForInvalidConfiguration(t *testing.T) {
	node := createSingleNode(t)
	served := startProcess(t, node.serveArguments...)
	node.requireService(t, served)
	require.NoError(t, served.command.Process.Signal(syscall.SIGSEGV))
	waitUntil(t, served.hasExited)
	require.Equal(t, syscall.SIGABRT, served.command.ProcessState.Sys().(syscall.WaitStatus).Signal())
}

func TestCoreDumpExcludesAllMemory(t *testing.T) {
	t.Setenv("GOTRACEBACK", "")
	node := createSingleNode(t)
	served := startProcess(t, node.serveArguments...)
	node.requireService(t, served)
	filter, err := os.ReadFile(fmt.Sprintf("/proc/%d/coredump_filter", served.command.Process.Pid))
	require.NoError(t, err)
	require.Equal(t, "00000000\n", string(filter))
}

func TestServeOutlivesItsLogDestination(t *testing.T) {
	for _, destination := range []string{"blocked pipe", "closed pipe", "full disk"} {
		t.Run(destination, func(t *testing.T) {
			reader, log, err := os.Pipe()
			require.NoError(t, err)
			defer reader.Close()
			defer log.Close()
			switch destination {
			case "blocked pipe":
				var capacity int
				capacity, err = unix.FcntlInt(log.Fd(), unix.F_GETPIPE_SZ, 0)
				require.NoError(t, err)
				_, err = log.Write(make([]byte, capacity))
			case "closed pipe":
				err = reader.Close()
			default:
				log, err = os.OpenFile("/dev/full", os.O_WRONLY, 0)
				defer log.Close()
			}
			require.NoError(t, err)
			node := createSingleNode(t)
			served := startProcessWithLog(t, log, node.serveArguments...)
			node.requireService(t, served)
			startProcessWithLog(t, log, node.serveArguments...).requireExit(t, exitFailure)
			served.terminate(t)
		})
	}
}

func TestIdleConnectionsLeaveDescriptorsForDiskAndProbes(t *testing.T) {
	const descriptorLimit = 256
	node := createSingleNode(t)
	served := startProcess(t, node.serveArguments...)
	node.requireService(t, served)
	pid := served.command.Process.Pid
	require.NoError(t, unix.Prlimit(pid, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: descriptorLimit, Max: descriptorLimit}, nil))
	var last net.Conn
	for _, address := range []string{node.peerAddress, node.httpAddress, node.clientAddress} {
		for range descriptorLimit {
			idle, err := net.Dial("tcp", address)
			require.NoError(t, err)
			defer idle.Close()
			last = idle
		}
	}
	requireExitCode(t, exitSuccess, "set", "key", strings.Repeat("x", 100_000), "--address", node.httpAddress)
	refusal, err := bufio.NewReader(last).ReadString('\n')
	require.NoError(t, err)
	require.Contains(t, refusal, "max number of clients")
	descriptors, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", pid))
	require.NoError(t, err)
	require.Less(t, len(descriptors), descriptorLimit-32)
}

func TestLargestDurationsAndSizesDoNotOverflow(t *testing.T) {
	const duration, size = "2562047h47m16s", "7EiB"
	node := createSingleNode(t)
	require.Contains(t, requireExitCode(t, exitUsage, append(node.serveArguments, "--timeout", "2562048h")...), "invalid duration")
	require.Contains(t, requireExitCode(t, exitUsage, append(node.serveArguments, "--max-output-bytes", "8EiB")...), "expected a positive size")
	served := startProcess(t, append(node.serveArguments, "--timeout", duration, "--idle-release", duration, "--drain-timeout", duration,
		"--max-memory-bytes", size, "--max-request-bytes", size, "--max-output-bytes", size, "--max-client-memory-bytes", size)...)
	node.requireService(t, served)
	require.Equal(t, "value\n", requireExitCode(t, exitSuccess, "get", "key", "--timeout", duration, "--address", node.httpAddress))
	client, err := net.Dial("tcp", node.clientAddress)
	require.NoError(t, err)
	defer client.Close()
	fmt.Fprint(client, "*2\r\n$4\r\nINCR\r\n$1\r\nn\r\n")
	reply, err := bufio.NewReader(client).ReadString('\n')
	require.NoError(t, err)
	require.Equal(t, ":1\r\n", reply)
	require.NotContains(t, served.terminate(t), "deadline exceeded")
}

// The node sizes its pollers and workers by GOMAXPROCS once it has its data directory.
func TestProcessorsAreNotScaledDuringSlowStart(t *testing.T) {
	t.Setenv("GOMAXPROCS", "")
	node := createSingleNode(t)
	node.requireService(t, startProcess(t, node.serveArguments...))
	const processorCount = 8
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(processorCount))
	t.Cleanup(func() { // The command ignores these signals, which later tests' processes would inherit.
		signals := make(chan os.Signal, 1)
		signal.Notify(signals, syscall.SIGPIPE, syscall.SIGTTOU)
		signal.Stop(signals)
	})
	var exitCode atomic.Int32
	go func() {
		exitCode.Store(int32(runCommand(t.Context(), node.serveArguments, nil, io.Discard, io.Discard)))
	}()

	minCount := processorCount
	for ; exitCode.Load() == 0; time.Sleep(testcluster.PollInterval) {
		minCount = min(minCount, runtime.GOMAXPROCS(0))
	}
	require.Equal(t, processorCount, minCount)
}
