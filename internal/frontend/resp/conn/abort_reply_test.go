package conn

import (
	"log/slog"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/runtime/node"
	"github.com/roamkv/roamkv/internal/testing/resptest"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// abortingStore sends, for each acquire that succeeds, the call that the node would make once its reply is overdue.
type abortingStore struct {
	*node.Node
	aborts chan func()
}

func (s *abortingStore) Submit(request *node.Request) {
	if acquire := request.AsAcquire(); acquire != nil {
		done, abortReply := request.Done, acquire.AbortReply
		request.Done = func(*node.Request) {
			request.Done = done
			if handle := acquire.Handle; handle != nil {
				s.aborts <- func() { abortReply(handle) }
			}
			done(request)
		}
	}
	s.Node.Submit(request)
}

func startAbortingServer(t *testing.T) (*Server, *abortingStore) {
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 1, Settings: testcluster.LongLease})
	store := &abortingStore{Node: cluster.Internal(0), aborts: make(chan func(), 2)}
	server, err := ListenWithCommands(Config{Address: "127.0.0.1:0", Logger: slog.New(slog.DiscardHandler)}, store)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, server.Close()) })
	return server, store
}

// H25
func TestOverdueReplyEndsWaitsBeforeItAndKeepsItsConnection(t *testing.T) {
	server, store := startAbortingServer(t)
	client := resptest.ConnectClient(t, server)
	client.SendCommands("ROAM.EVENTS 0", "ROAM.ACQUIRE key ONLOSS will")

	(<-store.aborts)()

	require.Empty(t, client.ReceiveReply())
	client.RequireReply("ROAM.FENCED "+client.ReceiveReply().(string)+" INCR key", int64(1))
}

// H25
func TestOverdueReplyEndsItsConnectionUnlessItIsSent(t *testing.T) {
	server, store := startAbortingServer(t)
	holder, stalled := resptest.ConnectClient(t, server), resptest.ConnectClient(t, server)
	token := holder.CallForString("ROAM.ACQUIRE key GRACE 100 ONLOSS will")
	(<-store.aborts)()
	// The client reads nothing, and these replies exceed the buffers of its socket.
	stalled.SendCommands(append(slices.Repeat([]string{"ECHO " + strings.Repeat("x", 1<<20)}, 12), "ROAM.ACQUIRE key ONLOSS unsent")...)

	(<-store.aborts)()

	require.Equal(t, []any{[]any{"key", token, "lost", "will"}}, holder.CallCommand("ROAM.EVENTS 0"))
}
