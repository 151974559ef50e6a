package connlimit

import (
	"log/slog"
	"net"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/support/freeport"
)

// A child process has such a duplicate from its fork until its exec.
func TestCloseFreesPortDespiteDuplicateDescriptor(t *testing.T) {
	port, err := freeport.Default.Reserve(1)
	require.NoError(t, err)
	socket, err := net.Listen("tcp", freeport.FormatAddress(port))
	require.NoError(t, err)
	duplicate, err := socket.(*net.TCPListener).File()
	require.NoError(t, err)
	defer duplicate.Close()

	var log strings.Builder
	listener, acceptErr := NewRetryingListener(socket, slog.New(slog.NewTextHandler(&log, nil))), make(chan error)
	go func() {
		_, err := listener.Accept()
		acceptErr <- err
	}()
	require.NoError(t, listener.Close())
	require.ErrorIs(t, <-acceptErr, net.ErrClosed)
	require.Empty(t, log.String())
	require.NoError(t, freeport.Check(port, 1))
}
