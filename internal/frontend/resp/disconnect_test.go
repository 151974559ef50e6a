package resp

import (
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/frontend/access"
	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// waitForHolder waits until the node with that name holds "key", or with nil until none does.
func (c *testClient) waitForHolder(expected any) {
	c.t.Helper()
	const holderIndex = 11
	for deadline := time.Now().Add(testcluster.Timeout); ; time.Sleep(testcluster.PollInterval) {
		if location, isArray := c.callCommand("ROAM.LOCATE key").([]any); isArray && location[holderIndex] == expected {
			return
		}
		require.True(c.t, time.Now().Before(deadline), "the holder is not %v", expected)
	}
}

func waitForConnectionCount(t *testing.T, server *Server, expected int) {
	t.Helper()
	require.Eventually(t, func() bool { return server.Stats().OpenConnections == expected }, testcluster.Timeout, testcluster.PollInterval)
}

func TestAcquireWithUnsentReplyIsDiscarded(t *testing.T) {
	largeReplies := strings.Repeat("GET large,", 20)
	for name, precedingCommands := range map[string]string{"behind a slower command": "ROAM.DEPARTURES 0 0,", "behind unread replies": largeReplies} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			// A resume after an expulsion would confirm the token.
			cluster := testcluster.Start(t, testcluster.Options{Settings: testcluster.LongLease})
			abandoned, holder := connectClient(t, startServer(t, cluster, 0, Config{})), connectClient(t, startServer(t, cluster, 1, Config{}))
			abandoned.requireReply("SET large "+strings.Repeat("v", 1_000_000), okReply)
			token := holder.callForString("ROAM.ACQUIRE key GRACE 100 ONLOSS will")
			abandoned.sendCommands(strings.Split(precedingCommands+"ROAM.ACQUIRE key", ",")...)
			holder.waitForHolder("node-0")

			require.NoError(t, abandoned.Close())

			require.Equal(t, []any{[]any{"key", token, "lost", "will"}}, holder.callCommand("ROAM.EVENTS 0"))
			holder.waitForHolder(nil)
			holder.requireError("ROAM.ACQUIRE key IFTOKEN "+token, "FENCED")
		})
	}
}

func TestCommandsBehindUnsentAcquireKeepEventOfHolder(t *testing.T) {
	for name, commands := range map[string]string{
		"write":           "HSET key field value",
		"acquires":        "ROAM.ACQUIRE key,ROAM.ACQUIRE key,HSET key field value",
		"acquire changes": "MULTI,ROAM.ACQUIRE key,HSET key field value,EXEC",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := testcluster.Start(t, testcluster.Options{Settings: testcluster.LongLease})
			abandoned, holder := connectClient(t, startServer(t, cluster, 0, Config{})), connectClient(t, startServer(t, cluster, 1, Config{}))
			token := holder.callForString("ROAM.ACQUIRE key GRACE 100 ONLOSS will")
			abandoned.sendCommands(strings.Split("ROAM.DEPARTURES 0 0,ROAM.ACQUIRE key,"+commands, ",")...)
			for deadline := time.Now().Add(testcluster.Timeout); holder.callCommand("HGET key field") != "value"; time.Sleep(testcluster.PollInterval) {
				require.True(t, time.Now().Before(deadline), "the pipelined write has not run")
			}
			holder.requireReply("ROAM.ENQUEUE key message", int64(1))

			require.NoError(t, abandoned.Close())

			require.Equal(t, []any{[]any{"key", token, "lost", "will"}}, holder.callCommand("ROAM.EVENTS 0"))
		})
	}
}

func TestAcquireWithSentReplyOutlastsConnection(t *testing.T) {
	server := startSingleNode(t, Config{})
	first := connectClient(t, server)
	first.requireReply("SET large "+strings.Repeat("v", 1_000_000), okReply)
	first.sendCommands(strings.Split("ROAM.ACQUIRE key"+strings.Repeat(",GET large", 20), ",")...)
	token := first.receiveReply().(string)

	require.NoError(t, first.Close())

	waitForConnectionCount(t, server, 0)
	connectClient(t, server).requireReply("ROAM.FENCED "+token+" SET key value", okReply)
}

func TestCloseBehindWaitingCommandEndsConnection(t *testing.T) {
	server := startSingleNode(t, Config{})
	observer := connectClient(t, server)
	for _, wait := range []string{"ROAM.EVENTS 0", "ROAM.DEPARTURES 0 0"} {
		for _, blocking := range []string{"WATCH other", "HELLO 3", strings.Repeat("SET other value,", maxPipelineCalls) + "PING"} {
			closed := connectClient(t, server)
			closed.callForString("ROAM.ACQUIRE key AUTORELEASE")
			closed.sendCommands(strings.Split(wait+","+blocking+",SET key stale", ",")...)

			require.NoError(t, closed.Close())

			waitForConnectionCount(t, server, 1)
			observer.waitForHolder(nil)
			observer.requireReply("GET key", nil)
		}
	}
}

