package conn

import (
	"time"

	"golang.org/x/sys/unix"
)

// getMinRoundTrip returns the kernel's measurement for a TCP socket, and otherwise 0.
func getMinRoundTrip(descriptor uintptr) time.Duration {
	info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0
	}
	return time.Duration(info.Min_rtt) * time.Microsecond
}
