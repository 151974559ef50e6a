package nonblocking

import "golang.org/x/sys/unix"

// IsHungUp reports whether the peer of a socket has stopped sending, even if input is still unread.
func IsHungUp(descriptor uintptr) bool {
	polled := [...]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN | hangUpEvents}}
	_, _ = unix.Poll(polled[:], 0) // an error leaves Revents empty
	return polled[0].Revents&hangUpEvents != 0
}
