//go:build !roamkv_portable

package nonblocking

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// Read makes one read system call.
func Read(descriptor uintptr, bytes []byte) (int, error) {
	return transferBytes(unix.SYS_READ, descriptor, bytes)
}

// Write makes one write system call.
func Write(descriptor uintptr, bytes []byte) (int, error) {
	return transferBytes(unix.SYS_WRITE, descriptor, bytes)
}

// transferBytes uses RawSyscall because the call cannot block, and because
// Syscall wakes the runtime's monitor thread whenever the process was idle.
// See journal/design/transport.md.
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
