package faulttest

import (
	"fmt"
	"log"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// A test binary that times out or panics must leave no node behind. Each node
// has its own process group, because the kernel sends SIGHUP to an orphaned
// group that has a stopped process.
func init() { processAttributes = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL} }

// Each test binary has its own loopback address, so that a concurrent one cannot
// take a port between pickAddress and the node's start.
func init() {
	pid := os.Getpid()
	nodeHost = fmt.Sprintf("127.%d.%d.%d", 1+pid>>16, pid>>8&0xff, pid&0xff)
}

// On a machine with few cores, the nodes' timers may fire up to 1 ms late. That
// merges the wake-ups of the Go runtime, and saves about a sixth of the suite's CPU.
func init() {
	const maxCoreCount, timerSlack = 2, time.Millisecond
	if runtime.NumCPU() > maxCoreCount {
		return
	}
	startCommand = func(command *exec.Cmd) error {
		// A child inherits the slack of the thread that forks it.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		if err := unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0); err != nil {
			log.Printf("the nodes keep the default timer slack: %v", err)
		}
		return command.Start()
	}
}
