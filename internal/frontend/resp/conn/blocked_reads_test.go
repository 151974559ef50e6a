package conn

import (
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/runtime/node"
	"github.com/roamkv/roamkv/internal/testing/resptest"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// blockingStore holds the requests for the key "blocked" until releaseRequests, as if its owner had failed.
type blockingStore struct {
	*node.Node
	mutex      sync.Mutex
	requests   []*node.Request
	isReleased bool
}

func (s *blockingStore) Submit(request *node.Request) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isReleased || request.Key != "blocked" {
		s.Node.Submit(request)
		return
	}
	s.requests = append(s.requests, request)
}

func (s *blockingStore) countRequests() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.requests)
}

func (s *blockingStore) releaseRequests() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, request := range s.requests {
		s.Node.Submit(request)
	}
	s.requests, s.isReleased = nil, true
	s.Flush()
}

func TestConnectionBehindLargeResultsIsNotBlocked(t *testing.T) {
	server := startSubmittingNode(t, Config{})
	client, value := resptest.ConnectClient(t, server), strings.Repeat("x", 100_000)
	client.RequireReply("SET large "+value, resptest.OKReply)
	require.True(t, client.CallCommand("GET large") == value)
	require.EqualValues(t, len(value), server.budget.receivedBytes.Load())

	stalled := &Conn{usage: &usage{budget: server.budget}, stalledAt: time.Now().Add(-time.Second)}
	require.True(t, stalled.isBlocked())
	server.budget.receivedBytes.Add(3600 * minTransferBytesPerSecond)
	require.False(t, stalled.isBlocked())
}

func TestPipelineConcurrencyBesideBlockedReads(t *testing.T) {
	const maxBytes, blockedClientCount, commandCount = 16 << 20, 20, 40
	for name, testCase := range map[string]struct {
		command                  string
		usedBytes, expectedCount int
	}{
		"reads of 1 MiB fill the budget once": {command: "GET blocked", expectedCount: 16},
		"results of writes cannot be refused": {command: "GETDEL blocked", expectedCount: 1},
		"memory is contended":                 {command: "GET blocked", usedBytes: maxBytes / 2, expectedCount: 1},
	} {
		t.Run(name, func(t *testing.T) {
			store := &blockingStore{Node: testcluster.Start(t, testcluster.Options{Nodes: 1}).Internal(0)}
			server, err := ListenWithCommands(Config{Address: "127.0.0.1:0", MaxMemoryBytes: maxBytes, StallTimeout: longStallTimeout}, store)
			require.NoError(t, err)
			defer server.Close()
			defer store.releaseRequests()
			waitForRequestCount := func(expected int) {
				require.Eventually(t, func() bool { return store.countRequests() >= expected }, testcluster.Timeout, testcluster.PollInterval)
			}
			for range blockedClientCount {
				resptest.ConnectClient(t, server).SendCommands("GET blocked")
			}
			waitForRequestCount(blockedClientCount)
			(&usage{budget: server.budget}).addBytes(testCase.usedBytes)
			client := resptest.ConnectClient(t, server)
			client.RequireReply("GET other", nil)

			client.SendCommands(slices.Repeat([]string{testCase.command}, commandCount)...)

			waitForRequestCount(blockedClientCount + testCase.expectedCount)
			time.Sleep(2 * blockedTimeout)
			require.Equal(t, blockedClientCount+testCase.expectedCount, store.countRequests())
			store.releaseRequests()
			require.Equal(t, make([]any, commandCount), client.ReceiveElements(commandCount))
		})
	}
}
