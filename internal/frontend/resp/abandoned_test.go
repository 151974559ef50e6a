package resp

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/runtime/node"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

func serveStore(t *testing.T, store Store) *Server {
	t.Helper()
	server, err := Listen(Config{Address: "127.0.0.1:0"}, store)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, server.Close()) })
	return server
}

// delayingStore starts no request for delayedKey. The test receives it, and its cancellation, instead.
type delayingStore struct {
	Store
	submitted, cancelled chan *node.Request
}

const delayedKey = "delayed"

func newDelayingStore(store Store) *delayingStore {
	return &delayingStore{store, make(chan *node.Request, 1), make(chan *node.Request, 2)}
}

func (s *delayingStore) Submit(request *node.Request) {
	if request.Key == delayedKey {
		s.submitted <- request
	} else {
		s.Store.Submit(request)
	}
}

func (s *delayingStore) Cancel(request *node.Request) {
	if request.Key == delayedKey {
		s.cancelled <- request
	}
}

func (s *delayingStore) startRequest(request *node.Request) {
	s.Store.Submit(request)
	s.Flush()
}

func TestAcquireThatOvertakesItsCancellationLeavesRetry(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Settings: testcluster.LongLease})
	store := newDelayingStore(cluster.Internal(0))
	server := serveStore(t, store)
	abandoned, retry := connectClient(t, server), connectClient(t, startServer(t, cluster, 1, Config{}))
	abandoned.sendCommands("ROAM.ACQUIRE " + delayedKey)
	request := <-store.submitted
	require.NoError(t, abandoned.Close())
	<-store.cancelled
	token := retry.callForString("ROAM.ACQUIRE " + delayedKey)

	store.startRequest(request)

	waitForConnectionCount(t, server, 0)
	retry.requireReply("ROAM.FENCED "+token+" SET "+delayedKey+" value", okReply)
}

// blockedQueryStore blocks FindAppliedChanges for a request with an id, as an unavailable partition does.
type blockedQueryStore struct {
	*delayingStore
	blocked, unblocked chan struct{}
}

func (s *blockedQueryStore) FindAppliedChanges(ctx context.Context, failed *node.Request, cause error) ([]record.Result, error) {
	if failed.RequestID != "" {
		close(s.blocked)
		<-s.unblocked
	}
	return s.Store.FindAppliedChanges(ctx, failed, cause)
}

func TestCloseCancelsAcquireBehindQueryForAppliedChanges(t *testing.T) {
	internal := testcluster.Start(t, testcluster.Options{Nodes: 1}).Internal(0)
	store := &blockedQueryStore{newDelayingStore(internal), make(chan struct{}), make(chan struct{})}
	abandoned := connectClient(t, serveStore(t, store))
	abandoned.callForString("ROAM.ACQUIRE key GENERATION 2")
	abandoned.sendCommands("MULTI", "ROAM.ACQUIRE key GENERATION 1", "ROAM.ONCE id INCR key", "EXEC", "ROAM.ACQUIRE "+delayedKey)
	defer func() {
		close(store.unblocked)
		store.startRequest(<-store.submitted)
	}()
	<-store.blocked
	require.Eventually(t, func() bool { return len(store.submitted) > 0 }, testcluster.Timeout, time.Millisecond)

	require.NoError(t, abandoned.Close())

	require.Eventually(t, func() bool { return len(store.cancelled) > 0 }, testcluster.Timeout, time.Millisecond)
}

func TestExpiryEventAfterWithdrawalHasTokenOfHolder(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Settings: testcluster.LongLease})
	abandoned, holder := connectClient(t, startServer(t, cluster, 0, Config{})), connectClient(t, startServer(t, cluster, 1, Config{}))
	token := holder.callForString("ROAM.ACQUIRE key ONEXPIRY")
	holder.requireReply("SET key value", okReply)
	abandoned.sendCommands("ROAM.DEPARTURES 0 0", "ROAM.ACQUIRE key")
	holder.waitForHolder("node-0")
	require.NoError(t, abandoned.Close())
	holder.waitForHolder(nil)

	holder.requireReply("PEXPIRE key 100", int64(1))

	require.Equal(t, []any{[]any{"key", token, "expired", ""}}, holder.callCommand("ROAM.EVENTS 0"))
}
