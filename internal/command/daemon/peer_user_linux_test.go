//go:build !roamkv_portable

package daemon

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/testing/knownissue"
)

// A client could otherwise send its commands, close its socket, and pass for root.
func TestClosedSocketHasNoUser(t *testing.T) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	address := listener.Addr().(*net.TCPAddr)
	client, err := net.DialTCP("tcp", nil, address)
	require.NoError(t, err)
	clientAddress := client.LocalAddr().(*net.TCPAddr)
	require.NoError(t, client.CloseWrite())
	require.NoError(t, checkPeerUser(address, clientAddress))
	require.Error(t, checkPeerUser(address, &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2), Port: clientAddress.Port}))
	require.Error(t, checkPeerUser(address, address), "a listener is no client")

	require.NoError(t, client.Close())

	require.ErrorContains(t, checkPeerUser(address, clientAddress), "closed")
}

func TestOwnUserMayCloseBeforeConnectionIsAccepted(t *testing.T) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	require.NoError(t, client.Close())
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()

	knownissue.ExpectFailure(t, "K471", func(t knownissue.T) {
		require.NoError(t, checkPeerUser(accepted.LocalAddr().(*net.TCPAddr), accepted.RemoteAddr().(*net.TCPAddr)))
	})
}
