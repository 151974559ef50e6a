package admin

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/frontend/bulk"
	"github.com/roamkv/roamkv/internal/runtime/node"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

func startServerWithSmallBudget(t *testing.T, cluster *testcluster.Cluster) (*Server, *Client) {
	server, err := Listen(Config{Address: "127.0.0.1:0", MaxMemoryBytes: 1 << 20}, cluster.Node(0))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, server.Close()) })
	client, err := NewClient(ClientConfig{Address: server.Address()})
	require.NoError(t, err)
	return server, client
}

func waitUntilPoolIsFree(t *testing.T, pool *memoryPool, expected bool) {
	t.Helper()
	require.Eventually(t, func() bool {
		isFree := pool.available.TryAcquire(pool.maxBytes)
		if isFree {
			pool.available.Release(pool.maxBytes)
		}
		return isFree == expected
	}, testcluster.Timeout, testcluster.PollInterval)
}

func TestRequestWithoutMemoryIsRefusedAndAppliesNothing(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 1, Configure: func(config *roamkv.Config) { config.Timeout = 2 * time.Second }})
	server, client := startServerWithSmallBudget(t, cluster)
	terms, err := client.GetTerms(t.Context())
	require.NoError(t, err)
	otherRequests, err := server.reserveMemory(t.Context(), server.inputMemory, 1<<20)
	require.NoError(t, err)

	query, value := url.Values{"key": {"key"}}, strings.Repeat("x", 1_000_000)
	requests := []func() (any, error){
		func() (any, error) { return client.GetRecord(t.Context(), query) },
		func() (any, error) { return client.SetRecord(t.Context(), query, value) },
		func() (any, error) { return client.ListKeys(t.Context(), "", node.ScanFilter{}, "") },
		func() (any, error) {
			return client.ReadPage(t.Context(), terms, bulk.Cursor{EndPartition: 1})
		},
		func() (any, error) {
			return client.WriteBatch(t.Context(), Destination{}, &bulk.Batch{Entries: []bulk.Entry{{Key: value}}})
		},
	}
	failures := make(chan error, len(requests))
	for _, sendRequest := range requests {
		go func() {
			_, err := sendRequest()
			failures <- err
		}()
	}
	for range requests {
		err := <-failures
		require.ErrorContains(t, err, "max_client_memory_bytes")
		require.Equal(t, CodeUnavailable, classifyError(err))
	}
	otherRequests.releaseAll()
	_, err = client.GetRecord(t.Context(), query)
	require.Equal(t, CodeNotFound, classifyError(err))
	waitUntilPoolIsFree(t, server.inputMemory, true)
}

func TestStalledClientReleasesItsMemory(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 1, Configure: func(config *roamkv.Config) { config.Timeout = readTimeout / 2 }})
	server, client := startServerWithSmallBudget(t, cluster)
	// The JSON of this value exceeds the buffers of a socket.
	value := strings.Repeat("\x00", 1_000_000)
	require.NoError(t, cluster.Node(0).Set(t.Context(), "key", value))
	for pool, request := range map[*memoryPool]string{
		server.inputMemory:  "PUT /v1/record?key=key HTTP/1.1\r\nHost: localhost\r\nContent-Length: 500000\r\n\r\nx",
		server.codingMemory: strings.Repeat("GET /v1/record?key=key HTTP/1.1\r\nHost: localhost\r\n\r\n", 20),
	} {
		stalled, err := net.Dial("tcp", server.Address())
		require.NoError(t, err)
		_, err = io.WriteString(stalled, request)
		require.NoError(t, err)
		waitUntilPoolIsFree(t, pool, false)

		stored, err := client.GetRecord(t.Context(), url.Values{"key": {"key"}})
		require.NoError(t, err)
		require.True(t, string(*stored.Value) == value)
		require.NoError(t, stalled.Close())
		waitUntilPoolIsFree(t, pool, true)
	}
}

func TestWriteTimeoutStartsWithReply(t *testing.T) {
	const timeout = 50 * time.Millisecond
	server := httptest.NewUnstartedServer(endpoint(func(*http.Request) (any, error) {
		time.Sleep(2 * timeout)
		return "result", nil
	}))
	server.Config.WriteTimeout = timeout
	server.Start()
	defer server.Close()
	response, err := server.Client().Get(server.URL)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusOK, response.StatusCode)
}

func TestReadOfFailedOwnerBlocksNoOtherKey(t *testing.T) {
	// The lease keeps the record with its isolated owner until the test ends.
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 3, Settings: roamkv.ClusterSettings{LeaseDuration: 30 * time.Second}, Configure: func(config *roamkv.Config) {
		config.Timeout = time.Minute
	}})
	// One reservation for a record takes the whole pool of this server.
	_, client := startServerWithSmallBudget(t, cluster)
	for index, key := range map[int]string{0: "local", 2: "remote"} {
		_, err := cluster.Node(index).Acquire(t.Context(), key)
		require.NoError(t, err)
		require.NoError(t, cluster.Node(index).Set(t.Context(), key, "value"))
	}
	cluster.Isolate(2)
	remoteResult := make(chan error, 1)
	go func() {
		_, err := client.GetRecord(t.Context(), url.Values{"key": {"remote"}})
		remoteResult <- err
	}()

	// The reads repeat so that some of them arrive after the read of the remote key.
	for range 20 {
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		stored, err := client.GetRecord(ctx, url.Values{"key": {"local"}})
		cancel()
		require.NoError(t, err)
		require.Equal(t, Text("value"), *stored.Value)
		time.Sleep(25 * time.Millisecond)
	}
	require.Empty(t, remoteResult)
	cluster.Heal(2)
	require.NoError(t, <-remoteResult)
}
