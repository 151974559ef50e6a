package resp

import (
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// runWatchedTransaction reads the key between WATCH and MULTI, as a client does that computes its arguments.
func (c *testClient) runWatchedTransaction(id string, commands ...string) any {
	c.t.Helper()
	c.requireReply("WATCH key", okReply)
	c.callCommand("TYPE key")
	return c.runTransaction(append([]string{"ROAM.ONCE " + id + " " + commands[0]}, commands[1:]...)...)
}

func TestRepeatReturnsFirstReplyOrIsRejected(t *testing.T) {
	client := connectClient(t, startSingleNode(t, Config{}))
	client.runTransaction("HSET key a 11 b 22", "ROAM.ENQUEUE key v", "ROAM.ENQUEUE key first", "ROAM.ENQUEUE key "+strings.Repeat("x", 20),
		"ROAM.ENQUEUE key third", "EXPIRE key 1000")
	client.requireReply("ROAM.TRIMQUEUE key "+client.readCursor(1), int64(1))
	commands := []string{
		"ROAM.READQUEUE key 0", "ROAM.READQUEUE key 0 WITHCURSORS", "ROAM.READQUEUE key 0 WITHMISSED", "ROAM.READQUEUE key " + client.readCursor(3) + " COUNT 1 WITHMISSED",
		"ROAM.READQUEUE key 9" + client.readCursor(3)[1:], "ROAM.READQUEUE key 1@1.1", "HMGET key a", "HMGET key b", "HMGET key a b", "HGETALL key", "HKEYS key", "HVALS key",
		"HSCAN key 0", "HSCAN key 0 MATCH a", "MGET key", "MGET key key", "EXISTS key", "EXISTS key key", "TYPE key", "HGET key a", "HSTRLEN key a",
		"HEXISTS key a", "TTL key", "PTTL key", "PEXPIRETIME key", "SET key x NX", "SET key x NX GET",
	}
	for index, first := range commands {
		id := strconv.Itoa(index)
		expected := client.runWatchedTransaction(id, first)
		for _, repeat := range commands {
			reply := client.runWatchedTransaction(id, repeat)
			if _, isError := reply.(errorReply); isError && repeat != first {
				requireErrorReply(t, reply, "ERR request id reused")
			} else {
				require.Equal(t, expected, reply, "%s, repeated as %s", first, repeat)
			}
		}
	}
}

func TestRepeatWithRecomputedCursorReturnsFirstPage(t *testing.T) {
	client := connectClient(t, startSingleNode(t, Config{}))
	client.runTransaction("ROAM.ENQUEUE key a", "ROAM.ENQUEUE key b", "ROAM.ENQUEUE key c", "ROAM.ENQUEUE key d")
	cursors := []string{"0", client.readCursor(1), client.readCursor(4)}
	client.requireReply("ROAM.TRIMQUEUE key "+cursors[1], int64(1))
	for _, cursor := range cursors {
		require.Equal(t, []any{[]any{int64(1), []any{[]any{client.readCursor(2), "b"}}}, int64(1)},
			client.runWatchedTransaction("id", "ROAM.READQUEUE key "+cursor+" COUNT 1 WITHMISSED", "HSET key cursor "+cursor))
	}
}

func TestWatchWithoutReadAllowsNoOtherArguments(t *testing.T) {
	client := connectClient(t, startSingleNode(t, Config{}))
	for range 2 {
		client.requireReply("WATCH key", okReply)
		require.Equal(t, []any{int64(1)}, client.runTransaction("ROAM.ONCE id ROAM.ENQUEUE key first"))
	}
	client.requireReply("WATCH key", okReply)
	requireErrorReply(t, client.runTransaction("ROAM.ONCE id ROAM.ENQUEUE key second"), "ERR request id reused")
}

func TestRepeatWithOtherArgumentsLearnsOfFirstRun(t *testing.T) {
	const expected = "ERR request id reused: an earlier request with this id has run"
	client := connectClient(t, startSingleNode(t, Config{}))
	token := client.runTransaction("ROAM.ACQUIRE key GENERATION 1", "ROAM.ONCE acquire HSET key connected_at 1").([]any)[0].(string)
	client.requireReply("ROAM.FENCED "+token+" ROAM.ONCE write HSET key seen_at 1", int64(1))
	client.requireError("ROAM.ONCE write HSET key seen_at 2", expected)

	client.callForString("ROAM.ACQUIRE key GENERATION 2")
	client.requireError("ROAM.FENCED "+token+" ROAM.ONCE write HSET key seen_at 2", expected)
	requireErrorReply(t, client.runTransaction("ROAM.ACQUIRE key GENERATION 1", "ROAM.ONCE acquire HSET key connected_at 2"), expected)
}

// joiningStore imitates a node that gets its first map after it has accepted a request.
type joiningStore struct{ Store }

func (joiningStore) Map() *clustermap.Map { return nil }

func TestRequestAtJoiningNodeKeepsLabels(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 1})
	server, err := Listen(Config{Address: "127.0.0.1:0"}, joiningStore{cluster.Internal(0)})
	require.NoError(t, err)
	defer server.Close()
	joined, joining := connectClient(t, startServer(t, cluster, 0, Config{})), connectClient(t, server)
	increment := []string{"ROAM.ONCE id HINCRBY counter n 1", "HLEN counter"}
	require.Equal(t, joined.runTransaction(increment...), joining.runTransaction(increment...))

	joined.requireReply("SET key old", okReply)
	requireErrorReply(t, joining.runTransaction("ROAM.ACQUIRE key", "HGETALL key", "ROAM.ONCE id SET key new"), "WRONGTYPE")
	joined.requireReply("GET key", "old")
}

func TestPlainRequestIDIsRefused(t *testing.T) {
	const refusal = `ERR invalid request id: got "plain", expected once@UNIX_MILLISECONDS:UNIQUE_TEXT`
	client := connectClient(t, startSingleNode(t, Config{}))
	write := encodeCommand("ROAM.ONCE", "plain", "INCR", "key")

	client.sendRaw(write + encodeCommand("MULTI") + write + encodeCommand("INCR", "key") + encodeCommand("EXEC"))

	replies := client.receiveElements(5)
	requireErrorReply(t, replies[0], refusal)
	requireErrorReply(t, replies[2], refusal)
	requireErrorReply(t, replies[4], "EXECABORT")
	client.requireReply("EXISTS key", int64(0))
}
