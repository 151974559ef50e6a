package conn

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/frontend/access"
	"github.com/roamkv/roamkv/internal/frontend/access/accesstest"
	"github.com/roamkv/roamkv/internal/testing/resptest"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

func TestPipelineKeepsTheOrderOfEachKey(t *testing.T) {
	const roundCount = 3 * maxPipelineCalls
	_, servers := startThreeNodes(t)
	client := resptest.ConnectClient(t, servers[0])
	resptest.ConnectClient(t, servers[1]).CallForString("ROAM.ACQUIRE key0")
	var commands []string
	for round := range roundCount {
		commands = append(commands, fmt.Sprint("INCR key", round%3), fmt.Sprint("GET key", round%3), fmt.Sprint("ECHO ", round))
	}
	client.SendCommands(commands...)
	for round := range roundCount {
		count := int64(round/3 + 1)
		require.Equal(t, []any{count, fmt.Sprint(count), fmt.Sprint(round)}, client.ReceiveElements(3))
	}
}

func TestSlowRecordDoesNotDelayOtherKeys(t *testing.T) {
	cluster, servers := startThreeNodes(t)
	client, observer := resptest.ConnectClient(t, servers[0]), resptest.ConnectClient(t, servers[0])
	client.RequireReply("SET fast 0", resptest.OKReply)
	resptest.ConnectClient(t, servers[1]).CallForString("ROAM.ACQUIRE slow")
	slowOwner := cluster.Internal(1).Address()
	cluster.Internal(0).SetFilter(func(address string, _ bool) bool { return address == slowOwner })

	client.SendCommands("INCR slow", "INCR fast", "INCR fast")
	observer.WaitForReply("GET fast", "2")
	cluster.Heal(0)
	require.Equal(t, []any{int64(1), int64(1), int64(2)}, client.ReceiveElements(3))
}

func TestFailuresHaveTheirErrorClass(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{
		Settings: testcluster.LongLease, Configure: func(config *roamkv.Config) { config.Timeout = 2 * time.Second },
	})
	client := resptest.ConnectClient(t, startServer(t, cluster, 0, Config{}))
	client.WaitForReply("SET owned 1", resptest.OKReply)
	cluster.Stop(1, 2)
	client.SendCommands("INCR owned", "ROAM.ACQUIRE other", "WATCH watched", "MULTI", "INCR watched", "EXEC")
	replies := client.ReceiveElements(6)
	resptest.RequireErrorReply(t, replies[0], "UNKNOWN")
	resptest.RequireErrorReply(t, replies[1], "TRYAGAIN")
	resptest.RequireErrorReply(t, replies[2], "TRYAGAIN")
	require.Equal(t, resptest.NullArray{}, replies[5])
}

func TestCloseCancelsCommandsInProgress(t *testing.T) {
	cluster, servers := startThreeNodes(t)
	client := resptest.ConnectClient(t, servers[0])
	cluster.Stop(1, 2)
	client.SendCommands("PING", "INCR a", "ROAM.EVENTS 0", "DBSIZE")
	require.Equal(t, resptest.StatusReply("PONG"), client.ReceiveReply())
	require.NoError(t, servers[0].Close())
	client.RequireClosed()
	require.Zero(t, servers[0].Stats().OpenConnections)
}

func TestPasswordsSelectRoles(t *testing.T) {
	server := startSingleNode(t, Config{Access: access.Policy{Password: "writer", ReadOnlyPassword: "reader"}})
	client := resptest.ConnectClient(t, server)
	client.RequireError("GET a", "NOAUTH")
	client.RequireError("HELLO 3", "NOAUTH")
	client.RequireError("AUTH wrong", "WRONGPASS")
	client.RequireError("HELLO 3 AUTH default wrong", "WRONGPASS")
	client.RequireReply("AUTH writer", resptest.OKReply)
	client.RequireReply("SET a 1", resptest.OKReply)

	require.IsType(t, resptest.MapReply{}, client.CallCommand("HELLO 3 AUTH default reader"))
	client.RequireReply("GET a", "1")
	for _, line := range []string{"SET a 2", "GETEX a EX 1", "ROAM.ACQUIRE a", "ROAM.FENCED 1 DEL a", "ROAM.ONCE id GET a", "ROAM.EVENTS 1"} {
		client.RequireError(line, "NOPERM")
	}
	client.SendCommands("MULTI", "DEL a", "EXEC", "GET a", "RESET", "GET a")
	replies := client.ReceiveElements(6)
	resptest.RequireErrorReply(t, replies[2], "EXECABORT")
	require.Equal(t, "1", replies[3])
	resptest.RequireErrorReply(t, replies[5], "NOAUTH")
	require.Equal(t, uint64(2), server.Stats().AuthenticationFailures)

	client.SendRaw("*2\r\n$4\r\nAUTH\r\n$20000\r\n")
	resptest.RequireErrorReply(t, client.ReceiveReply(), "ERR Protocol error")
	client.RequireClosed()
}

