package resp

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

func TestClientThatWritesBeforeItReadsGetsEveryReply(t *testing.T) {
	t.Parallel()
	const readCount, writeCount = 100, 150
	store, value := testcluster.Start(t, testcluster.Options{Nodes: 1}).Internal(0), strings.Repeat("x", 100_000)
	connectClient(t, serveStore(t, store)).requireReply("SET large "+value, okReply)
	for name, config := range map[string]Config{"own limit": {MaxOutputBytes: 1 << 20}, "share": {MaxMemoryBytes: 8 << 20, StallTimeout: longStallTimeout}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runOnEachTransport(t, store, config, func(t *testing.T, server *Server, client *testClient) {
				transaction := encodeCommand("MULTI") + encodeCommand("INCR", t.Name()) + encodeCommand("ECHO", value) + encodeCommand("EXEC")
				stopWatching := watchPeak(server, server.budget.usedBytes.Load)

				client.sendRaw(strings.Repeat(encodeCommand("GET", "large"), readCount) + strings.Repeat(transaction, writeCount))

				require.Less(t, stopWatching(), int64(writeCount*len(value)))
				refusal, appliedCount := errorReply(formatError(errOutputBlocked)), int64(0)
				for _, reply := range client.receiveElements(readCount) {
					require.True(t, reply == value || reply == refusal)
				}
				for range writeCount {
					if reply := client.receiveElements(4)[3]; reply != refusal {
						appliedCount++
						require.Equal(t, appliedCount, reply.([]any)[0])
					}
				}
				client.requireReply("INCR "+t.Name(), appliedCount+1)
				require.Zero(t, server.Stats().SlowClients)
			})
		})
	}
}
