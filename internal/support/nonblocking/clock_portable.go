//go:build !linux || roamkv_portable

package nonblocking

import "golang.org/x/sys/unix"

// ReadClock is unix.ClockGettime.
func ReadClock(clockID int32, now *unix.Timespec) error { return unix.ClockGettime(clockID, now) }