func TestLargePipelineOverEveryTransport(t *testing.T) {
	var policy access.Policy
	tlsConfig := accesstest.WriteCertificate(t, &policy)
	path := resptest.CreateSocketPath(t)
	server := startSingleNode(t, Config{UnixSocket: path, Access: policy})
	secure := resptest.ConnectClient(t, server)
	secure.Conn = tls.Client(secure.Conn, tlsConfig)
	secure.Reader = bufio.NewReader(secure.Conn)

	// Both directions exceed the kernel's buffers before the client reads anything.
	value := strings.Repeat("0123456789", 100_000)
	for _, client := range []*resptest.Client{secure, resptest.DialAddress(t, "unix", path)} {
		client.SendRaw(resptest.EncodeCommand("SET", "a", value) + strings.Repeat(resptest.EncodeCommand("GET", "a")+resptest.EncodeCommand("ECHO", value), 12))
		client.CloseOutput()
		require.Equal(t, resptest.OKReply, client.ReceiveReply())
		for range 24 {
			require.True(t, client.ReceiveReply() == value)
		}
		client.RequireClosed()
	}
	require.NoError(t, server.Close())
	_, err := os.Lstat(path)
	require.ErrorIs(t, err, os.ErrNotExist)
}

func TestConnectionLimit(t *testing.T) {
	server := startSingleNode(t, Config{MaxConnections: 1})
	first := resptest.ConnectClient(t, server)
	first.RequireReply("PING", resptest.StatusReply("PONG"))
	second := resptest.ConnectClient(t, server)
	resptest.RequireErrorReply(t, second.ReceiveReply(), "ERR max number of clients reached")
	second.RequireClosed()

	require.NoError(t, first.Close())
	require.Eventually(t, func() bool { return server.Stats().OpenConnections == 0 }, testcluster.Timeout, testcluster.PollInterval)
	resptest.ConnectClient(t, server).RequireReply("PING", resptest.StatusReply("PONG"))
}

func TestClientThatDoesNotReadIsDisconnected(t *testing.T) {
	server := startSingleNode(t, Config{MaxOutputBytes: 1 << 20, StallTimeout: 10 * time.Millisecond})
	client := resptest.ConnectClient(t, server)
	client.RequireReply("SET a "+strings.Repeat("x", 1<<20), resptest.OKReply)
	client.SendRaw(strings.Repeat("GET a\r\n", 500))
	require.Eventually(t, func() bool {
		stats := server.Stats()
		return stats.SlowClients == 1 && stats.OpenConnections == 0
	}, testcluster.Timeout, testcluster.PollInterval)
	size, _ := io.Copy(io.Discard, client)
	require.Less(t, size, int64(100<<20))
}

func TestLocalReadsDoNotAllocate(t *testing.T) {
	server := startServer(t, testcluster.Start(t, testcluster.Options{Nodes: 1, Configure: testcluster.EnableLeaseReads}), 0, Config{})
	client := resptest.ConnectClient(t, server)
	token := client.CallForString("ROAM.ACQUIRE h")
	client.RequireReply("HSET h a 1", int64(1))
	client.RequireReply("SET s 1", resptest.OKReply)

	// Allocations are counted per process, so the batch must outweigh the node's own.
	const repeatCount = 1000
	batch := []byte(strings.Repeat(resptest.EncodeCommand("GET", "s")+resptest.EncodeCommand("ROAM.FENCED", token, "HGETALL", "h"), repeatCount))
	replies := make([]byte, repeatCount*len("$1\r\n1\r\n*2\r\n$1\r\na\r\n$1\r\n1\r\n"))
	allocationCount := testing.AllocsPerRun(50, func() {
		_, err := client.Write(batch)
		require.NoError(t, err)
		_, err = io.ReadFull(client.Reader, replies)
		require.NoError(t, err)
	})
	require.Less(t, allocationCount, float64(repeatCount))
}

func TestRecordsDoNotAliasPooledArguments(t *testing.T) {
	const keyCount = 200
	_, servers := startThreeNodes(t)
	owner, other := resptest.ConnectClient(t, servers[0]), resptest.ConnectClient(t, servers[1])
	for index := range keyCount {
		owner.CallForString(fmt.Sprintf("ROAM.ACQUIRE key%03d", index))
		writer := []*resptest.Client{owner, other}[index%2]
		writer.RequireReply(fmt.Sprintf("HSET key%03d name%03[1]d value%03[1]d", index), int64(1))
	}
	for index := range keyCount {
		owner.RequireReply(fmt.Sprintf("HGET key%03d name%03[1]d", index), fmt.Sprintf("value%03d", index))
	}
}
