package command

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/frontend/access/accesstest"
	"github.com/roamkv/roamkv/internal/frontend/resp/conn"
	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/runtime/node"
	"github.com/roamkv/roamkv/internal/testing/resptest"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// intermittentStore refuses the next request once failsNext is set.
type intermittentStore struct {
	*node.Node
	failsNext atomic.Bool
}

func (s *intermittentStore) Submit(request *node.Request) {
	if s.failsNext.Swap(false) {
		request.Err = clientapi.ErrUnavailable
		request.Done(request)
		return
	}
	s.Node.Submit(request)
}

func TestRepeatAfterUnavailableWatchIsNoConflictWhileFirstAttemptCanApply(t *testing.T) {
	store := &intermittentStore{Node: testcluster.Start(t, testcluster.Options{Nodes: 1}).Internal(0)}
	server := serveStore(t, store, conn.Config{})
	delayed, repeating := resptest.ConnectClient(t, server), resptest.ConnectClient(t, server)
	failWatch := func() {
		store.failsNext.Store(true)
		repeating.RequireError("WATCH key", "TRYAGAIN")
	}
	const increment = "ROAM.ONCE id INCR key"
	delayed.RequireReply("WATCH key", resptest.OKReply)

	failWatch()
	resptest.RequireErrorReply(t, repeating.RunTransaction(increment), "TRYAGAIN")
	requireTransactionReply(delayed, increment, []any{int64(1)})

	failWatch()
	requireTransactionReply(repeating, increment, []any{int64(1)})
	failWatch()
	requireTransactionReply(repeating, "INCR key", resptest.NullArray{})
	repeating.RequireReply("GET key", "1")
}

// The invalid WATCH is that of an earlier user of a pooled connection, so the first attempt has not sent it.
func TestRepeatAfterInvalidWatchIsNoConflictWhileFirstAttemptCanApply(t *testing.T) {
	server := startSingleNode(t, conn.Config{})
	for key, isWatched := range map[string]bool{"watched": true, "unwatched": false} {
		delayed, repeating := resptest.ConnectClient(t, server), resptest.ConnectClient(t, server)
		increment := "ROAM.ONCE id INCR " + key
		repeating.RequireError("WATCH a b", "CROSSSLOT")
		if isWatched {
			delayed.RequireReply("WATCH "+key, resptest.OKReply)
			repeating.RequireReply("WATCH "+key, resptest.OKReply)
		}

		resptest.RequireErrorReply(t, repeating.RunTransaction(increment), "TRYAGAIN")
		requireTransactionReply(delayed, increment, []any{int64(1)})
		requireTransactionReply(repeating, increment, []any{int64(1)})
	}
}

func TestForbiddenWatchFailsOnlyTransactionOfItsPipeline(t *testing.T) {
	policy, _ := accesstest.FollowUsers(t, accesstest.FormatUser("user", "write", `"own:"`))
	client := connectUser(t, startSingleNode(t, conn.Config{Access: policy}), "user")
	client.RequireError("WATCH foreign", "NOPERM")
	requireTransactionReply(client, "INCR own:1", []any{int64(1)})

	client.SendCommands("WATCH foreign", "MULTI", "INCR own:1", "EXEC")
	require.Equal(t, resptest.NullArray{}, client.ReceiveElements(4)[3])
	client.RequireError("WATCH foreign own:1", "NOPERM")
	requireTransactionReply(client, "INCR own:1", resptest.NullArray{})
}
