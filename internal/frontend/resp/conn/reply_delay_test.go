package conn

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/runtime/node"
	"github.com/roamkv/roamkv/internal/testing/resptest"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// withholdingStore sends each request to requests instead of starting it.
type withholdingStore struct {
	*node.Node
	requests chan *node.Request
}

func (s *withholdingStore) Submit(request *node.Request) { s.requests <- request }

// completeRequest returns once request is done.
func (s *withholdingStore) completeRequest(request *node.Request) {
	done, ended := request.Done, make(chan struct{})
	request.Done = func(*node.Request) {
		request.Done = done
		done(request)
		close(ended)
	}
	s.Node.Submit(request)
	s.Flush()
	<-ended
}

// startWithholdingServer returns a client, the store, and the server's end of the connection.
func startWithholdingServer(t *testing.T, replyDelay time.Duration) (*resptest.Client, *withholdingStore, *Conn) {
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 1, Settings: testcluster.LongLease})
	store := &withholdingStore{Node: cluster.Internal(0), requests: make(chan *node.Request, 4)}
	template := serveStore(t, store)
	server, err := NewServer(Config{Address: "127.0.0.1:0"}, store)
	require.NoError(t, err)
	server.maxReplyDelay = replyDelay
	accepted := make(chan *Conn, 1)
	require.NoError(t, server.Listen(func(c *Conn) Handler {
		accepted <- c
		return template.newHandler(c)
	}))
	t.Cleanup(func() { require.NoError(t, server.Close()) })
	client := resptest.ConnectClient(t, server)
	client.RequireReply("CLIENT SETINFO LIB-NAME test", resptest.OKReply)
	return client, store, <-accepted
}

func TestRepliesOfOnePipelineLeaveTogether(t *testing.T) {
	client, store, served := startWithholdingServer(t, time.Hour)
	earlierBytes := served.socket.acceptedBytes.Load()
	client.SendCommands("PING", "SET first 1", "SET second 2")
	first, second := <-store.requests, <-store.requests
	require.Eventually(t, served.usage.delaysReplies.Load, testcluster.Timeout, testcluster.PollInterval)

	store.completeRequest(first)
	require.Never(t, func() bool { return served.socket.acceptedBytes.Load() > earlierBytes }, 50*time.Millisecond, time.Millisecond)
	store.completeRequest(second)

	require.Equal(t, []any{resptest.StatusReply("PONG"), resptest.OKReply, resptest.OKReply}, client.ReceiveElements(3))
}

func TestSlowCommandDelaysEarlierRepliesOnlyBriefly(t *testing.T) {
	client, store, _ := startWithholdingServer(t, maxReplyDelay)
	client.SendCommands("PING", "SET first 1", "SET second 2")
	first, second := <-store.requests, <-store.requests

	require.Equal(t, resptest.StatusReply("PONG"), client.ReceiveReply())
	for _, request := range []*node.Request{first, second} {
		store.completeRequest(request)
		require.Equal(t, resptest.OKReply, client.ReceiveReply())
	}
}

func TestFurtherInputEndsDelayOfReplies(t *testing.T) {
	client, store, served := startWithholdingServer(t, time.Hour)
	client.SendCommands("SET first 1", "SET second 2")
	first, second := <-store.requests, <-store.requests
	require.Eventually(t, served.usage.delaysReplies.Load, testcluster.Timeout, testcluster.PollInterval)
	store.completeRequest(first)

	client.SendCommands("PING")

	require.Equal(t, resptest.OKReply, client.ReceiveReply())
	store.completeRequest(second)
	require.Equal(t, []any{resptest.OKReply, resptest.StatusReply("PONG")}, client.ReceiveElements(2))
}

// endlessRoundStore has a read barrier whose rounds end only with the test.
type endlessRoundStore struct {
	*node.Node
	round node.ReadRound
}

func (s endlessRoundStore) JoinReadRound(string, uint64, node.ReadTicket, []string) node.ReadRound {
	return s.round
}

func TestReadBeforeWriteAwaitsNoRound(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 1})
	client := resptest.ConnectClient(t, serveStore(t, endlessRoundStore{cluster.Internal(0), t.Context().Done()}))
	client.RequireReply("SET key old", resptest.OKReply)

	client.SendCommands("GET key", "SET key new")

	require.Equal(t, []any{"old", resptest.OKReply}, client.ReceiveElements(2))
}
