package faulttest

import "syscall"

// A test binary that times out or panics must leave no node behind. Each node
// has its own process group, because the kernel sends SIGHUP to an orphaned
// group that has a stopped process.
func init() { processAttributes = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL} }
