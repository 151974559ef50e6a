package transport

import (
	"errors"
	"time"

	"golang.org/x/sys/unix"
)

func setRetransmissionTimeout(descriptor uintptr, timeout time.Duration) error {
	return unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_RXT_CONNDROPTIME, int(timeout.Seconds()))
}

func readNonblocking(descriptor uintptr, bytes []byte) (int, error) {
	return transferBytes(unix.Read, descriptor, bytes)
}

func writeNonblocking(descriptor uintptr, bytes []byte) (int, error) {
	return transferBytes(unix.Write, descriptor, bytes)
}

func transferBytes(call func(int, []byte) (int, error), descriptor uintptr, bytes []byte) (int, error) {
	for {
		if count, err := call(int(descriptor), bytes); !errors.Is(err, unix.EINTR) {
			return count, err
		}
	}
}
