package transport

import (
	"io"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/wire"
)

// acceptDial returns the socket of a dial that no transport answers, and its address.
func acceptDial(t *testing.T, dialer *testPeer) (conn net.Conn, address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	address = listener.Addr().String()
	dialer.sendAndFlush(address, "frame")
	conn, err = listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	waitUntil(t, func() bool { return dialer.IsHandshaking(address, wire.ControlLane) })
	return conn, address
}

func TestQueuedDialEndsWhenPeerHasConnected(t *testing.T) {
	directory := createCredentials(t)
	dialer := startPeer(t, directory)
	queued, address := acceptDial(t, dialer)
	slowPeer := startPeer(t, directory, func(_ *testPeer, config *Config) { config.AdvertiseAddress = address })

	slowPeer.sendAndFlush(dialer.Address(), "frame")
	require.Equal(t, "frame", slowPeer.receiveFrame(t).frame)
	_, err := io.Copy(io.Discard, queued)
	require.NoError(t, err)
	waitUntil(t, func() bool {
		link := dialer.lockLink(linkKey{address, wire.ControlLane})
		defer link.mutex.Unlock()
		return link.dialState == dialIdle
	})
	require.Zero(t, dialer.Stats().HandshakeFailures, "the dial has not timed out")
}

func TestHandshakeThatDialerHasLeftDoesNotBegin(t *testing.T) {
	dialer, acceptor := startPair(t)
	queued, _ := acceptDial(t, dialer)
	helloSocket, err := acceptor.newSocket(queued.(*net.TCPConn), wire.ControlLane)
	require.NoError(t, err)
	helloSocket.endHandshake()
	waitUntil(t, helloSocket.hasUnreadInput)
	require.NoError(t, dialer.Close())

	_, err = acceptor.runHandshake(queued, wire.ControlLane, func(c *connection) error {
		_, err := acceptor.exchangeAsAcceptor(c)
		require.False(t, c.tls.ConnectionState().HandshakeComplete)
		require.Empty(t, c.tls.ConnectionState().NegotiatedProtocol, "the acceptor has begun its key exchange")
		return err
	})
	require.ErrorIs(t, err, io.EOF)
}

func TestWaitingHandshakesShareTimeSlice(t *testing.T) {
	const stepCount = 1000
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	scheduler := newHandshakeScheduler(0)
	var steps sync.WaitGroup
	var finishedCount atomic.Int32
	for range stepCount {
		steps.Go(func() {
			scheduler.acquireSlot(wire.DataLane, stageAccepted)
			finishedCount.Add(1)
			scheduler.releaseSlot()
		})
	}
	waitUntil(t, func() bool {
		scheduler.mutex.Lock()
		defer scheduler.mutex.Unlock()
		return len(scheduler.waiters[wire.DataLane][stageAccepted]) == stepCount
	})

	// Each turn of this goroutine stands for the time slice of a busy poller.
	turnCount := 0
	for scheduler.releaseSlot(); finishedCount.Load() < stepCount; runtime.Gosched() {
		turnCount++
	}
	steps.Wait()
	require.Less(t, turnCount, stepCount*3/4)
}

func TestLongYieldAddsSlotsUntilShortOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const waiterCount = 10
		scheduler := newHandshakeScheduler(0)
		var runningCount atomic.Int32
		for range waiterCount {
			go func() {
				scheduler.acquireSlot(wire.DataLane, stageAccepted)
				runningCount.Add(1)
			}()
		}
		requireRunning := func(expected int) {
			synctest.Wait()
			require.EqualValues(t, expected, runningCount.Load())
		}
		requireRunning(0)
		scheduler.recordYield(3 * yieldTimePerSlot)
		requireRunning(3)

		scheduler.recordYield(yieldTimePerSlot)
		scheduler.releaseSlot()
		scheduler.releaseSlot()
		requireRunning(3)
		scheduler.releaseSlot()
		requireRunning(4)

		scheduler.recordYield(time.Hour)
		requireRunning(waiterCount)
	})
}
