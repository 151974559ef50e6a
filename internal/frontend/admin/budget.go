package admin

import (
	"context"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// This file bounds the memory of the requests that carry records or lists of keys. A request
// reserves its worst case before it allocates: first in Server.inputMemory, and then in
// Server.codingMemory. That order, with one reservation in each, excludes a deadlock.

const (
	// Each of the two pools has Config.MaxMemoryBytes divided by poolDivisor.
	poolDivisor = 4
	// A reservation of up to maxFreeBytes is not charged. The connection limit bounds their sum.
	maxFreeBytes = 64 << 10
	// bodyCopyCount covers the growth of a body's buffer and the record that is built from it.
	bodyCopyCount = 3
	// codingFactor covers the six bytes of JSON for a control character, the buffers
	// of the encoder, and the index of a hash with short fields.
	codingFactor = 24
	// While other requests wait for its memory, a client must transfer transferChunkBytes per stallTimeout.
	transferChunkBytes = 16 << 10
	stallTimeout       = time.Second
)

// memoryPool grants reservations in order of arrival.
type memoryPool struct {
	maxBytes    int64
	available   *semaphore.Weighted
	waiterCount atomic.Int64
}

func newMemoryPool(maxBytes int) *memoryPool {
	return &memoryPool{maxBytes: int64(maxBytes), available: semaphore.NewWeighted(int64(maxBytes))}
}

// reservation is a part of a memoryPool. Its methods are for one goroutine.
type reservation struct {
	pool      *memoryPool
	heldBytes int64
}

// reserveMemory waits for byteCount bytes of pool, or for all of a smaller pool, for at most the node's timeout.
func (s *Server) reserveMemory(ctx context.Context, pool *memoryPool, byteCount int) (*reservation, error) {
	if byteCount <= maxFreeBytes {
		return &reservation{pool: pool}, nil
	}
	reserved := &reservation{pool, min(int64(byteCount), pool.maxBytes)}
	if pool.available.TryAcquire(reserved.heldBytes) {
		return reserved, nil
	}
	pool.waiterCount.Add(1)
	defer pool.waiterCount.Add(-1)
	ctx, cancel := s.store.WithDefaultTimeout(ctx)
	defer cancel()
	if pool.available.Acquire(ctx, reserved.heldBytes) != nil {
		return nil, newError(CodeUnavailable, "other HTTP requests use their whole share of max_client_memory_bytes, so this one was not applied")
	}
	return reserved, nil
}

func (r *reservation) shrinkTo(byteCount int) {
	excessBytes := max(r.heldBytes-int64(byteCount), 0)
	r.heldBytes -= excessBytes
	r.pool.available.Release(excessBytes)
}

func (r *reservation) releaseAll() { r.shrinkTo(0) }

// copyWhileProgressing is io.Copy for a transfer to or from the client of request. It closes
// the connection if the client stalls while other requests wait for the reserved memory.
func (r *reservation) copyWhileProgressing(request *http.Request, destination io.Writer, source io.Reader) error {
	var chunkCount atomic.Int64
	if r.heldBytes > 0 {
		var watcher sync.WaitGroup
		defer watcher.Wait()
		done := make(chan struct{})
		defer close(done)
		watcher.Go(func() { r.pool.closeIfStalled(getSocketOfRequest(request), &chunkCount, done) })
	}
	// The wrapper hides ReadFrom, with which a ResponseWriter would flush each chunk.
	destination = struct{ io.Writer }{destination}
	for buffer := make([]byte, transferChunkBytes); ; chunkCount.Add(1) {
		if size, err := io.CopyBuffer(destination, io.LimitReader(source, transferChunkBytes), buffer); err != nil || size < transferChunkBytes {
			return err
		}
	}
}

func (p *memoryPool) closeIfStalled(socket net.Conn, chunkCount *atomic.Int64, done <-chan struct{}) {
	for {
		previousCount := chunkCount.Load()
		select {
		case <-done:
			return
		case <-time.After(stallTimeout):
		}
		if chunkCount.Load() == previousCount && p.waiterCount.Load() > 0 {
			_ = socket.Close() // the transfer reports the failure
			return
		}
	}
}

func getSocketOfRequest(request *http.Request) net.Conn {
	return request.Context().Value(socketKey{}).(net.Conn)
}

// getMaxRecordBytes returns the cluster's record limit.
func (s *Server) getMaxRecordBytes() int {
	if current := s.node.Map(); current != nil {
		return current.Settings.GetParameters().MaxRecordBytes
	}
	return clustermap.DefaultParameters.MaxRecordBytes
}
