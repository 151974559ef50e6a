package main

import (
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
)

func TestReadReturnsPacketThatArrivedBeforeDeadlinePassed(t *testing.T) {
	listener := listenOnLoopback(t)
	client := dialBroker(t, listener.Addr().String())
	socket, err := listener.Accept()
	require.NoError(t, err)
	defer socket.Close()
	connection := &bufferedConnection{TCPConn: socket.(*net.TCPConn)}
	_, err = client.Write([]byte("ab"))
	require.NoError(t, err)
	buffer := make([]byte, 1)
	_, err = io.ReadFull(connection, buffer) // Both bytes have arrived after this.
	require.NoError(t, err)

	require.NoError(t, connection.SetDeadline(time.Now().Add(-time.Second)))
	_, err = io.ReadFull(connection, buffer)
	require.NoError(t, err)
	require.Equal(t, "b", string(buffer))
	_, err = connection.Read(buffer)
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
}

func TestClientConnectsAlthoughItsGenerationIsInFuture(t *testing.T) {
	b, returning := startLocalBroker(t), &device{id: "returning"}
	_, err := b.node.Acquire(t.Context(), sessionPrefix+returning.id, roamkv.WithGeneration(uint64(time.Now().Add(time.Hour).UnixMilli())))
	require.NoError(t, err)
	// A stall of the test's machine rightly makes an attempt count as delayed.
	require.Eventually(t, func() bool {
		opened, err := tryConnectTo(b.address, returning)
		if err == nil {
			opened.Disconnect(disconnectTimeoutMilliseconds)
		}
		return err == nil
	}, waitTimeout, clockTolerance)
}
