//go:build !roamkv_portable

package main

import (
	"io"
	"net"
	"net/netip"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// sendAsUser returns the first bytes of the reply. Its socket is IPv6 with a mapped address, as Java's is, if isMapped is set.
func sendAsUser(t *testing.T, userID int, isMapped bool, address, request string) string {
	target := netip.MustParseAddrPort(address)
	family, socketAddress := unix.AF_INET, unix.Sockaddr(&unix.SockaddrInet4{Port: int(target.Port()), Addr: target.Addr().As4()})
	if isMapped {
		family, socketAddress = unix.AF_INET6, &unix.SockaddrInet6{Port: int(target.Port()), Addr: target.Addr().As16()}
	}
	descriptor, err := unix.Socket(family, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil && isMapped { // The kernel lacks IPv6.
		return sendAsUser(t, userID, false, address, request)
	}
	require.NoError(t, err)
	file := os.NewFile(uintptr(descriptor), address)
	defer file.Close()
	require.NoError(t, unix.Fchown(descriptor, userID, -1))
	require.NoError(t, unix.Connect(descriptor, socketAddress))
	connection, err := net.FileConn(file)
	require.NoError(t, err)
	defer connection.Close()
	require.NoError(t, connection.SetDeadline(time.Now().Add(processTimeout)))
	_, _ = io.WriteString(connection, request) // A refusal may already have closed the connection.
	reply, err := io.ReadAll(io.LimitReader(connection, 4))
	require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
	return string(reply)
}

func TestDevClusterServesOnlyItsUser(t *testing.T) {
	const otherUserID = 12345
	dev, nodes := startDev(t, t.TempDir())
	for _, exchange := range []struct{ address, request, expected string }{
		{nodes[0].ClientAddress, "PING\r\n", "+PON"},
		{nodes[1].HTTPAddress, "GET /v1/status HTTP/1.1\r\nHost: localhost\r\n\r\n", "HTTP"},
	} {
		for _, isMapped := range []bool{false, true} {
			require.Equal(t, exchange.expected, sendAsUser(t, os.Geteuid(), isMapped, exchange.address, exchange.request))
			if os.Geteuid() == 0 {
				require.Empty(t, sendAsUser(t, otherUserID, isMapped, exchange.address, exchange.request))
			}
		}
	}
	dev.terminate(t)
	if os.Geteuid() != 0 {
		t.Skip("only root can open a socket as another user")
	}
}
