package faulttest

import "syscall"

// A test binary that times out or panics must leave no node behind.
func init() { processAttributes = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL} }
