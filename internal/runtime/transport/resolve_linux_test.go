package transport

import (
	"context"
	"net"
	"net/netip"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDialReachesSecondAddressIfFirstIsSilent(t *testing.T) {
	directory := createCredentials(t)
	sender, receiver := startPeer(t, directory), startPeer(t, directory)
	// A listener with a full accept queue drops SYN segments.
	silent := netip.AddrPortFrom(netip.MustParseAddr("127.0.0.2"), netip.MustParseAddrPort(receiver.Address()).Port())
	descriptor, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	require.NoError(t, err)
	defer syscall.Close(descriptor)
	require.NoError(t, syscall.Bind(descriptor, &syscall.SockaddrInet4{Port: int(silent.Port()), Addr: silent.Addr().As4()}))
	require.NoError(t, syscall.Listen(descriptor, 0))
	queued, err := net.Dial("tcp", silent.String())
	require.NoError(t, err)
	defer queued.Close()

	sender.hosts.lookupHost = func(context.Context, string) ([]string, error) { return []string{"127.0.0.2", "127.0.0.1"}, nil }
	sendToHostName(t, sender, receiver)
}
