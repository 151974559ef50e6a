package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestCrashExitsWithBlockedLogDestination(t *testing.T) {
	// With free space, the dump begins and then blocks.
	for _, freePageCount := range []int{0, 2} {
		reader, log, err := os.Pipe()
		require.NoError(t, err)
		defer reader.Close()
		defer log.Close()
		capacity, err := unix.FcntlInt(log.Fd(), unix.F_GETPIPE_SZ, 0)
		require.NoError(t, err)
		_, err = log.Write(make([]byte, capacity-freePageCount*os.Getpagesize()))
		require.NoError(t, err)
		node := createSingleNode(t)
		served := startProcessWithLog(t, log, node.serveArguments...)
		node.requireService(t, served)

		require.NoError(t, served.command.Process.Signal(syscall.SIGSEGV))

		waitUntil(t, served.hasExited)
	}
}

func TestCrashIsPrintedWithAndWithoutRelay(t *testing.T) {
	for _, killsRelay := range []bool{false, true} {
		node := createSingleNode(t)
		served := startProcess(t, node.serveArguments...)
		node.requireService(t, served)
		if pid := served.command.Process.Pid; killsRelay {
			stderrPath := fmt.Sprintf("/proc/%d/fd/2", pid)
			relayed, err := os.Readlink(stderrPath)
			require.NoError(t, err)
			require.NoError(t, syscall.Kill(waitForChild(t, pid, "roamkv-stderr"), syscall.SIGKILL))
			waitUntil(t, func() bool {
				current, _ := os.Readlink(stderrPath)
				return current != relayed
			})
		}

		require.NoError(t, served.command.Process.Signal(syscall.SIGQUIT))

		waitUntil(t, served.hasExited)
		require.Contains(t, served.output.String(), "SIGQUIT: quit")
		require.Contains(t, served.output.String(), "goroutine ")
	}
}

// The relay's runtime would block on its own trace, while the node waits for the relay.
func TestRelayPrintsNoRuntimeTraceOfItsOwn(t *testing.T) {
	node := createSingleNode(t)
	t.Setenv("GODEBUG", "inittrace=1")
	served := startProcess(t, node.serveArguments...)
	node.requireService(t, served)
	waitForChild(t, served.command.Process.Pid, "roamkv-stderr")

	require.NoError(t, served.command.Process.Signal(syscall.SIGQUIT))

	waitUntil(t, served.hasExited)
	require.Equal(t, 1, strings.Count(served.output.String(), "init os @"))
}

func waitForChild(t *testing.T, parentPID int, name string) (pid int) {
	waitUntil(t, func() bool {
		paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", parentPID))
		for _, path := range paths {
			children, _ := os.ReadFile(path) // The thread may have ended.
			for child := range strings.FieldsSeq(string(children)) {
				if command, _ := os.ReadFile("/proc/" + child + "/comm"); string(command) == name+"\n" {
					pid, _ = strconv.Atoi(child)
				}
			}
		}
		return pid != 0
	})
	return pid
}
