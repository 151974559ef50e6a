package transport

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestRetransmissionTimeoutFollowsSizeFactor(t *testing.T) {
	t.Parallel()
	first, second := startPair(t)
	first.sendAndFlush(second.Address(), "frame")
	second.receiveFrame(t)
	raw := first.getConnection(second.Address()).socket.raw
	for _, step := range []struct{ factor, expectedMilliseconds int }{{2, 4000}, {8, 10_000}, {1, 2000}} {
		first.SetSizeFactor(step.factor)
		waitUntil(t, func() bool {
			var milliseconds int
			// After an error, milliseconds stays 0.
			_ = raw.Control(func(descriptor uintptr) {
				milliseconds, _ = unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT)
			})
			return milliseconds == step.expectedMilliseconds
		})
	}
}

func TestEchoRequestsAreRarerInLargeCluster(t *testing.T) {
	state := liveness{sizeFactor: 4}
	state.hasWritten.set()
	var echoChecks []int
	for check := range 16 {
		if frame, _ := state.check(); frame == echoRequestFrame {
			echoChecks = append(echoChecks, check+1)
		}
	}
	require.Equal(t, []int{8, 12, 16}, echoChecks)
}
