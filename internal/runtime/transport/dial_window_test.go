package transport

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/wire"
)

func TestFullDialWindowHoldsBackAllLanesButControl(t *testing.T) {
	window := make(dialWindow, 1)
	held := window.acquireSlot(t.Context(), wire.DataLane, time.Hour)
	window.acquireSlot(t.Context(), wire.ControlLane, time.Hour).close()
	require.Len(t, window, 1)

	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	require.Nil(t, window.acquireSlot(cancelled, wire.BulkLane, time.Hour).expiry)
	held.close()
	require.Empty(t, window)
}

func TestExpiredDialSlotIsReleasedOnce(t *testing.T) {
	window := make(dialWindow, 1)
	expired := window.acquireSlot(t.Context(), wire.DataLane, time.Nanosecond)
	held := window.acquireSlot(t.Context(), wire.DataLane, time.Hour)
	defer held.close()
	expired.close()
	require.Len(t, window, 1)
}

func TestOnlyAcceptedDialIsHandshaking(t *testing.T) {
	dialer := startPeer(t, createCredentials(t))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	address := listener.Addr().String()
	require.False(t, dialer.IsHandshaking(address, wire.ControlLane))

	dialer.sendAndFlush(address, "frame")
	silent, err := listener.Accept()
	require.NoError(t, err)
	waitUntil(t, func() bool { return dialer.IsHandshaking(address, wire.ControlLane) })

	require.NoError(t, listener.Close())
	require.NoError(t, silent.Close())
	waitUntil(t, func() bool { return !dialer.IsHandshaking(address, wire.ControlLane) })
}