func TestCloseBehindStalledWriteStopsLaterCommands(t *testing.T) {
	cluster, servers := startThreeNodes(t)
	closed := connectClient(t, servers[0])
	token := closed.callForString("ROAM.ACQUIRE key AUTORELEASE")
	cluster.Isolate(0)
	closed.sendCommands("SET other value", "ROAM.LOCATE other", "SET key stale")

	require.NoError(t, closed.Close())

	observer := connectClient(t, servers[0])
	require.Eventually(t, func() bool {
		return cluster.Internal(0).Stats().Ownership.EndedHandles[clientapi.Released] == 1
	}, testcluster.Timeout/2, testcluster.PollInterval)
	cluster.Heal(0)
	waitForConnectionCount(t, servers[0], 1)
	observer.requireReply("GET key", nil)
	observer.requireError("ROAM.FENCED "+token+" GET key", "FENCED")
}

func sendAcquiresAndClose(t *testing.T, server *Server) {
	sendLongPipelineAndClose(t, connectClient(t, server), "ROAM.ACQUIRE")
}

// sendLongPipelineAndClose sends commandName for more keys than the server's receive buffer takes, and closes the connection.
func sendLongPipelineAndClose(t *testing.T, abandoned *testClient, commandName string) {
	require.NoError(t, abandoned.Conn.(*net.TCPConn).SetWriteBuffer(1<<20))
	var commands strings.Builder
	for index := range 20_000 {
		commands.WriteString(encodeCommand(commandName, fmt.Sprintf("device:%032d", index)))
	}
	require.NoError(t, abandoned.SetWriteDeadline(time.Now().Add(time.Second)))
	_, _ = abandoned.Write([]byte(commands.String())) // may time out, like the client
	require.NoError(t, abandoned.Close())
}

func TestCloseBehindFullReceiveBufferCancelsAcquiresInProgress(t *testing.T) {
	cluster, servers := startThreeNodes(t)
	cluster.Isolate(0)

	sendAcquiresAndClose(t, servers[0])

	require.Eventually(t, func() bool {
		stats := servers[0].Stats()
		return stats.AcceptedConnections == 1 && stats.OpenConnections == 0
	}, testcluster.Timeout/2, testcluster.PollInterval, "the acquires wait for their timeout")
}

func TestCloseBehindWaitingCommandAndFullReceiveBufferEndsConnection(t *testing.T) {
	server := startSingleNode(t, Config{})
	observer, abandoned := connectClient(t, server), connectClient(t, server)
	abandoned.callForString("ROAM.ACQUIRE key AUTORELEASE")
	abandoned.sendCommands("ROAM.DEPARTURES 0 0", "WATCH other", "SET key stale")

	sendLongPipelineAndClose(t, abandoned, "INCR")

	waitForConnectionCount(t, server, 1)
	observer.waitForHolder(nil)
	observer.requireReply("GET key", nil)
}

func TestResetAndUnreadRepliesDoNotExtendAuthenticationTimeout(t *testing.T) {
	t.Parallel()
	server := startSingleNode(t, Config{Access: access.Policy{Password: "0123456789abcdef"}, StallTimeout: time.Hour})
	resetting, unreading, authenticated := connectClient(t, server), connectClient(t, server), connectClient(t, server)
	authenticated.requireReply("AUTH 0123456789abcdef", okReply)
	require.NoError(t, unreading.SetWriteDeadline(time.Now().Add(time.Second)))
	_, _ = unreading.Write([]byte(strings.Repeat("HELLO\r\n", 200_000))) // may time out once the server stops reading
	require.Less(t, server.Stats().MemoryBytes, int64(1<<20))

	require.Eventually(t, func() bool {
		_, _ = resetting.Write([]byte("RESET\r\n")) // fails once the server has closed the connection
		return server.Stats().OpenConnections == 1
	}, testcluster.Timeout, authenticationTimeout/20)

	authenticated.requireReply("PING", statusReply("PONG"))
}

func TestDiscardedContinuationCanBeRetried(t *testing.T) {
	_, servers := startThreeNodes(t)
	abandoned, retry := connectClient(t, servers[0]), connectClient(t, servers[1])
	continuation := "ROAM.ACQUIRE key IFTOKEN " + retry.callForString("ROAM.ACQUIRE key") + " ATTEMPT client "
	abandoned.sendCommands("ROAM.DEPARTURES 0 0", continuation+"1")
	retry.waitForHolder("node-0")
	require.NoError(t, abandoned.Close())
	retry.waitForHolder(nil)

	retry.callForString(continuation + "2")
}
