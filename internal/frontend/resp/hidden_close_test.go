package resp

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/testing/knownissue"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

func startPausedServer(t *testing.T) (*Server, *pausedStore) {
	store := &pausedStore{Store: testcluster.Start(t, testcluster.Options{Nodes: 1}).Internal(0), resumed: make(chan struct{})}
	server, err := Listen(Config{Address: "127.0.0.1:0"}, store)
	require.NoError(t, err)
	t.Cleanup(func() { server.Close() })
	return server, store
}

func TestAcquiresAfterPauseAreRefusedWhileMemoryLimitHidesClose(t *testing.T) {
	server, store := startPausedServer(t)
	server.budget.usedBytes.Add(server.budget.maxBytes / 4)
	sendAcquiresAndClose(t, server)
	waitForConnectionCount(t, server, 1)

	close(store.resumed)

	waitForConnectionCount(t, server, 0)
	require.Zero(t, store.acquireCount.Load())
	connectClient(t, server).callForString("ROAM.ACQUIRE device")
}

// The client has given up, but a proxy or the network still has its close.
func TestAcquireWithDelayedCloseDoesNotFenceRetry(t *testing.T) {
	server, store := startPausedServer(t)
	abandoned := connectClient(t, server)
	abandoned.sendCommands("ROAM.ACQUIRE device")
	other, err := Listen(Config{Address: "127.0.0.1:0"}, store.Store)
	require.NoError(t, err)
	defer other.Close()
	retrying := connectClient(t, other)
	token := retrying.callForString("ROAM.ACQUIRE device")

	close(store.resumed)
	abandoned.receiveReply()

	reply := retrying.callCommand("ROAM.FENCED " + token + " SET device value")
	knownissue.ExpectFailure(t, "K391", func(t knownissue.T) { require.Equal(t, okReply, reply) })
}

func TestUnsentAcquireWithAutoReleaseKeepsEventOfHolder(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Settings: testcluster.LongLease})
	abandoned, holder := connectClient(t, startServer(t, cluster, 0, Config{})), connectClient(t, startServer(t, cluster, 1, Config{}))
	abandoned.requireReply("SET large "+strings.Repeat("v", 1_000_000), okReply)
	abandoned.callCommand("STRLEN large")
	token := holder.callForString("ROAM.ACQUIRE key GRACE 100 ONLOSS will")
	abandoned.sendCommands("GET large", "ROAM.ACQUIRE key AUTORELEASE", "HSET key field value")
	require.Eventually(t, func() bool { return holder.callCommand("HGET key field") == "value" }, testcluster.Timeout, testcluster.PollInterval)

	require.NoError(t, abandoned.Close())

	require.Equal(t, []any{[]any{"key", token, "lost", "will"}}, holder.callCommand("ROAM.EVENTS 0"))
}
