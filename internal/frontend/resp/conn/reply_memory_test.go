package conn

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/testing/resptest"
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
	client, value := resptest.ConnectClient(t, server), strings.Repeat("x", 8500)
	client.RequireReply("SET m "+value, resptest.OKReply)

	stopWatching := watchPeak(server, server.budget.usedBytes.Load)
	client.SendCommands(slices.Concat([]string{"MULTI"}, slices.Repeat([]string{"MGET" + strings.Repeat(" m", repeatCount)}, commandCount), []string{"EXEC"})...)
	waitUntilMemoryExceeds(t, server, maxBytes/4)
	replies := client.ReceiveElements(commandCount + 2)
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
	writer := resptest.ConnectClient(t, startServer(t, cluster, 0, Config{MaxOutputBytes: keyCount * keyBytes / 2}))
	writer.SendCommands(commands...)
	writer.ReceiveElements(keyCount)
	require.Contains(t, writer.CallCommand("KEYS *"), "use SCAN")

	for range maxLargeScanCount {
		server.budget.largeScans <- struct{}{}
	}
	var clients []*resptest.Client
	for index := range clientCount {
		clients = append(clients, resptest.ConnectClient(t, server))
		clients[index].SendCommands("KEYS *")
	}
	waitUntilMemoryExceeds(t, server, clientCount*smallScanBytes)
	resptest.ConnectClient(t, server).RequireReply("KEYS absent*", []any{})
	for range maxLargeScanCount {
		<-server.budget.largeScans
	}
	for _, client := range clients {
		require.NoError(t, client.SetDeadline(time.Now().Add(testcluster.Timeout)))
		require.Len(t, client.ReceiveReply(), keyCount)
	}
	requireEmptyBudgetAfterClose(t, server)
	require.Zero(t, len(server.budget.scans)+len(server.budget.largeScans))
}

func TestLargeResultsAfterSmallOnesStayWithinBudget(t *testing.T) {
	const maxBytes, readCount = 8 << 20, 60
	cluster := testcluster.Start(t, testcluster.Options{})
	server := startServer(t, cluster, 0, Config{MaxMemoryBytes: maxBytes, StallTimeout: longStallTimeout})
	client, owner, value := resptest.ConnectClient(t, server), resptest.ConnectClient(t, startServer(t, cluster, 1, Config{})), strings.Repeat("x", 1_000_000)
	owner.CallForString("ROAM.ACQUIRE large")
	owner.RequireReply("SET large "+value, resptest.OKReply)
	client.RequireReply("GET small", nil)

	stopWatching := watchPeak(server, server.budget.usedBytes.Load)
	client.SendCommands(slices.Repeat([]string{"GET large"}, readCount)...)
	waitUntilMemoryExceeds(t, server, maxBytes/4)
	require.Eventually(t, func() bool { return server.budget.callCount.Load() == 0 }, testcluster.Timeout, testcluster.PollInterval)
	for range readCount {
		require.NoError(t, client.SetDeadline(time.Now().Add(testcluster.Timeout)))
		require.True(t, client.ReceiveReply() == value)
	}
	require.Less(t, stopWatching(), int64(2*maxBytes))
	requireEmptyBudgetAfterClose(t, server)
	require.Zero(t, server.budget.awaitedBytes.Load())
}

func TestOverdrawnBudgetRefusesOnlyReadsOfLargeValues(t *testing.T) {
	server := startSubmittingNode(t, Config{StallTimeout: longStallTimeout})
	writer, value := resptest.ConnectClient(t, server), strings.Repeat("x", 100_000)
	writer.RequireReply("SET large "+value, resptest.OKReply)
	writer.RequireReply("SET small x", resptest.OKReply)

	otherClients, client := &usage{budget: server.budget}, resptest.ConnectClient(t, server)
	otherClients.addBytes(2 * DefaultMaxMemoryBytes)
	require.Contains(t, client.CallCommand("GET large"), "TRYAGAIN")
	client.RequireReply("GET small", "x")
	require.True(t, client.CallCommand("GETDEL large") == value)
	otherClients.addBytes(-2 * DefaultMaxMemoryBytes)
	requireEmptyBudgetAfterClose(t, server)
}

func TestWaitingCommandEndsWhenRepliesBehindItExhaustBudget(t *testing.T) {
	server := startSingleNode(t, Config{MaxMemoryBytes: 512 << 10})
	writer, value := resptest.ConnectClient(t, server), strings.Repeat("x", 1_000_000)
	writer.RequireReply("SET large "+value, resptest.OKReply)
	for _, waitingCommand := range []string{"ROAM.DEPARTURES 0 0", "ROAM.EVENTS 0", "ROAM.NOTICES " + writer.CallForString("ROAM.LEASE 600000") + " 0 0"} {
		client := resptest.ConnectClient(t, server)
		client.SendCommands(waitingCommand, "GET large")
		require.NoError(t, client.SetDeadline(time.Now().Add(testcluster.Timeout)))
		require.IsType(t, []any{}, client.ReceiveReply(), waitingCommand)
		require.True(t, client.ReceiveReply() == value)
	}
	requireEmptyBudgetAfterClose(t, server)
}

func TestAbortedTransactionIsNotCharged(t *testing.T) {
	const valueBytes, commandCount = 500_000, 40
	server := startSingleNode(t, Config{StallTimeout: longStallTimeout})
	client := resptest.ConnectClient(t, server)
	client.RequireReply("MULTI", resptest.OKReply)
	for range commandCount {
		client.SendRaw(resptest.EncodeCommand("SET", "key", strings.Repeat("x", valueBytes)))
		client.ReceiveReply()
	}
	require.Eventually(t, func() bool { return server.Stats().MemoryBytes < 4*valueBytes }, testcluster.Timeout, testcluster.PollInterval)
	client.RequireError("EXEC", "EXECABORT")
}
