package resp

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// longStallTimeout disconnects no client during a test.
const longStallTimeout = 10 * exhaustedTimeoutDivisor * testcluster.Timeout

func waitUntilMemoryExceeds(t *testing.T, server *Server, byteCount int64) {
	t.Helper()
	require.Eventually(t, func() bool { return server.Stats().MemoryBytes > byteCount }, testcluster.Timeout, testcluster.PollInterval)
}

func TestReplyLargerThanBudgetIsSentInParts(t *testing.T) {
	const maxBytes, commandCount, repeatCount = 2 << 20, 8, 400
	server := startSingleNode(t, Config{MaxMemoryBytes: maxBytes, StallTimeout: longStallTimeout})
	client, value := connectClient(t, server), strings.Repeat("x", 8500)
	client.requireReply("SET m "+value, okReply)

	stopWatching := watchPeak(server, server.budget.usedBytes.Load)
	client.sendCommands(slices.Concat([]string{"MULTI"}, slices.Repeat([]string{"MGET" + strings.Repeat(" m", repeatCount)}, commandCount), []string{"EXEC"})...)
	waitUntilMemoryExceeds(t, server, maxBytes/4)
	replies := client.receiveElements(commandCount + 2)
	require.Less(t, stopWatching(), int64(maxBytes))
	expected := slices.Repeat([]any{slices.Repeat([]any{value}, repeatCount)}, commandCount)
	require.True(t, fmt.Sprint(expected) == fmt.Sprint(replies[commandCount+1]))
	requireEmptyBudgetAfterClose(t, server)
}

func TestKeyScansAreChargedAndAllComplete(t *testing.T) {
	const keyCount, keyBytes, clientCount = 600, 1000, 6
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 1})
	server := startServer(t, cluster, 0, Config{StallTimeout: longStallTimeout})
	var commands []string
	for index := range keyCount {
		commands = append(commands, fmt.Sprintf("SET %0*d 1", keyBytes, index))
	}
	writer := connectClient(t, startServer(t, cluster, 0, Config{MaxOutputBytes: keyCount * keyBytes / 2}))
	writer.sendCommands(commands...)
	writer.receiveElements(keyCount)
	require.Contains(t, writer.callCommand("KEYS *"), "use SCAN")

	for range maxLargeScanCount {
		server.budget.largeScans <- struct{}{}
	}
	var clients []*testClient
	for index := range clientCount {
		clients = append(clients, connectClient(t, server))
		clients[index].sendCommands("KEYS *")
	}
	waitUntilMemoryExceeds(t, server, clientCount*smallScanBytes)
	connectClient(t, server).requireReply("KEYS absent*", []any{})
	for range maxLargeScanCount {
		<-server.budget.largeScans
	}
	for _, client := range clients {
		require.NoError(t, client.SetDeadline(time.Now().Add(testcluster.Timeout)))
		require.Len(t, client.receiveReply(), keyCount)
	}
	requireEmptyBudgetAfterClose(t, server)
	require.Zero(t, len(server.budget.scans)+len(server.budget.largeScans))
}

func TestLargeResultsAfterSmallOnesStayWithinBudget(t *testing.T) {
	const maxBytes, readCount = 8 << 20, 60
	cluster := testcluster.Start(t, testcluster.Options{})
	server := startServer(t, cluster, 0, Config{MaxMemoryBytes: maxBytes, StallTimeout: longStallTimeout})
	client, owner, value := connectClient(t, server), connectClient(t, startServer(t, cluster, 1, Config{})), strings.Repeat("x", 1_000_000)
	owner.callForString("ROAM.ACQUIRE large")
	owner.requireReply("SET large "+value, okReply)
	client.requireReply("GET small", nil)

	stopWatching := watchPeak(server, server.budget.usedBytes.Load)
	client.sendCommands(slices.Repeat([]string{"GET large"}, readCount)...)
	waitUntilMemoryExceeds(t, server, maxBytes/4)
	require.Eventually(t, func() bool { return server.budget.callCount.Load() == 0 }, testcluster.Timeout, testcluster.PollInterval)
	for range readCount {
		require.NoError(t, client.SetDeadline(time.Now().Add(testcluster.Timeout)))
		require.True(t, client.receiveReply() == value)
	}
	require.Less(t, stopWatching(), int64(2*maxBytes))
	requireEmptyBudgetAfterClose(t, server)
	require.Zero(t, server.budget.awaitedBytes.Load())
}

func TestOverdrawnBudgetRefusesOnlyReadsOfLargeValues(t *testing.T) {
	server := startSingleNode(t, Config{StallTimeout: longStallTimeout})
	writer, value := connectClient(t, server), strings.Repeat("x", 100_000)
	writer.requireReply("SET large "+value, okReply)
	writer.requireReply("SET small x", okReply)

	otherClients, client := &usage{budget: server.budget}, connectClient(t, server)
	otherClients.addBytes(2 * DefaultMaxMemoryBytes)
	require.Contains(t, client.callCommand("GET large"), "TRYAGAIN")
	client.requireReply("GET small", "x")
	require.True(t, client.callCommand("GETDEL large") == value)
	otherClients.addBytes(-2 * DefaultMaxMemoryBytes)
	requireEmptyBudgetAfterClose(t, server)
}

func TestWaitingCommandEndsWhenRepliesBehindItExhaustBudget(t *testing.T) {
	server := startSingleNode(t, Config{MaxMemoryBytes: 512 << 10})
	writer, value := connectClient(t, server), strings.Repeat("x", 1_000_000)
	writer.requireReply("SET large "+value, okReply)
	for _, waitingCommand := range []string{"ROAM.DEPARTURES 0 0", "ROAM.EVENTS 0", "ROAM.NOTICES " + writer.callForString("ROAM.LEASE 600000") + " 0 0"} {
		client := connectClient(t, server)
		client.sendCommands(waitingCommand, "GET large")
		require.NoError(t, client.SetDeadline(time.Now().Add(maxWaitTimeout/2)))
		require.IsType(t, []any{}, client.receiveReply(), waitingCommand)
		require.True(t, client.receiveReply() == value)
	}
	requireEmptyBudgetAfterClose(t, server)
}
