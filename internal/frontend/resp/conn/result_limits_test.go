package conn

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/testing/resptest"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

func TestScanSplitsPartitionThatExceedsPage(t *testing.T) {
	const keyCount, keyBytes, maxOutputBytes = 900, 1000, 100_000
	server := startServer(t, testcluster.Start(t, testcluster.Options{Nodes: 1, Partitions: 3}), 0, Config{MaxOutputBytes: maxOutputBytes})
	client := resptest.ConnectClient(t, server)
	var expected []string
	for index := range keyCount {
		expected = append(expected, fmt.Sprintf("%0*d", keyBytes, index))
		client.SendCommands("SET " + expected[index] + " 1")
	}
	client.ReceiveElements(keyCount)

	for _, count := range []int{1, keyCount} {
		var keys []string
		for cursor := "0"; ; {
			reply := client.CallCommand(fmt.Sprint("SCAN ", cursor, " COUNT ", count)).([]any)
			page := reply[1].([]any)
			require.LessOrEqual(t, len(page)*keyBytes, maxOutputBytes)
			for _, key := range page {
				keys = append(keys, key.(string))
			}
			if cursor = reply[0].(string); cursor == "0" {
				break
			}
		}
		slices.Sort(keys)
		require.True(t, slices.Equal(expected, keys))
	}
	client.RequireError(fmt.Sprint("SCAN ", uint64(1)<<48), "ERR invalid cursor")
	requireEmptyBudgetAfterClose(t, server)
}

// measureAwaitedResults sends a pipeline on each of several connections in turn, and returns how
// many bytes the commands that are then in progress could return. A record has up to 1 MiB.
func measureAwaitedResults(t *testing.T, maxBytes, clientCount int, command string) (byteCount int) {
	store := &blockingStore{Node: testcluster.Start(t, testcluster.Options{Nodes: 1}).Internal(0)}
	server, err := ListenWithCommands(Config{Address: "127.0.0.1:0", MaxMemoryBytes: maxBytes, MaxOutputBytes: maxBytes / 4, StallTimeout: longStallTimeout}, store)
	require.NoError(t, err)
	defer server.Close()
	defer store.releaseRequests()
	var clients []*resptest.Client
	for range clientCount {
		client := resptest.ConnectClient(t, server)
		client.RequireReply("GET other", nil)
		clients = append(clients, client)
	}
	for _, client := range clients {
		countBefore := store.countRequests()
		client.SendCommands(slices.Repeat([]string{command}, 100)...)
		require.Eventually(t, func() bool { return store.countRequests() > countBefore }, testcluster.Timeout, time.Millisecond)
	}
	time.Sleep(2 * blockedTimeout)
	store.mutex.Lock()
	defer store.mutex.Unlock()
	for _, request := range store.requests {
		byteCount += cmp.Or(request.GetStep().MaxResultBytes, 1<<20)
	}
	return byteCount
}

// The commands are writes, whose number does not grow while they are blocked.
func TestAwaitedResultsOfManyPipelinesFitBudget(t *testing.T) {
	require.LessOrEqual(t, measureAwaitedResults(t, DefaultMaxMemoryBytes, 50, "GETDEL blocked"), DefaultMaxMemoryBytes)
}

func TestAwaitedResultsOfManyConnectionsFitBudget(t *testing.T) {
	const maxBytes = 16 << 20
	require.LessOrEqual(t, measureAwaitedResults(t, maxBytes, 50, "GETDEL blocked"), maxBytes)
}

// The owner is another node, and the budget has no space for any result of the largest size.
func TestLargeResultsOfWritesArriveOnceAndInOrder(t *testing.T) {
	const maxBytes, valueBytes, clientCount, commandCount = 1 << 20, 200_000, 20, 3
	cluster := testcluster.Start(t, testcluster.Options{})
	server := startServer(t, cluster, 0, Config{MaxMemoryBytes: maxBytes, StallTimeout: longStallTimeout})
	value := strings.Repeat("x", valueBytes)
	var clients []*resptest.Client
	for index := range clientCount {
		handle, err := cluster.Node(1).Acquire(t.Context(), fmt.Sprint("key", index))
		require.NoError(t, err)
		require.NoError(t, handle.Set(t.Context(), value))
		clients = append(clients, resptest.ConnectClient(t, server))
	}

	stopWatching := watchPeak(server, server.budget.usedBytes.Load)
	for index, client := range clients {
		client.SendCommands(fmt.Sprintf("GETSET key%d first", index), fmt.Sprintf("GETSET key%d second", index), fmt.Sprintf("GETDEL key%d", index))
	}

	var readers sync.WaitGroup
	for _, client := range clients {
		readers.Go(func() {
			assert.True(t, slices.Equal([]any{value, "first", "second"}, client.ReceiveElements(commandCount)))
		})
	}
	readers.Wait()
	peakBytes := stopWatching()
	require.Zero(t, server.budget.reservedBytes.Load())
	requireEmptyBudgetAfterClose(t, server)
	require.Less(t, peakBytes, int64(clientCount*valueBytes*3/4))
}

// K1040: each of the blocked writes follows a large result on its connection.
func TestLimitedWritesAreNotChargedForEarlierResults(t *testing.T) {
	const maxBytes, valueBytes, clientCount = 1 << 20, 200_000, 20
	store := &blockingStore{Node: testcluster.Start(t, testcluster.Options{Nodes: 1}).Internal(0)}
	server, err := ListenWithCommands(Config{Address: "127.0.0.1:0", MaxMemoryBytes: maxBytes, StallTimeout: longStallTimeout}, store)
	require.NoError(t, err)
	defer server.Close()
	defer store.releaseRequests()
	value := strings.Repeat("x", valueBytes)

	for index := range clientCount {
		client := resptest.ConnectClient(t, server)
		client.RequireReply("SET key "+value, resptest.OKReply)
		require.True(t, client.CallCommand("GETDEL key") == value)
		client.SendCommands("GETDEL blocked")
		require.Eventually(t, func() bool { return store.countRequests() > index }, testcluster.Timeout, time.Millisecond)
	}

	require.Eventually(t, func() bool { return !server.budget.isExhausted() }, testcluster.Timeout, time.Millisecond)
}

func TestCallsForFailedNodeHoldUpNoLargeResult(t *testing.T) {
	store := &blockingStore{Node: testcluster.Start(t, testcluster.Options{Nodes: 1}).Internal(0)}
	server, err := ListenWithCommands(Config{Address: "127.0.0.1:0", MaxMemoryBytes: 8 << 20, StallTimeout: longStallTimeout}, store)
	require.NoError(t, err)
	defer server.Close()
	defer store.releaseRequests()
	const blockedCount = 20
	for range blockedCount {
		resptest.ConnectClient(t, server).SendCommands("GETDEL blocked")
	}
	require.Eventually(t, func() bool { return store.countRequests() == blockedCount }, testcluster.Timeout, time.Millisecond)
	client, value := resptest.ConnectClient(t, server), strings.Repeat("x", 500_000)

	client.RequireReply("SET key "+value, resptest.OKReply)
	client.RequireReply("GETDEL key", value)
	client.RequireReply("GETDEL key", nil)
}
