package conn

import (
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/frontend/resp/codec"
	"github.com/roamkv/roamkv/internal/testing/resptest"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

func TestClientThatWritesBeforeItReadsGetsEveryReply(t *testing.T) {
	t.Parallel()
	const readCount, writeCount = 100, 150
	store, value := testcluster.Start(t, testcluster.Options{Nodes: 1}).Internal(0), strings.Repeat("x", 100_000)
	resptest.ConnectClient(t, serveStore(t, store)).RequireReply("SET large "+value, resptest.OKReply)
	// Behind a slow disk, the calls in progress reach their own limit. All replies together would exceed this one.
	const maxOwnBytes = maxPipelineBytes + 4<<20
	for name, test := range map[string]struct {
		config       Config
		isNamed      bool
		maxPeakBytes int64
	}{
		"own limit":          {Config{MaxOutputBytes: 1 << 20}, true, maxOwnBytes},
		"own limit, unnamed": {Config{MaxOutputBytes: 1 << 20}, false, maxOwnBytes},
		"share":              {Config{MaxMemoryBytes: 8 << 20, StallTimeout: longStallTimeout}, false, 8 << 20},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runOnEachTransport(t, store, test.config, func(t *testing.T, server *Server, client *resptest.Client) {
				if test.isNamed {
					client.RequireReply("CLIENT SETINFO LIB-NAME test", resptest.OKReply)
				}
				transaction := resptest.EncodeCommand("MULTI") + resptest.EncodeCommand("INCR", t.Name()) + resptest.EncodeCommand("ECHO", value) + resptest.EncodeCommand("EXEC")
				stopWatching := watchPeak(server, server.budget.usedBytes.Load)

				client.SendRaw(strings.Repeat(resptest.EncodeCommand("GET", "large"), readCount) + strings.Repeat(transaction, writeCount))

				require.Less(t, stopWatching(), test.maxPeakBytes)
				refusal, appliedCount := resptest.ErrorReply(codec.FormatError(errOutputBlocked)), int64(0)
				for _, reply := range client.ReceiveElements(readCount) {
					require.True(t, reply == value || reply == refusal)
				}
				for range writeCount {
					if reply := client.ReceiveElements(4)[3]; reply != refusal {
						appliedCount++
						require.Equal(t, appliedCount, reply.([]any)[0])
					}
				}
				client.RequireReply("INCR "+t.Name(), appliedCount+1)
				require.Zero(t, server.Stats().SlowClients)
			})
		})
	}
}

func TestRestOfBacklogCountsAsPendingInput(t *testing.T) {
	client, socket := connectSocket(t)
	client.SendRaw("x")
	require.False(t, socket.hasPendingInput())
	client.SendRaw(strings.Repeat("x", backlogBytes))

	_, err := io.ReadFull(socket, make([]byte, backlogBytes))

	require.NoError(t, err)
	require.True(t, socket.hasPendingInput())
}
