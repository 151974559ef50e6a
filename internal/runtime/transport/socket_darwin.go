package transport

import (
	"time"

	"golang.org/x/sys/unix"
)

func setRetransmissionTimeout(descriptor uintptr, timeout time.Duration) error {
	return unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_RXT_CONNDROPTIME, int(timeout.Seconds()))
}

func countPackets(descriptor uintptr) (packetCounts, error) {
	info, err := unix.GetsockoptTCPConnectionInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONNECTION_INFO)
	if err != nil {
		return packetCounts{}, err
	}
	return packetCounts{sent: uint32(info.Txpackets), retransmitted: uint32(info.Txretransmitpackets)}, nil
}
