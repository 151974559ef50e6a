package faulttest

import (
	"fmt"
	"os"
	"syscall"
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
