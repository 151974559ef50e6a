package resp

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
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

func TestPipelineKeepsTheOrderOfEachKey(t *testing.T) {
	const roundCount = 3 * maxPipelineCalls
	_, servers := startThreeNodes(t)
	client := connectClient(t, servers[0])
	connectClient(t, servers[1]).callForString("ROAM.ACQUIRE key0")
	var commands []string
	for round := range roundCount {
		commands = append(commands, fmt.Sprint("INCR key", round%3), fmt.Sprint("GET key", round%3), fmt.Sprint("ECHO ", round))
	}
	client.sendCommands(commands...)
	for round := range roundCount {
		count := int64(round/3 + 1)
		require.Equal(t, []any{count, fmt.Sprint(count), fmt.Sprint(round)}, client.receiveElements(3))
	}
}

func TestSlowRecordDoesNotDelayOtherKeys(t *testing.T) {
	cluster, servers := startThreeNodes(t)
	client, observer := connectClient(t, servers[0]), connectClient(t, servers[0])
	client.requireReply("SET fast 0", okReply)
	connectClient(t, servers[1]).callForString("ROAM.ACQUIRE slow")
	slowOwner := cluster.Internal(1).Address()
	cluster.Internal(0).SetFilter(func(address string, _ bool) bool { return address == slowOwner })

	client.sendCommands("INCR slow", "INCR fast", "INCR fast")
	observer.waitForReply("GET fast", "2")
	cluster.Heal(0)
	require.Equal(t, []any{int64(1), int64(1), int64(2)}, client.receiveElements(3))
}

func TestFailuresHaveTheirErrorClass(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{
		Settings: testcluster.LongLease, Configure: func(config *roamkv.Config) { config.Timeout = 2 * time.Second },
	})
	client := connectClient(t, startServer(t, cluster, 0, Config{}))
	client.waitForReply("SET owned 1", okReply)
	cluster.Stop(1, 2)
	client.sendCommands("INCR owned", "ROAM.ACQUIRE other", "WATCH watched", "MULTI", "INCR watched", "EXEC")
	replies := client.receiveElements(6)
	requireErrorReply(t, replies[0], "UNKNOWN")
	requireErrorReply(t, replies[1], "TRYAGAIN")
	requireErrorReply(t, replies[2], "TRYAGAIN")
	require.Equal(t, nullArray{}, replies[5])
}

func TestCloseCancelsCommandsInProgress(t *testing.T) {
	cluster, servers := startThreeNodes(t)
	client := connectClient(t, servers[0])
	cluster.Stop(1, 2)
	client.sendCommands("PING", "INCR a", "ROAM.EVENTS 0", "DBSIZE")
	require.Equal(t, statusReply("PONG"), client.receiveReply())
	require.NoError(t, servers[0].Close())
	client.requireClosed()
	require.Zero(t, servers[0].Stats().OpenConnections)
}

func TestPasswordsSelectRoles(t *testing.T) {
	server := startSingleNode(t, Config{Access: access.Policy{Password: "writer", ReadOnlyPassword: "reader"}})
	client := connectClient(t, server)
	client.requireError("GET a", "NOAUTH")
	client.requireError("HELLO 3", "NOAUTH")
	client.requireError("AUTH wrong", "WRONGPASS")
	client.requireError("HELLO 3 AUTH default wrong", "WRONGPASS")
	client.requireReply("AUTH writer", okReply)
	client.requireReply("SET a 1", okReply)

	require.IsType(t, mapReply{}, client.callCommand("HELLO 3 AUTH default reader"))
	client.requireReply("GET a", "1")
	for _, line := range []string{"SET a 2", "GETEX a EX 1", "ROAM.ACQUIRE a", "ROAM.FENCED 1 DEL a", "ROAM.ONCE id GET a", "ROAM.EVENTS 1"} {
		client.requireError(line, "NOPERM")
	}
	client.sendCommands("MULTI", "DEL a", "EXEC", "GET a", "RESET", "GET a")
	replies := client.receiveElements(6)
	requireErrorReply(t, replies[2], "EXECABORT")
	require.Equal(t, "1", replies[3])
	requireErrorReply(t, replies[5], "NOAUTH")
	require.Equal(t, uint64(2), server.Stats().AuthenticationFailures)

	client.sendRaw("*2\r\n$4\r\nAUTH\r\n$20000\r\n")
	requireErrorReply(t, client.receiveReply(), "ERR Protocol error")
	client.requireClosed()
}

func TestLargePipelineOverEveryTransport(t *testing.T) {
	var policy access.Policy
	tlsConfig := accesstest.WriteCertificate(t, &policy)
	path := createSocketPath(t)
	server := startSingleNode(t, Config{UnixSocket: path, Access: policy})
	secure := connectClient(t, server)
	secure.Conn = tls.Client(secure.Conn, tlsConfig)
	secure.reader = bufio.NewReader(secure.Conn)

	// Both directions exceed the kernel's buffers before the client reads anything.
	value := strings.Repeat("0123456789", 100_000)
	for _, client := range []*testClient{secure, dialAddress(t, "unix", path)} {
		client.sendRaw(encodeCommand("SET", "a", value) + strings.Repeat(encodeCommand("GET", "a")+encodeCommand("ECHO", value), 12))
		client.closeOutput()
		require.Equal(t, okReply, client.receiveReply())
		for range 24 {
			require.True(t, client.receiveReply() == value)
		}
		client.requireClosed()
	}
	require.NoError(t, server.Close())
	_, err := os.Lstat(path)
	require.ErrorIs(t, err, os.ErrNotExist)
}

