package conn

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/roamkv/roamkv/internal/testing/resptest"
)

// getQueueLength returns the limit of the kernel's queue of connections.
func getQueueLength(t *testing.T, server *Server) int {
	raw := server.listeners[0].(*throttledListener).raw
	var err error
	var info *unix.TCPInfo
	require.NoError(t, raw.Control(func(descriptor uintptr) {
		info, err = unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
	}))
	require.NoError(t, err)
	return int(info.Sacked) // Linux reports a listener's limit in this field.
}

func waitForThrottle(t *testing.T, server *Server, isExpected bool) {
	for deadline := time.Now().Add(time.Minute); (getQueueLength(t, server) == throttledQueueLength) != isExpected; {
		require.True(t, time.Now().Before(deadline), "the throttle's state did not become %v", isExpected)
		client := resptest.ConnectClient(t, server)
		client.CallCommand("PING")
		client.SendCommands("INCR counter")
		require.NoError(t, client.Close())
		time.Sleep(20 * time.Millisecond)
	}
}

func TestConnectionsAreThrottledWhileClientsAbandonBacklog(t *testing.T) {
	t.Parallel()
	server := startSingleNode(t, Config{})
	require.Greater(t, getQueueLength(t, server), throttledQueueLength)

	server.budget.callCount.Add(backlogCallCount)
	waitForThrottle(t, server, true)

	server.budget.callCount.Add(-backlogCallCount)
	waitForThrottle(t, server, false)
}

func TestAbandonedCallWithoutBacklogDoesNotThrottle(t *testing.T) {
	throttle := acceptThrottle{origin: time.Now(), callCount: new(atomic.Int64)}
	throttle.callCount.Store(backlogCallCount - 1)
	require.False(t, throttle.activateIfBacklogged())
	require.False(t, throttle.isActive())
}
