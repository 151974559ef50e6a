//go:build !roamkv_portable

package nonblocking

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// ReadClock is unix.ClockGettime without its notice to the scheduler. That would wake Go's
// monitor thread whenever an idle process reads the clock (journal/measurements/owner-log-costs.md).
func ReadClock(clockID int32, now *unix.Timespec) error {
	if _, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, uintptr(clockID), uintptr(unsafe.Pointer(now)), 0); errno != 0 {
		return errno
	}
	return nil
}
