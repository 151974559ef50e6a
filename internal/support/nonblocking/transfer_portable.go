//go:build !linux || roamkv_portable

package nonblocking

import (
	"errors"

	"golang.org/x/sys/unix"
)

// Read makes one read system call.
func Read(descriptor uintptr, bytes []byte) (int, error) {
	return transferBytes(unix.Read, descriptor, bytes)
}

// Write makes one write system call.
func Write(descriptor uintptr, bytes []byte) (int, error) {
	return transferBytes(unix.Write, descriptor, bytes)
}

func transferBytes(call func(int, []byte) (int, error), descriptor uintptr, bytes []byte) (int, error) {
	for {
		if count, err := call(int(descriptor), bytes); !errors.Is(err, unix.EINTR) {
			return count, err
		}
	}
}
