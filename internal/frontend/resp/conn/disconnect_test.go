package conn

import (
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/frontend/access"
	"github.com/roamkv/roamkv/internal/frontend/resp/codec"
	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/testing/resptest"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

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
			abandoned, holder := resptest.ConnectClient(t, startServer(t, cluster, 0, Config{})), resptest.ConnectClient(t, startServer(t, cluster, 1, Config{}))
			abandoned.RequireReply("SET large "+strings.Repeat("v", 1_000_000), resptest.OKReply)
			token := holder.CallForString("ROAM.ACQUIRE key GRACE 100 ONLOSS will")
			abandoned.SendCommands(strings.Split(precedingCommands+"ROAM.ACQUIRE key", ",")...)
			holder.WaitForHolder("node-0")

			require.NoError(t, abandoned.Close())

			require.Equal(t, []any{[]any{"key", token, "lost", "will"}}, holder.CallCommand("ROAM.EVENTS 0"))
			holder.WaitForHolder(nil)
			holder.RequireError("ROAM.ACQUIRE key IFTOKEN "+token, "FENCED")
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
			abandoned, holder := resptest.ConnectClient(t, startServer(t, cluster, 0, Config{})), resptest.ConnectClient(t, startServer(t, cluster, 1, Config{}))
			token := holder.CallForString("ROAM.ACQUIRE key GRACE 100 ONLOSS will")
			abandoned.SendCommands(strings.Split("ROAM.DEPARTURES 0 0,ROAM.ACQUIRE key,"+commands, ",")...)
			for deadline := time.Now().Add(testcluster.Timeout); holder.CallCommand("HGET key field") != "value"; time.Sleep(testcluster.PollInterval) {
				require.True(t, time.Now().Before(deadline), "the pipelined write has not run")
			}
			holder.RequireReply("ROAM.ENQUEUE key message", int64(1))

			require.NoError(t, abandoned.Close())

			require.Equal(t, []any{[]any{"key", token, "lost", "will"}}, holder.CallCommand("ROAM.EVENTS 0"))
		})
	}
}

func TestAcquireWithSentReplyOutlastsConnection(t *testing.T) {
	server := startSingleNode(t, Config{})
	first := resptest.ConnectClient(t, server)
	first.RequireReply("SET large "+strings.Repeat("v", 1_000_000), resptest.OKReply)
	first.SendCommands(strings.Split("ROAM.ACQUIRE key"+strings.Repeat(",GET large", 20), ",")...)
	token := first.ReceiveReply().(string)

	require.NoError(t, first.Close())

	waitForConnectionCount(t, server, 0)
	resptest.ConnectClient(t, server).RequireReply("ROAM.FENCED "+token+" SET key value", resptest.OKReply)
}

func TestCloseBehindWaitingCommandEndsConnection(t *testing.T) {
	server := startSingleNode(t, Config{})
	observer := resptest.ConnectClient(t, server)
	for _, wait := range []string{"ROAM.EVENTS 0", "ROAM.DEPARTURES 0 0"} {
		for _, blocking := range []string{"WATCH other", "HELLO 3", strings.Repeat("SET other value,", maxPipelineCalls) + "PING"} {
			closed := resptest.ConnectClient(t, server)
			closed.CallForString("ROAM.ACQUIRE key AUTORELEASE")
			closed.SendCommands(strings.Split(wait+","+blocking+",SET key stale", ",")...)

			require.NoError(t, closed.Close())

			waitForConnectionCount(t, server, 1)
			observer.WaitForHolder(nil)
			observer.RequireReply("GET key", nil)
		}
	}
}

func TestCloseBehindStalledWriteStopsLaterCommands(t *testing.T) {
	cluster, servers := startThreeNodes(t)
	closed := resptest.ConnectClient(t, servers[0])
	token := closed.CallForString("ROAM.ACQUIRE key AUTORELEASE")
	cluster.Isolate(0)
	closed.SendCommands("SET other value", "ROAM.LOCATE other", "SET key stale")

	require.NoError(t, closed.Close())

	observer := resptest.ConnectClient(t, servers[0])
	require.Eventually(t, func() bool {
		return cluster.Internal(0).Stats().Ownership.EndedHandles[clientapi.Released] == 1
	}, testcluster.Timeout/2, testcluster.PollInterval)
	cluster.Heal(0)
	waitForConnectionCount(t, servers[0], 1)
	observer.RequireReply("GET key", nil)
	observer.RequireError("ROAM.FENCED "+token+" GET key", "FENCED")
}

func sendAcquiresAndClose(t *testing.T, server *Server) {
	sendLongPipelineAndClose(t, resptest.ConnectClient(t, server), "ROAM.ACQUIRE")
}

// sendLongPipelineAndClose sends commandName for more keys than the server's receive buffer takes, and closes the connection.
func sendLongPipelineAndClose(t *testing.T, abandoned *resptest.Client, commandName string) {
	sendLongPipeline(t, abandoned, commandName)
	require.NoError(t, abandoned.Close())
}

