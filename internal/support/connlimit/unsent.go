package connlimit

import (
	"net"

	"golang.org/x/sys/unix"
)

// LimitUnsentBytes makes a write wait while the kernel has maxBytes that it has not yet sent.
// It has no effect on a Unix socket, whose buffer is small, or on a closed connection.
func LimitUnsentBytes(connection net.Conn, maxBytes int) {
	if socket, isTCP := connection.(*net.TCPConn); isTCP {
		if raw, err := socket.SyscallConn(); err == nil {
			_ = raw.Control(func(descriptor uintptr) {
				_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxBytes)
			})
		}
	}
}
