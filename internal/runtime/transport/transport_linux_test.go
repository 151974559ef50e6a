package transport

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestBlackHoledConnectionIsReplaced(t *testing.T) {
	first, second := startPair(t)
	first.retransmitUntilReceived(t, second, "before")

	// The socket filter discards every packet, so nothing is acknowledged or reset.
	dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: 0}}
	blackHoled := second.getConnection(first.Address())
	require.NoError(t, blackHoled.socket.raw.Control(func(descriptor uintptr) {
		require.NoError(t, unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll))
	}))

	first.retransmitUntilReceived(t, second, "after")
	require.NotSame(t, blackHoled, second.getConnection(first.Address()))
	second.retransmitUntilReceived(t, first, "reply")
}
