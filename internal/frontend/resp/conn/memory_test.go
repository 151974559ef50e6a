package conn

import (
	"fmt"
	"io"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/testing/resptest"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// sendInBackground sends data, of which the server may read only a part.
// The empty line before it lifts the time limits of go-redis, as in SendRaw.
func sendInBackground(c *resptest.Client, data string) {
	var sender sync.WaitGroup
	sender.Go(func() { _, _ = io.WriteString(c, "\r\n"+data) })
	c.T.Cleanup(func() {
		_ = c.Close()
		sender.Wait()
	})
}

// watchPeak samples getValue until stop, which returns the highest sample.
func watchPeak(server *Server, getValue func() int64) (stop func() int64) {
	peak := make(chan int64)
	go func() {
		for highest := int64(0); ; highest = max(highest, getValue()) {
			select {
			case peak <- highest:
				return
			case <-server.ctx.Done():
				return
			case <-time.After(100 * time.Microsecond):
			}
		}
	}()
	return func() int64 { return <-peak }
}

func requireEmptyBudgetAfterClose(t *testing.T, server *Server) {
	require.NoError(t, server.Close())
	require.Eventually(t, func() bool { return server.Stats().MemoryBytes == 0 && len(server.budget.exemption) == 0 },
		testcluster.Timeout, testcluster.PollInterval)
}

func TestStalledClientsShareOneBudget(t *testing.T) {
	const clientCount, maxBytes = 100, 8 << 20
	value := strings.Repeat("x", 100_000)
	for name, input := range map[string]string{
		"unread local replies":     strings.Repeat("GET local\r\n", 1000),
		"unread forwarded replies": strings.Repeat("GET remote\r\n", 1000),
		"unfinished commands":      "*3\r\n$3\r\nSET\r\n$1\r\na\r\n$1000000\r\n" + strings.Repeat(value, 9),
		"unfinished transactions":  "MULTI\r\n" + strings.Repeat(resptest.EncodeCommand("SET", "a", value), 9),
	} {
		t.Run(name, func(t *testing.T) {
			cluster := testcluster.Start(t, testcluster.Options{})
			// A Unix socket buffers far less in the kernel than TCP on loopback does.
			path := resptest.CreateSocketPath(t)
			server := startServer(t, cluster, 0, Config{UnixSocket: path, MaxMemoryBytes: maxBytes, StallTimeout: 500 * time.Millisecond})
			healthy, remote := resptest.ConnectClient(t, server), resptest.ConnectClient(t, startServer(t, cluster, 1, Config{}))
			healthy.RequireReply("SET local "+value, resptest.OKReply)
			remote.CallForString("ROAM.ACQUIRE remote")
			remote.RequireReply("SET remote "+value, resptest.OKReply)

			stopWatching := watchPeak(server, server.budget.usedBytes.Load)
			for range clientCount {
				sendInBackground(resptest.DialAddress(t, "unix", path), input)
			}
			// Tens of megabytes of replies pass before the sockets are full.
			for deadline := time.Now().Add(4 * testcluster.Timeout); server.Stats().SlowClients < clientCount/4; {
				require.IsType(t, int64(0), healthy.CallCommand("INCR counter"))
				require.True(t, time.Now().Before(deadline), "too few stalled clients were disconnected: %+v", server.Stats())
			}
			// The size of a client's first forwarded reply is unknown until it arrives.
			require.Less(t, stopWatching(), int64(2*maxBytes+2*clientCount*len(value)))
			requireEmptyBudgetAfterClose(t, server)
		})
	}
}

func TestClientsBeyondTheBudgetWaitAndGetNoError(t *testing.T) {
	const clientCount, incrementCount, maxBytes = 50, 200, 1 << 20
	server := startSingleNode(t, Config{MaxMemoryBytes: maxBytes, StallTimeout: exhaustedTimeoutDivisor * testcluster.Timeout})
	value := strings.Repeat("x", 600_000)
	stopWatching := watchPeak(server, server.budget.usedBytes.Load)
	var readers sync.WaitGroup
	for index := range clientCount {
		client, key := resptest.ConnectClient(t, server), fmt.Sprint("key", index)
		require.NoError(t, client.SetDeadline(time.Now().Add(testcluster.Timeout)))
		sendInBackground(client, strings.Repeat(resptest.EncodeCommand("INCR", key), incrementCount)+resptest.EncodeCommand("SET", key, value)+resptest.EncodeCommand("GET", key))
		readers.Go(func() {
			replies := client.ReceiveElements(incrementCount + 2)
			require.Equal(t, []any{int64(incrementCount), resptest.OKReply}, replies[incrementCount-1:incrementCount+1])
			require.True(t, replies[incrementCount+1] == value)
		})
	}
	readers.Wait()
	require.Less(t, stopWatching(), int64(clientCount*len(value)/2))
	require.Zero(t, server.Stats().SlowClients)
	requireEmptyBudgetAfterClose(t, server)
}

func TestCallsInProgressAreBoundedAndEveryClientGetsOne(t *testing.T) {
	const clientCount = 64
	cluster := testcluster.Start(t, testcluster.Options{Configure: func(config *roamkv.Config) { config.Timeout = 2 * time.Second }})
	server := startServer(t, cluster, 0, Config{})
	cluster.Stop(1, 2)
	var clients []*resptest.Client
	for index := range clientCount {
		clients = append(clients, resptest.ConnectClient(t, server))
		clients[index].RequireReply("PING", resptest.StatusReply("PONG"))
	}
	for index, client := range clients {
		sendInBackground(client, strings.Repeat(fmt.Sprintf("INCR key%d\r\n", index), maxPipelineCalls))
	}
	stopWatching := watchPeak(server, server.budget.callCount.Load)
	for _, client := range clients {
		require.IsType(t, resptest.ErrorReply(""), client.ReceiveReply())
	}
	require.InDelta(t, 3*contendedCallCount/2, stopWatching(), contendedCallCount/2)
	requireEmptyBudgetAfterClose(t, server)
	require.Zero(t, server.budget.callCount.Load())
}
