package command

import (
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/frontend/resp/conn"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/runtime/node"
	"github.com/roamkv/roamkv/internal/testing/resptest"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// runWatchedTransaction reads the key between WATCH and MULTI, as a client does that computes its arguments.
func runWatchedTransaction(c *resptest.Client, id string, commands ...string) any {
	c.T.Helper()
	c.RequireReply("WATCH key", resptest.OKReply)
	c.CallCommand("TYPE key")
	return c.RunTransaction(append([]string{"ROAM.ONCE " + id + " " + commands[0]}, commands[1:]...)...)
}

func TestRepeatReturnsFirstReplyOrIsRejected(t *testing.T) {
	client := resptest.ConnectClient(t, startSingleNode(t, conn.Config{}))
	client.RunTransaction("HSET key a 11 b 22", "ROAM.ENQUEUE key v", "ROAM.ENQUEUE key first", "ROAM.ENQUEUE key "+strings.Repeat("x", 20),
		"ROAM.ENQUEUE key third", "EXPIRE key 1000")
	client.RequireReply("ROAM.TRIMQUEUE key "+readCursor(client, 1), int64(1))
	commands := []string{
		"ROAM.READQUEUE key 0", "ROAM.READQUEUE key 0 WITHCURSORS", "ROAM.READQUEUE key 0 WITHMISSED", "ROAM.READQUEUE key " + readCursor(client, 3) + " COUNT 1 WITHMISSED",
		"ROAM.READQUEUE key 9" + readCursor(client, 3)[1:], "ROAM.READQUEUE key 1@1.1", "HMGET key a", "HMGET key b", "HMGET key a b", "HGETALL key", "HKEYS key", "HVALS key",
		"HSCAN key 0", "HSCAN key 0 MATCH a", "MGET key", "MGET key key", "EXISTS key", "EXISTS key key", "TYPE key", "HGET key a", "HSTRLEN key a",
		"HEXISTS key a", "TTL key", "PTTL key", "PEXPIRETIME key", "SET key x NX", "SET key x NX GET",
	}
	for index, first := range commands {
		id := strconv.Itoa(index)
		expected := runWatchedTransaction(client, id, first)
		for _, repeat := range commands {
			reply := runWatchedTransaction(client, id, repeat)
			if _, isError := reply.(resptest.ErrorReply); isError && repeat != first {
				resptest.RequireErrorReply(t, reply, "ERR request id reused")
			} else {
				require.Equal(t, expected, reply, "%s, repeated as %s", first, repeat)
			}
		}
	}
}

func TestRepeatWithRecomputedCursorReturnsFirstPage(t *testing.T) {
	client := resptest.ConnectClient(t, startSingleNode(t, conn.Config{}))
	client.RunTransaction("ROAM.ENQUEUE key a", "ROAM.ENQUEUE key b", "ROAM.ENQUEUE key c", "ROAM.ENQUEUE key d")
	cursors := []string{"0", readCursor(client, 1), readCursor(client, 4)}
	client.RequireReply("ROAM.TRIMQUEUE key "+cursors[1], int64(1))
	for _, cursor := range cursors {
		require.Equal(t, []any{[]any{int64(1), []any{[]any{readCursor(client, 2), "b"}}}, int64(1)},
			runWatchedTransaction(client, "id", "ROAM.READQUEUE key "+cursor+" COUNT 1 WITHMISSED", "HSET key cursor "+cursor))
	}
}

func TestWatchWithoutReadAllowsNoOtherArguments(t *testing.T) {
	client := resptest.ConnectClient(t, startSingleNode(t, conn.Config{}))
	for range 2 {
		client.RequireReply("WATCH key", resptest.OKReply)
		require.Equal(t, []any{int64(1)}, client.RunTransaction("ROAM.ONCE id ROAM.ENQUEUE key first"))
	}
	client.RequireReply("WATCH key", resptest.OKReply)
	resptest.RequireErrorReply(t, client.RunTransaction("ROAM.ONCE id ROAM.ENQUEUE key second"), "ERR request id reused")
}

func TestRepeatWithOtherArgumentsLearnsOfFirstRun(t *testing.T) {
	const expected = "ERR request id reused: an earlier request with this id has run"
	client := resptest.ConnectClient(t, startSingleNode(t, conn.Config{}))
	token := client.RunTransaction("ROAM.ACQUIRE key GENERATION 1", "ROAM.ONCE acquire HSET key connected_at 1").([]any)[0].(string)
	client.RequireReply("ROAM.FENCED "+token+" ROAM.ONCE write HSET key seen_at 1", int64(1))
	client.RequireError("ROAM.ONCE write HSET key seen_at 2", expected)

	client.CallForString("ROAM.ACQUIRE key GENERATION 2")
	client.RequireError("ROAM.FENCED "+token+" ROAM.ONCE write HSET key seen_at 2", expected)
	resptest.RequireErrorReply(t, client.RunTransaction("ROAM.ACQUIRE key GENERATION 1", "ROAM.ONCE acquire HSET key connected_at 2"), expected)
}

// joiningStore imitates a node that gets its first map after it has accepted a request.
type joiningStore struct{ *node.Node }

func (joiningStore) Map() *clustermap.Map { return nil }

func TestRequestAtJoiningNodeKeepsLabels(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 1})
	server := serveStore(t, joiningStore{cluster.Internal(0)}, conn.Config{})
	joined, joining := resptest.ConnectClient(t, startServer(t, cluster, 0, conn.Config{})), resptest.ConnectClient(t, server)
	increment := []string{"ROAM.ONCE id HINCRBY counter n 1", "HLEN counter"}
	require.Equal(t, joined.RunTransaction(increment...), joining.RunTransaction(increment...))

	joined.RequireReply("SET key old", resptest.OKReply)
	resptest.RequireErrorReply(t, joining.RunTransaction("ROAM.ACQUIRE key", "HGETALL key", "ROAM.ONCE id SET key new"), "WRONGTYPE")
	joined.RequireReply("GET key", "old")
}

func TestPlainRequestIDIsRefused(t *testing.T) {
	const refusal = `ERR invalid request id: got "plain", expected once@UNIX_MILLISECONDS:UNIQUE_TEXT`
	client := resptest.ConnectClient(t, startSingleNode(t, conn.Config{}))
	write := resptest.EncodeCommand("ROAM.ONCE", "plain", "INCR", "key")

	client.SendRaw(write + resptest.EncodeCommand("MULTI") + write + resptest.EncodeCommand("INCR", "key") + resptest.EncodeCommand("EXEC"))

	replies := client.ReceiveElements(5)
	resptest.RequireErrorReply(t, replies[0], refusal)
	resptest.RequireErrorReply(t, replies[2], refusal)
	resptest.RequireErrorReply(t, replies[4], "EXECABORT")
	client.RequireReply("EXISTS key", int64(0))
}
