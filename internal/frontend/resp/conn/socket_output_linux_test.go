package conn

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func openSocketPair(t *testing.T) (server *socket, client *net.TCPConn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	dialed, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = dialed.Close(), accepted.Close() })
	server, err = newSocket(accepted, time.Now(), 0, nil)
	require.NoError(t, err)
	return server, dialed.(*net.TCPConn)
}

func TestOutputThatClientHasReadIsNotUnsent(t *testing.T) {
	server, client := openSocketPair(t)
	server.sendCallback = func(descriptor uintptr) bool {
		size, _ := unix.Write(int(descriptor), server.unsent)
		time.Sleep(100 * time.Millisecond) // The woken client preempts this thread.
		server.unsent = server.unsent[size:]
		server.sentBytes.Add(int64(size))
		return true
	}
	go func() { _, _ = server.Write([]byte("+")) }()

	_, err := io.ReadFull(client, make([]byte, 1))

	require.NoError(t, err)
	require.False(t, server.HasUnsentOutput())
}

func TestResetLosesOnlyUnacknowledgedOutput(t *testing.T) {
	for _, isAcknowledged := range []bool{true, false} {
		server, client := openSocketPair(t)
		if isAcknowledged {
			_, err := server.Write([]byte("+"))
			require.NoError(t, err)
			_, err = io.ReadFull(client, make([]byte, 1))
			require.NoError(t, err)
			_, err = client.Write([]byte("*")) // carries the acknowledgement
			require.NoError(t, err)
			require.NoError(t, client.SetLinger(0))
			require.NoError(t, client.Close())
		} else {
			require.NoError(t, client.Close())
			_, err := server.Write([]byte("+"))
			require.NoError(t, err)
		}

		require.Eventually(t, server.IsReset, time.Minute, time.Millisecond)
		require.Equal(t, !isAcknowledged, server.HasLostOutput())
	}
}