// sendLongPipeline returns the number of whole commands that the client's kernel has taken.
func sendLongPipeline(t *testing.T, abandoned *resptest.Client, commandName string) (sentCount int) {
	const commandCount = 20_000
	require.NoError(t, abandoned.Conn.(*net.TCPConn).SetWriteBuffer(1<<20))
	var commands strings.Builder
	for index := range commandCount {
		commands.WriteString(resptest.EncodeCommand(commandName, fmt.Sprintf("device:%032d", index)))
	}
	require.NoError(t, abandoned.SetWriteDeadline(time.Now().Add(time.Second)))
	sentBytes, _ := abandoned.Write([]byte(commands.String())) // may time out, like the client
	return sentBytes / (commands.Len() / commandCount)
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
	observer, abandoned := resptest.ConnectClient(t, server), resptest.ConnectClient(t, server)
	abandoned.CallForString("ROAM.ACQUIRE key AUTORELEASE")
	abandoned.SendCommands("ROAM.DEPARTURES 0 0", "WATCH other", "SET key stale")

	sendLongPipelineAndClose(t, abandoned, "INCR")

	waitForConnectionCount(t, server, 1)
	observer.WaitForHolder(nil)
	observer.RequireReply("GET key", nil)
}

func TestResetAndUnreadRepliesDoNotExtendAuthenticationTimeout(t *testing.T) {
	t.Parallel()
	server := startSingleNode(t, Config{Access: access.Policy{Password: "0123456789abcdef"}, StallTimeout: time.Hour})
	resetting, unreading, authenticated := resptest.ConnectClient(t, server), resptest.ConnectClient(t, server), resptest.ConnectClient(t, server)
	authenticated.RequireReply("AUTH 0123456789abcdef", resptest.OKReply)
	require.NoError(t, unreading.SetWriteDeadline(time.Now().Add(time.Second)))
	_, _ = unreading.Write([]byte(strings.Repeat("HELLO\r\n", 200_000))) // may time out once the server stops reading
	require.Less(t, server.Stats().MemoryBytes, int64(1<<20))

	require.Eventually(t, func() bool {
		_, _ = resetting.Write([]byte("RESET\r\n")) // fails once the server has closed the connection
		return server.Stats().OpenConnections == 1
	}, testcluster.Timeout, authenticationTimeout/20)

	authenticated.RequireReply("PING", resptest.StatusReply("PONG"))
}

func TestDiscardedContinuationCanBeRetried(t *testing.T) {
	_, servers := startThreeNodes(t)
	abandoned, retry := resptest.ConnectClient(t, servers[0]), resptest.ConnectClient(t, servers[1])
	continuation := "ROAM.ACQUIRE key IFTOKEN " + retry.CallForString("ROAM.ACQUIRE key") + " ATTEMPT client "
	abandoned.SendCommands("ROAM.DEPARTURES 0 0", continuation+"1")
	retry.WaitForHolder("node-0")
	require.NoError(t, abandoned.Close())
	retry.WaitForHolder(nil)

	retry.CallForString(continuation + "2")
}

func TestAcquireOfDisconnectedClientDoesNotFenceItsRetry(t *testing.T) {
	const acquire = "ROAM.ACQUIRE key GENERATION 7 ONLOSS will"
	// ROAM.LOCATE waits for the earlier commands of its key, and no input is read meanwhile.
	for name, commands := range map[string][]string{"reading": {acquire}, "waiting": {acquire, "ROAM.LOCATE key"}} {
		t.Run(name, func(t *testing.T) {
			cluster, servers := startThreeNodes(t)
			abandoned, retry := resptest.ConnectClient(t, servers[0]), resptest.ConnectClient(t, servers[1])
			retry.RequireReply("SET key earlier", resptest.OKReply) // so that node 0 cannot load the record from its own disk
			cluster.Isolate(0)
			abandoned.SendCommands(commands...)
			retry.CallForString("ROAM.ACQUIRE key GENERATION 7")
			abandoned.CloseOutput()
			require.Regexp(t, "^TRYAGAIN .*(cancelled|closed)", abandoned.ReceiveReply())
			token := retry.CallForString("ROAM.ACQUIRE key GENERATION 7")

			cluster.Heal(0)

			resptest.ConnectClient(t, servers[0]).RequireReply("SET key value", resptest.OKReply)
			retry.RequireReply("ROAM.FENCED "+token+" SET key value", resptest.OKReply)
		})
	}
}

func TestUnreadAcquireOfDisconnectedClientDoesNotStart(t *testing.T) {
	cluster, servers := startThreeNodes(t)
	abandoned := resptest.ConnectClient(t, servers[0])
	cluster.Isolate(0)
	abandoned.SendCommands("SET other value", "ROAM.LOCATE other", "ROAM.ACQUIRE key")
	abandoned.CloseOutput()

	cluster.Heal(0)

	abandoned.ReceiveReply()
	abandoned.ReceiveReply()
	require.Equal(t, resptest.ErrorReply(codec.FormatError(errDisconnected)), abandoned.ReceiveReply())
}
