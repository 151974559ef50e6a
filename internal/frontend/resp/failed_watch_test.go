package resp

import (
	"sync/atomic"
	"testing"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/runtime/node"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// intermittentStore refuses the next request once failsNext is set.
type intermittentStore struct {
	Store
	failsNext atomic.Bool
}

func (s *intermittentStore) Submit(request *node.Request) {
	if s.failsNext.Swap(false) {
		request.Err = clientapi.ErrUnavailable
		request.Done(request)
		return
	}
	s.Store.Submit(request)
}

func TestRepeatAfterUnavailableWatchIsNoConflictWhileFirstAttemptCanApply(t *testing.T) {
	store := &intermittentStore{Store: testcluster.Start(t, testcluster.Options{Nodes: 1}).Internal(0)}
	server := serveStore(t, store)
	delayed, repeating := connectClient(t, server), connectClient(t, server)
	failWatch := func() {
		store.failsNext.Store(true)
		repeating.requireError("WATCH key", "TRYAGAIN")
	}
	const increment = "ROAM.ONCE id INCR key"
	delayed.requireReply("WATCH key", okReply)

	failWatch()
	requireErrorReply(t, repeating.runTransaction(increment), "TRYAGAIN")
	delayed.requireTransactionReply(increment, []any{int64(1)})

	failWatch()
	repeating.requireTransactionReply(increment, []any{int64(1)})
	failWatch()
	repeating.requireTransactionReply("INCR key", nullArray{})
	repeating.requireReply("GET key", "1")
}

// The invalid WATCH is that of an earlier user of a pooled connection, so the first attempt has not sent it.
func TestRepeatAfterInvalidWatchIsNoConflictWhileFirstAttemptCanApply(t *testing.T) {
	server := startSingleNode(t, Config{})
	for key, isWatched := range map[string]bool{"watched": true, "unwatched": false} {
		delayed, repeating := connectClient(t, server), connectClient(t, server)
		increment := "ROAM.ONCE id INCR " + key
		repeating.requireError("WATCH a b", "CROSSSLOT")
		if isWatched {
			delayed.requireReply("WATCH "+key, okReply)
			repeating.requireReply("WATCH "+key, okReply)
		}

		requireErrorReply(t, repeating.runTransaction(increment), "TRYAGAIN")
		delayed.requireTransactionReply(increment, []any{int64(1)})
		repeating.requireTransactionReply(increment, []any{int64(1)})
	}
}
