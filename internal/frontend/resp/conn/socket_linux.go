package conn

import (
	"time"

	"golang.org/x/sys/unix"

	"github.com/roamkv/roamkv/internal/frontend/resp/goredis"
)

// bufferedBytesRequest is the ioctl that counts unread input.
const bufferedBytesRequest = unix.SIOCINQ

// describeLink returns the kernel's measurements for a TCP socket, and otherwise the zero value.
func describeLink(descriptor uintptr) goredis.Link {
	info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return goredis.Link{}
	}
	return goredis.Link{SegmentBytes: int(info.Snd_mss), RoundTrip: time.Duration(info.Min_rtt) * time.Microsecond}
}

// measureInputSilence returns a lower bound on the age of all input of a TCP socket, and otherwise 0.
func measureInputSilence(descriptor int32) time.Duration {
	info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0
	}
	return max(0, time.Duration(info.Last_data_recv)*time.Millisecond-maxKernelTick)
}

// hasLostOutput reports whether a TCP peer has reset or closed the connection before it got all output, or acknowledges nothing.
func hasLostOutput(descriptor uintptr) bool {
	const minRetransmissionCount = 2 // One can follow the loss of a single packet.
	info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return false
	}
	return info.Retransmits >= minRetransmissionCount ||
		info.State == unix.BPF_TCP_CLOSE && info.Bytes_acked+info.Bytes_retrans < info.Bytes_sent || // A reset clears Unacked.
		info.State == unix.BPF_TCP_CLOSE_WAIT && (info.Unacked > 0 || info.Notsent_bytes > 0)
}
