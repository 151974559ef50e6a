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
	_, err = Range{First: usedPort, End: usedPort + 1}.Find(1)
	require.ErrorContains(t, err, "found no 1 consecutive free ports")
}

func TestFoundPortsAreWithinRange(t *testing.T) {
	const portCount = 3
	firstPort, err := Default.Find(portCount)
	require.NoError(t, err)
	require.GreaterOrEqual(t, firstPort, Default.First)
	require.LessOrEqual(t, firstPort+portCount, Default.End)

	_, err = Range{First: firstPort, End: firstPort + 1}.Find(portCount)
	require.Error(t, err)
}
