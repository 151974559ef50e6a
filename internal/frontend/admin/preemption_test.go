package admin

import (
	"context"
	"net/http"
	"net/http/httptest"
	"net/url"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/runtime/node"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// failingOwnerStore answers the first read of the key "remote", and then holds its reads until recovered is closed.
type failingOwnerStore struct {
	recordStore
	callCount atomic.Int64
	recovered chan struct{}
}

func (s *failingOwnerStore) Execute(ctx context.Context, request *node.Request) error {
	if request.Key == "remote" && s.callCount.Add(1) > 1 {
		select {
		case <-s.recovered:
		case <-ctx.Done():
		}
	}
	return s.recordStore.Execute(ctx, request)
}

func TestReadWhoseOwnerFailsAfterReservationBlocksNoOtherKey(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 1, Configure: func(config *roamkv.Config) { config.Timeout = testcluster.Timeout }})
	// One reservation for a record takes the whole pool of this server.
	server, client := startServerWithSmallBudget(t, cluster)
	store := &failingOwnerStore{recordStore: server.store, recovered: make(chan struct{})}
	server.store = store
	requireValue := func(key string) {
		if stored, err := client.GetRecord(t.Context(), url.Values{"key": {key}}); assert.NoError(t, err) {
			assert.EqualValues(t, "value of "+key, *stored.Value)
		}
	}
	for _, key := range []string{"local", "remote"} {
		require.NoError(t, cluster.Node(0).Set(t.Context(), key, "value of "+key))
	}
	var remoteRead sync.WaitGroup
	remoteRead.Go(func() { requireValue("remote") })
	require.Eventually(t, func() bool { return store.callCount.Load() == 2 }, testcluster.Timeout, testcluster.PollInterval)

	requireValue("local")

	close(store.recovered)
	remoteRead.Wait()
	waitUntilPoolIsFree(t, server.inputMemory, true)
}

func TestBlockedWritesLeaveMemoryForReads(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 1, Configure: func(config *roamkv.Config) { config.Timeout = testcluster.Timeout }})
	server, err := Listen(Config{Address: "127.0.0.1:0", MaxMemoryBytes: 16 << 20}, cluster.Node(0))
	require.NoError(t, err)
	defer server.Close()
	// Each of these writes has reserved its memory, or waits for it, and never finishes.
	ctx, cancel := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	defer writers.Wait()
	defer cancel()
	for range 4 {
		writers.Go(func() {
			_, _ = server.reserveWriteInput(httptest.NewRequestWithContext(ctx, http.MethodPut, "/v1/record?key=key", nil), 2<<20)
		})
	}
	require.Eventually(t, func() bool { return server.inputMemory.waiterCount.Load() >= 2 }, testcluster.Timeout, testcluster.PollInterval)
	require.True(t, server.inputMemory.available.TryAcquire(1<<20))
}
