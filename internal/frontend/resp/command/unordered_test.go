package command

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/frontend/resp/conn"
	"github.com/roamkv/roamkv/internal/runtime/node"
	"github.com/roamkv/roamkv/internal/testing/resptest"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// withholdingStore passes the requests for keys that start with "blocked" to withheld instead of the node.
type withholdingStore struct {
	*node.Node
	withheld chan *node.Request
}

func (s withholdingStore) Submit(request *node.Request) {
	if strings.HasPrefix(request.Key, "blocked") {
		s.withheld <- request
	} else {
		s.Node.Submit(request)
	}
}

func receiveNumberedReplies(client *resptest.Client, count int) map[int64]any {
	replies := map[int64]any{}
	for range count {
		numbered := client.ReceiveReply().([]any)
		replies[numbered[0].(int64)] = numbered[1]
	}
	return replies
}

func TestUnorderedRepliesOvertakeBlockedKeys(t *testing.T) {
	store := withholdingStore{testcluster.Start(t, testcluster.Options{Nodes: 1}).Internal(0), make(chan *node.Request, 2)}
	client := resptest.ConnectClient(t, serveStore(t, store, conn.Config{}))
	client.RequireReply("ROAM.UNORDERED", resptest.OKReply)

	client.SendCommands("INCR blocked:1", "INCR key", "INCRBY blocked:2 2", "MULTI", "INCR key", "EXEC", "GET key", "GET", "ECHO text")

	require.Equal(t, map[int64]any{
		1: int64(1), 3: resptest.OKReply, 4: resptest.StatusReply("QUEUED"), 5: []any{int64(2)}, 6: "2",
		7: resptest.ErrorReply("ERR wrong number of arguments for 'get' command"), 8: "text",
	}, receiveNumberedReplies(client, 7))
	first, second := <-store.withheld, <-store.withheld
	store.Node.Submit(second)
	store.Flush()
	require.Equal(t, []any{int64(2), int64(2)}, client.ReceiveReply())
	client.RequireReply("INCR key", []any{int64(9), int64(3)})
	store.Node.Submit(first)
	store.Flush()
	require.Equal(t, []any{int64(0), int64(1)}, client.ReceiveReply())
}

func TestResetEndsUnorderedReplies(t *testing.T) {
	client := resptest.ConnectClient(t, startSingleNode(t, conn.Config{}))
	for range 2 {
		client.RequireReply("ROAM.UNORDERED", resptest.OKReply)
		client.RequireReply("ROAM.UNORDERED", []any{int64(0), resptest.OKReply})
		require.IsType(t, resptest.MapReply{}, client.CallCommand("HELLO 3").([]any)[1])
		client.RequireReply("RESET", []any{int64(2), resptest.StatusReply("RESET")})
		client.RequireReply("ECHO text", "text")
	}
}

func TestProtocolErrorIsNumbered(t *testing.T) {
	client := resptest.ConnectClient(t, startSingleNode(t, conn.Config{}))
	client.RequireReply("ROAM.UNORDERED", resptest.OKReply)

	client.SendRaw(resptest.EncodeCommand("INCR", "key") + "*1\r\n$invalid\r\n")

	replies := receiveNumberedReplies(client, 2)
	require.Equal(t, int64(1), replies[0])
	resptest.RequireErrorReply(t, replies[1], "ERR")
	client.RequireClosed()
}

func TestInfoReportsDrain(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 1})
	store := drainingStore{cluster.Internal(0)}
	require.Contains(t, resptest.ConnectClient(t, serveStore(t, store.Node, conn.Config{})).CallForString("INFO server"), "roamkv_draining:0")
	require.Contains(t, resptest.ConnectClient(t, serveStore(t, store, conn.Config{})).CallForString("INFO server"), "roamkv_draining:1")
}

type drainingStore struct{ *node.Node }

func (drainingStore) IsDraining() bool { return true }
