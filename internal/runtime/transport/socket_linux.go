package transport

import (
	"time"

	"golang.org/x/sys/unix"
)

func setRetransmissionTimeout(descriptor uintptr, timeout time.Duration) error {
	return unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
}

func countPackets(descriptor uintptr) (packetCounts, error) {
	info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return packetCounts{}, err
	}
	return packetCounts{sent: info.Data_segs_out, retransmitted: info.Total_retrans}, nil
}
