package admin

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/frontend/bulk"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

func TestRequestsThatAwaitFailedOwnerLeaveMemoryForOtherKeys(t *testing.T) {
	// The lease keeps the record with its isolated owner, and the others' replies wait, until the test ends.
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 3, Settings: roamkv.ClusterSettings{LeaseDuration: 30 * time.Second}, Configure: func(config *roamkv.Config) {
		config.Timeout = time.Minute
	}})
	server, err := Listen(Config{Address: "127.0.0.1:0", MaxMemoryBytes: 16 << 20}, cluster.Node(0))
	require.NoError(t, err)
	defer server.Close()
	client, err := NewClient(ClientConfig{Address: server.Address()})
	require.NoError(t, err)
	for index, key := range map[int]string{0: "local", 2: "remote"} {
		_, err := cluster.Node(index).Acquire(t.Context(), key)
		require.NoError(t, err)
		require.NoError(t, cluster.Node(index).Set(t.Context(), key, "value"))
	}
	cluster.Isolate(2)
	value := strings.Repeat("x", 500_000)
	large, _ := record.Apply("", []record.Operation{record.Set(value, 0)}, record.Context{MaxBytes: 1 << 20}, make([]record.Result, 1))
	var blocked sync.WaitGroup
	defer blocked.Wait()
	defer cluster.Heal(2)
	var finishedCount atomic.Int64
	for range 4 {
		blocked.Go(func() {
			_, _ = client.SetRecord(t.Context(), url.Values{"key": {"remote"}}, value)
			finishedCount.Add(1)
		})
		blocked.Go(func() {
			_, _ = client.WriteBatch(t.Context(), Destination{}, &bulk.Batch{Entries: []bulk.Entry{{Key: "remote", Record: large}}})
			finishedCount.Add(1)
		})
	}

	// The reads repeat so that some of them arrive after all those requests.
	for range 20 {
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		_, err := client.GetRecord(ctx, url.Values{"key": {"local"}})
		cancel()
		require.NoError(t, err)
		time.Sleep(25 * time.Millisecond)
	}
	require.Zero(t, finishedCount.Load())
}

// countingReader is an endless source.
type countingReader struct{ byteCount atomic.Int64 }

func (r *countingReader) Read(buffer []byte) (int, error) {
	r.byteCount.Add(int64(len(buffer)))
	return len(buffer), nil
}

func TestReplyProgressesInSmallStepsWithItsReader(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	socket, err := listener.Accept()
	require.NoError(t, err)
	defer socket.Close()
	var source countingReader
	var sender sync.WaitGroup
	defer sender.Wait()
	defer client.Close()
	request := httptest.NewRequestWithContext(addSocketToContext(t.Context(), socket), http.MethodGet, "/", nil)
	sender.Go(func() {
		_ = (&reservation{pool: newMemoryPool(1), heldBytes: 1}).copyWhileProgressing(request, socket, &source) // It ends with the connection.
	})
	var sentBytes int64
	require.Eventually(t, func() bool {
		previous := sentBytes
		sentBytes = source.byteCount.Load()
		return sentBytes > 0 && sentBytes == previous
	}, testcluster.Timeout, 500*time.Millisecond)

	_, err = io.CopyN(io.Discard, client, 256<<10)
	require.NoError(t, err)

	require.Eventually(t, func() bool { return source.byteCount.Load() > sentBytes }, testcluster.Timeout, testcluster.PollInterval)
}
