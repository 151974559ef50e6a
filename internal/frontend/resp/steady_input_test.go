package resp

import (
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// steadyInput gives a socket more input before each of its reads ahead, however slow the machine is.
type steadyInput struct {
	syscall.RawConn
	client     net.Conn
	chunkBytes int
}

func (s *steadyInput) Control(use func(uintptr)) error {
	_, _ = s.client.Write(make([]byte, s.chunkBytes)) // an error shows as missing input
	return s.RawConn.Control(use)
}

func TestReadAheadDoesNotWaitForSteadySenderToBecomeIdle(t *testing.T) {
	for name, test := range map[string]struct {
		chunkBytes, maxRoundCount int
		minTime                   time.Duration
	}{
		"below the rate of a backlog": {minRoundBytes / 4, 1, 0},
		"after a pause":               {minRoundBytes / 4, int(pauseReadAheadTime / minRoundTime), pauseReadAheadTime},
		"at the rate of a backlog":    {minRoundBytes, maxRoundCount, 0},
	} {
		t.Run(name, func(t *testing.T) {
			client, socket := connectSocket(t)
			socket.raw = &steadyInput{socket.raw, client.Conn, test.chunkBytes}

			socket.readSenderBacklog(test.minTime)

			// A round uses the descriptor twice, and so does the rest of the call.
			require.Positive(t, socket.unreadBytes)
			require.LessOrEqual(t, socket.unreadBytes, (2*test.maxRoundCount+2)*test.chunkBytes)
		})
	}
}

func TestOnlyLargeBurstMayHaveBlockedSender(t *testing.T) {
	client, socket := connectSocket(t)
	buffer := make([]byte, readAheadChunkBytes)
	for range 100 {
		client.sendRaw(strings.Repeat("x", 1000))
		_, err := socket.Read(buffer)
		require.NoError(t, err)
	}
	require.False(t, socket.mayHaveBlockedSender())

	client.sendRaw(strings.Repeat("x", 2*readAheadChunkBytes))
	require.Eventually(t, socket.mayHaveBlockedSender, testcluster.Timeout, testcluster.PollInterval)
}

// pauseCounter reports pauses that have ended long ago.
type pauseCounter struct {
	Store
	pauseCount atomic.Uint64
}

func (s *pauseCounter) CountPauses() uint64 { return s.pauseCount.Load() }

func (s *pauseCounter) HasJustResumed(time.Duration) bool { return false }

// startServerWithoutReadAhead returns a server whose clients use too much memory for it to read ahead.
func startServerWithoutReadAhead(t *testing.T) (*Server, *pauseCounter) {
	store := &pauseCounter{Store: testcluster.Start(t, testcluster.Options{Nodes: 1}).Internal(0)}
	server := serveStore(t, store)
	server.budget.usedBytes.Add(server.budget.maxBytes / 4)
	return server, store
}

// acquireWithPadding pipelines acquires, each with paddingBytes of other input, and returns whether each was refused.
func (c *testClient) acquireWithPadding(acquireCount, paddingBytes int) (isRefused []bool) {
	var sender sync.WaitGroup
	defer sender.Wait()
	pair := encodeCommand("ROAM.ACQUIRE", "device") + encodeCommand("SELECT", strings.Repeat("x", paddingBytes))
	sender.Go(func() { _, _ = io.WriteString(c.Conn, strings.Repeat(pair, acquireCount)) }) // an error shows as a missing reply
	for range acquireCount {
		_, isError := c.receiveElements(2)[0].(errorReply)
		isRefused = append(isRefused, isError)
	}
	return isRefused
}

func TestPauseBeforeInputDoesNotRefuseAcquires(t *testing.T) {
	server, store := startServerWithoutReadAhead(t)
	store.pauseCount.Add(1)

	require.NotContains(t, connectClient(t, server).acquireWithPadding(500, 1000), true)
}

func TestAcquiresThatWereSentAfterPauseAreNotRefused(t *testing.T) {
	client, socket := connectSocket(t)
	server, store := startServerWithoutReadAhead(t)
	socket.usage = &usage{budget: server.budget}
	c := newConnection(server, socket, nil)
	store.pauseCount.Add(1)
	client.sendRaw(strings.Repeat("x", 2*readAheadChunkBytes))
	require.False(t, c.readAheadBeforeAcquire())

	socket.recordInput(socket.getReceiveBufferBytes() + maxReadAheadBytes)

	require.True(t, c.readAheadBeforeAcquire())
}
