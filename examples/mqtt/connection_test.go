package main

import (
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/eclipse/paho.mqtt.golang/packets"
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

func TestDelayedConnectionsKeepTheirOrderAfterBackwardStep(t *testing.T) {
	b, beforeStep := startLocalBroker(t), time.Now().Add(time.Hour).UnixMilli()
	_, err := b.node.Acquire(t.Context(), sessionPrefix+"returning", roamkv.WithGeneration(uint64(beforeStep)))
	require.NoError(t, err)
	require.NoError(t, b.epochs.refreshEpoch(t.Context()))
	_, err = b.node.Increment(t.Context(), epochKey, epochKey, time.Hour.Milliseconds())
	require.NoError(t, err)
	dialAndWait := func() rawClient {
		defer time.Sleep(5 * clockTolerance)
		return dialBroker(t, b.address)
	}
	isAccepted := func(client rawClient) bool {
		client.writePackets(buildConnect("returning"))
		reply, err := packets.ReadPacket(client)
		return err == nil && reply.(*packets.ConnackPacket).ReturnCode == 0
	}
	acrossStep := dialAndWait()

	require.NoError(t, b.epochs.refreshEpoch(t.Context()))
	time.Sleep(clockTolerance)
	earlier, later := dialAndWait(), dialAndWait()

	require.False(t, isAccepted(acrossStep))
	require.True(t, isAccepted(later))
	require.False(t, isAccepted(earlier))
	otherBroker := &epochTracker{node: b.node}
	require.NoError(t, otherBroker.refreshEpoch(t.Context()))
	require.EqualValues(t, 1, otherBroker.getEpoch(0))
}
