package freeport

import (
	"net"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPortInUseIsNotFound(t *testing.T) {
	listener, err := net.Listen("tcp", FormatAddress(0))
	require.NoError(t, err)
	defer listener.Close()
	usedPort := listener.Addr().(*net.TCPAddr).Port

	require.ErrorIs(t, Check(usedPort, 1), syscall.EADDRINUSE)
	_, err = Range{First: usedPort, End: usedPort + 1}.Reserve(1)
	require.ErrorContains(t, err, "found no 1 consecutive free ports")
}

func TestFoundPortsAreWithinRange(t *testing.T) {
	const portCount = 3
	firstPort, err := Default.Reserve(portCount)
	require.NoError(t, err)
	require.GreaterOrEqual(t, firstPort, Default.First)
	require.LessOrEqual(t, firstPort+portCount, Default.End)

	_, err = Range{First: firstPort, End: firstPort + 1}.Reserve(portCount)
	require.Error(t, err)
}

func TestReservedPortIsUsableAndNotReturnedAgain(t *testing.T) {
	port, err := Default.Reserve(1)
	require.NoError(t, err)
	require.NoError(t, Check(port, 1))

	_, err = Range{First: port, End: port + 1}.Reserve(1)
	require.Error(t, err)
	Release(port, 1)
	_, err = Range{First: port, End: port + 1}.Reserve(1)
	require.NoError(t, err)
}
