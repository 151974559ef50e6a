package transport

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

func setRetransmissionTimeout(descriptor uintptr, timeout time.Duration) error {
	return unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
}

func readNonblocking(descriptor uintptr, bytes []byte) (int, error) {
	return transferBytes(unix.SYS_READ, descriptor, bytes)
}

func writeNonblocking(descriptor uintptr, bytes []byte) (int, error) {
	return transferBytes(unix.SYS_WRITE, descriptor, bytes)
}

// transferBytes uses RawSyscall because the call cannot block, and because
// Syscall wakes the runtime's monitor thread whenever the process was idle.
// See journal/transport.md.
func transferBytes(trap, descriptor uintptr, bytes []byte) (int, error) {
	for {
		count, _, errno := unix.RawSyscall(trap, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(bytes))), uintptr(len(bytes)))
		if errno == 0 {
			return int(count), nil
		}
		if errno != unix.EINTR {
			return 0, errno
		}
	}
}
