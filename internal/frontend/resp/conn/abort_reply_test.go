package conn

import (
	"log/slog"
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

// H25
func TestOverdueReplyEndsItsConnectionUnlessItIsSent(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 1, Settings: testcluster.LongLease})
	store := &abortingStore{Node: cluster.Internal(0), aborts: make(chan func(), 2)}
	server, err := ListenWithCommands(Config{Address: "127.0.0.1:0", Logger: slog.New(slog.DiscardHandler)}, store)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, server.Close()) })
	holder, stalled := resptest.ConnectClient(t, server), resptest.ConnectClient(t, server)
	token := holder.CallForString("ROAM.ACQUIRE key GRACE 100 ONLOSS will")
	(<-store.aborts)()
	stalled.SendCommands("ROAM.DEPARTURES 0 0", "ROAM.ACQUIRE key ONLOSS unsent")

	(<-store.aborts)()

	require.Equal(t, []any{[]any{"key", token, "lost", "will"}}, holder.CallCommand("ROAM.EVENTS 0"))
}
