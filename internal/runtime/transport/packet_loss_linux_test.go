package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/roamkv/roamkv/internal/model/wire"
)

func TestOnlyFrequentRetransmissionsCountAsPacketLoss(t *testing.T) {
	var meter lossMeter
	measured, now := new(socket), time.Now()
	for _, counts := range []packetCounts{{4, 2}, {100_000, 50}, {100_100, 59}} {
		meter.recordCounts(measured, counts, now)
		require.Zero(t, meter.lossyUntil, "at %+v", counts)
	}
	meter.recordCounts(measured, packetCounts{100_120, 63}, now)
	require.Equal(t, now.Add(lossMemory), meter.lossyUntil)
}

func TestKernelShowsPacketLoss(t *testing.T) {
	directory := createCredentials(t)
	sender, receiver := startPeer(t, directory), startPeer(t, directory)
	require.False(t, sender.IsLosingPackets(receiver.Address(), wire.ControlLane))
	sender.retransmitUntilReceived(t, receiver, "first")
	dropAll := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}

	require.Eventually(t, func() bool {
		// A silent connection is replaced, so each attempt filters the present one. It may just be closing.
		if current := receiver.getConnection(sender.Address()); current != nil {
			_ = current.socket.raw.Control(func(descriptor uintptr) {
				_ = unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, dropAll)
			})
		}
		sender.sendAndFlush(receiver.Address(), "lost")
		return sender.IsLosingPackets(receiver.Address(), wire.ControlLane)
	}, testTimeout, 300*time.Millisecond)
}
