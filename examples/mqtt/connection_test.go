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
	acrossStep := b.dialAndWait()

	require.NoError(t, b.epochs.refreshEpoch(t.Context()))
	time.Sleep(clockTolerance)
	earlier, later := b.dialAndWait(), b.dialAndWait()

	require.False(t, acrossStep.isAcceptedAs("returning"))
	require.True(t, later.isAcceptedAs("returning"))
	require.False(t, earlier.isAcceptedAs("returning"))
	otherBroker := &epochTracker{node: b.node}
	require.NoError(t, otherBroker.refreshEpoch(t.Context()))
	require.EqualValues(t, 1, otherBroker.getEpoch(0))
}

// dialAndWait returns a connection that counts as delayed.
func (b localBroker) dialAndWait() rawClient {
	defer time.Sleep(5 * clockTolerance)
	return dialBroker(b.t, b.address)
}

func (c rawClient) isAcceptedAs(clientID string) bool {
	c.writePackets(buildConnect(clientID))
	reply, err := packets.ReadPacket(c)
	return err == nil && reply.(*packets.ConnackPacket).ReturnCode == 0
}

func TestConnectionFromBeforeForwardStepReplacesNoLaterOne(t *testing.T) {
	b := startLocalBroker(t)
	acrossStep, earlier, later := b.dialAndWait(), b.dialAndWait(), b.dialAndWait()
	beforeStep := time.Now().Add(-time.Hour).Round(0)
	_, err := b.node.Acquire(t.Context(), sessionPrefix+"returning", roamkv.WithGeneration(uint64(beforeStep.UnixMilli())))
	require.NoError(t, err)
	b.epochs.mutex.Lock()
	b.epochs.sample, b.epochs.sampledAt = beforeStep, time.Now()
	b.epochs.mutex.Unlock()

	require.False(t, acrossStep.isAcceptedAs("returning"))
	require.False(t, later.isAcceptedAs("new"), "its generation could not exceed that of the earlier connection")
	require.False(t, earlier.isAcceptedAs("new"))
	time.Sleep(clockTolerance)
	require.True(t, b.dialAndWait().isAcceptedAs("new"))
	require.True(t, b.dialAndWait().isAcceptedAs("returning"))
}

func TestConnectionThatWaitedForStartOfBrokerHasStoredEpoch(t *testing.T) {
	b := startLocalBroker(t)
	generation := joinGeneration(1, time.Now().Add(-time.Minute))
	_, err := b.node.Increment(t.Context(), epochKey, epochKey, int64(generation))
	require.NoError(t, err)
	_, err = b.node.Acquire(t.Context(), sessionPrefix+"returning", roamkv.WithGeneration(generation))
	require.NoError(t, err)
	waiting := b.dialAndWait()

	b.epochs.startTracking(t.Context())

	require.True(t, waiting.isAcceptedAs("returning"))
}
