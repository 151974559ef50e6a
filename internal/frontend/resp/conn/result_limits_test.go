package conn

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/testing/knownissue"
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

// countSubmittedCommands sends a pipeline on each of several connections in turn, and returns how many
// of those commands are then in progress together. Each could return 1 MiB.
func countSubmittedCommands(t *testing.T, maxBytes, clientCount int, command string) int {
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
	return store.countRequests()
}

// The commands are writes, whose number does not grow while they are blocked.
func TestAwaitedResultsOfManyPipelinesFitBudget(t *testing.T) {
	require.LessOrEqual(t, countSubmittedCommands(t, DefaultMaxMemoryBytes, 50, "GETDEL blocked")<<20, DefaultMaxMemoryBytes)
}

func TestAwaitedResultsOfManyConnectionsFitBudget(t *testing.T) {
	const maxBytes = 16 << 20
	awaitedBytes := countSubmittedCommands(t, maxBytes, 50, "GETDEL blocked") << 20
	knownissue.ExpectFailure(t, "K432", func(t knownissue.T) { require.LessOrEqual(t, awaitedBytes, maxBytes) })
}
