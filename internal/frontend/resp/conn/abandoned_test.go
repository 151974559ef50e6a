package conn

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/runtime/node"
	"github.com/roamkv/roamkv/internal/testing/resptest"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// delayingStore starts no request for delayedKey. The test receives it, and its cancellation, instead.
type delayingStore struct {
	*node.Node
	submitted, cancelled chan *node.Request
}

const delayedKey = "delayed"

func newDelayingStore(store *node.Node) *delayingStore {
	return &delayingStore{store, make(chan *node.Request, 1), make(chan *node.Request, 2)}
}

func (s *delayingStore) Submit(request *node.Request) {
	if request.Key == delayedKey {
		s.submitted <- request
	} else {
		s.Node.Submit(request)
	}
}

func (s *delayingStore) Cancel(request *node.Request) {
	if request.Key == delayedKey {
		s.cancelled <- request
	}
}

func (s *delayingStore) startRequest(request *node.Request) {
	s.Node.Submit(request)
	s.Flush()
}

func TestAcquireThatOvertakesItsCancellationLeavesRetry(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Settings: testcluster.LongLease})
	store := newDelayingStore(cluster.Internal(0))
	server := serveStore(t, store)
	abandoned, retry := resptest.ConnectClient(t, server), resptest.ConnectClient(t, startServer(t, cluster, 1, Config{}))
	abandoned.SendCommands("ROAM.ACQUIRE " + delayedKey)
	request := <-store.submitted
	require.NoError(t, abandoned.Close())
	<-store.cancelled
	token := retry.CallForString("ROAM.ACQUIRE " + delayedKey)

	store.startRequest(request)

	waitForConnectionCount(t, server, 0)
	retry.RequireReply("ROAM.FENCED "+token+" SET "+delayedKey+" value", resptest.OKReply)
}

// blockedQueryStore blocks FindAppliedChanges for a request with an id, as an unavailable partition does.
type blockedQueryStore struct {
	*delayingStore
	blocked, unblocked chan struct{}
}

func (s *blockedQueryStore) FindAppliedChanges(ctx context.Context, failed *node.Request, cause error) ([]record.Result, error) {
	if failed.GetRequestID() != "" {
		close(s.blocked)
		<-s.unblocked
	}
	return s.Node.FindAppliedChanges(ctx, failed, cause)
}

func TestCloseCancelsAcquireBehindQueryForAppliedChanges(t *testing.T) {
	internal := testcluster.Start(t, testcluster.Options{Nodes: 1}).Internal(0)
	store := &blockedQueryStore{newDelayingStore(internal), make(chan struct{}), make(chan struct{})}
	abandoned := resptest.ConnectClient(t, serveStore(t, store))
	abandoned.CallForString("ROAM.ACQUIRE key GENERATION 2")
	abandoned.SendCommands("MULTI", "ROAM.ACQUIRE key GENERATION 1", "ROAM.ONCE id INCR key", "EXEC", "ROAM.ACQUIRE "+delayedKey)
	defer func() {
		close(store.unblocked)
		store.startRequest(<-store.submitted)
	}()
	<-store.blocked
	require.Eventually(t, func() bool { return len(store.submitted) > 0 }, testcluster.Timeout, time.Millisecond)

	require.NoError(t, abandoned.Close())

	require.Eventually(t, func() bool { return len(store.cancelled) > 0 }, testcluster.Timeout, time.Millisecond)
}

func TestExpiryEventAfterDiscardHasTokenOfHolder(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Settings: testcluster.LongLease})
	abandoned, holder := resptest.ConnectClient(t, startServer(t, cluster, 0, Config{})), resptest.ConnectClient(t, startServer(t, cluster, 1, Config{}))
	token := holder.CallForString("ROAM.ACQUIRE key ONEXPIRY")
	holder.RequireReply("SET key value", resptest.OKReply)
	abandoned.SendCommands("ROAM.DEPARTURES 0 0", "ROAM.ACQUIRE key")
	holder.WaitForHolder("node-0")
	require.NoError(t, abandoned.Close())
	holder.WaitForHolder(nil)

	holder.RequireReply("PEXPIRE key 100", int64(1))

	require.Equal(t, []any{[]any{"key", token, "expired", ""}}, holder.CallCommand("ROAM.EVENTS 0"))
}

// H23
func TestAcquireThatWasSentBeforeItsRetryYieldsToIt(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 1, Settings: testcluster.LongLease})
	server := startServer(t, cluster, 0, Config{})
	delayed, retry := resptest.ConnectClient(t, server), resptest.ConnectClient(t, server)
	now, err := cluster.Node(0).ClusterTime(t.Context())
	require.NoError(t, err)
	sentAt := fmt.Sprint(" SENTAT ", now.Add(-time.Minute).UnixMilli())
	token := retry.CallForString("ROAM.ACQUIRE key GENERATION 1")

	delayed.RequireError("ROAM.ACQUIRE key GENERATION 1"+sentAt, "TRYAGAIN")

	retry.RequireReply("ROAM.FENCED "+token+" INCR key", int64(1))
	delayed.CallForString("ROAM.ACQUIRE key GENERATION 2" + sentAt)
}
