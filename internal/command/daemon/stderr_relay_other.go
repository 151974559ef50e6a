//go:build !linux

package daemon

import "os"

// EnableStderrRelay has no effect on this system.
func EnableStderrRelay() {}

// RelayStderr returns standard error, to which the runtime still writes itself on this system.
func RelayStderr() *os.File { return os.Stderr }