func TestSizeLimitsLoseNothing(t *testing.T) {
	server := startSingleNode(t, Config{})
	client := connectClient(t, server)
	client.requireReply("SET a "+strings.Repeat("x", 1<<20), okReply)
	client.requireError("APPEND a x", "ERR size limit exceeded: the record would have 1048577 bytes")
	client.requireError("SETRANGE a 9223372036854775807 x", "ERR size limit exceeded")
	client.requireError("GET "+strings.Repeat("k", 1025), "ERR too large: the key has 1025 bytes")
	client.requireReply("HSET h f "+strings.Repeat("x", 1<<16), int64(1))
	client.requireError("HMGET h"+strings.Repeat(" f", 1000), "ERR repeated field names")

	client.sendRaw("MULTI\r\n" + strings.Repeat("DEL a\r\n", maxTransactionCommands+1) + "EXEC\r\n")
	replies := client.receiveElements(maxTransactionCommands + 3)
	requireErrorReply(t, replies[maxTransactionCommands+1], "ERR the transaction exceeds")
	requireErrorReply(t, replies[maxTransactionCommands+2], "EXECABORT")

	client.sendCommands("SET b 1", "SET a "+strings.Repeat("x", 2*DefaultMaxRequestBytes))
	require.Equal(t, okReply, client.receiveReply())
	requireErrorReply(t, client.receiveReply(), "ERR Protocol error: an argument of 8388608 bytes")
	client.requireClosed()

	const httpHeader, tlsHeader, stunHeader = "POST / HTTP/1.1\r\nHost: localhost\r\n", "\x16\x03\x01", "\x00\x01"
	for _, header := range []string{httpHeader, tlsHeader, stunHeader} {
		browser := connectClient(t, server)
		browser.sendRaw(header + "\r\nDEL a\r\n")
		requireErrorReply(t, browser.receiveReply(), "ERR Protocol error")
		browser.requireClosed()
	}
	connectClient(t, server).requireReply("STRLEN a", int64(1<<20))
}

func TestConnectionLimit(t *testing.T) {
	server := startSingleNode(t, Config{MaxConnections: 1})
	first := connectClient(t, server)
	first.requireReply("PING", statusReply("PONG"))
	second := connectClient(t, server)
	requireErrorReply(t, second.receiveReply(), "ERR max number of clients reached")
	second.requireClosed()

	require.NoError(t, first.Close())
	require.Eventually(t, func() bool { return server.Stats().OpenConnections == 0 }, testcluster.Timeout, testcluster.PollInterval)
	connectClient(t, server).requireReply("PING", statusReply("PONG"))
}

func TestClientThatDoesNotReadIsDisconnected(t *testing.T) {
	server := startSingleNode(t, Config{MaxOutputBytes: 1 << 20, StallTimeout: 10 * time.Millisecond})
	client := connectClient(t, server)
	client.requireReply("SET a "+strings.Repeat("x", 1<<20), okReply)
	client.sendRaw(strings.Repeat("GET a\r\n", 500))
	require.Eventually(t, func() bool {
		stats := server.Stats()
		return stats.SlowClients == 1 && stats.OpenConnections == 0
	}, testcluster.Timeout, testcluster.PollInterval)
	size, _ := io.Copy(io.Discard, client)
	require.Less(t, size, int64(100<<20))
}

func TestLocalReadsDoNotAllocate(t *testing.T) {
	server := startServer(t, testcluster.Start(t, testcluster.Options{Nodes: 1, Configure: testcluster.EnableLeaseReads}), 0, Config{})
	client := connectClient(t, server)
	token := client.callForString("ROAM.ACQUIRE h")
	client.requireReply("HSET h a 1", int64(1))
	client.requireReply("SET s 1", okReply)

	// Allocations are counted per process, so the batch must outweigh the node's own.
	const repeatCount = 1000
	batch := []byte(strings.Repeat(encodeCommand("GET", "s")+encodeCommand("ROAM.FENCED", token, "HGETALL", "h"), repeatCount))
	replies := make([]byte, repeatCount*len("$1\r\n1\r\n*2\r\n$1\r\na\r\n$1\r\n1\r\n"))
	allocationCount := testing.AllocsPerRun(50, func() {
		_, err := client.Write(batch)
		require.NoError(t, err)
		_, err = io.ReadFull(client.reader, replies)
		require.NoError(t, err)
	})
	require.Less(t, allocationCount, float64(repeatCount))
}

func TestRecordsDoNotAliasPooledArguments(t *testing.T) {
	const keyCount = 200
	_, servers := startThreeNodes(t)
	owner, other := connectClient(t, servers[0]), connectClient(t, servers[1])
	for index := range keyCount {
		owner.callForString(fmt.Sprintf("ROAM.ACQUIRE key%03d", index))
		writer := []*testClient{owner, other}[index%2]
		writer.requireReply(fmt.Sprintf("HSET key%03d name%03[1]d value%03[1]d", index), int64(1))
	}
	for index := range keyCount {
		owner.requireReply(fmt.Sprintf("HGET key%03d name%03[1]d", index), fmt.Sprintf("value%03d", index))
	}
}
