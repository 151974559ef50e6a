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
	"github.com/roamkv/roamkv/internal/support/connlimit"
)

// This file bounds the memory of the requests that carry records or lists of keys. A request
// reserves its worst case before it allocates: first in Server.inputMemory, and then in
// Server.codingMemory. That order, with one reservation in each, excludes a deadlock.
// A scan or a bulk request begins with one in Server.bulkShare, and a PUT in Server.writeShare.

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
	// maxKernelBacklogBytes limits the unsent part of a reply in the kernel. With the default,
	// a write would wait until the client has read over a megabyte, which looks like a stall.
	maxKernelBacklogBytes = 2 * transferChunkBytes
)

// memoryPool grants reservations in order of arrival.
type memoryPool struct {
	maxBytes    int64
	available   *semaphore.Weighted
	waiterCount *atomic.Int64
}

func newMemoryPool(maxBytes int) *memoryPool {
	return &memoryPool{maxBytes: int64(maxBytes), available: semaphore.NewWeighted(int64(maxBytes)), waiterCount: new(atomic.Int64)}
}

// newShare returns a limit on a part of p. A request that waits for either counts as a waiter of both.
func (p *memoryPool) newShare(maxBytes int) *memoryPool {
	share := newMemoryPool(maxBytes)
	share.waiterCount = p.waiterCount
	return share
}

// reservation is a part of a memoryPool. Its methods are for one goroutine.
type reservation struct {
	pool      *memoryPool
	heldBytes int64
	// share, if not nil, is released together with this reservation.
	share *reservation
}

// inputReserver reserves byteCount bytes of Server.inputMemory for request. Each keeps
// the requests that wait for a failed node from taking the memory that other keys need.
type inputReserver func(request *http.Request, byteCount int) (*reservation, error)

// reserveInput is for a request that waits for no other node, or has already done so.
func (s *Server) reserveInput(request *http.Request, byteCount int) (*reservation, error) {
	return s.reserveMemory(request.Context(), s.inputMemory, byteCount)
}

// reserveRecordInput first waits for the owner of the request's key, unless the reservation is free.
func (s *Server) reserveRecordInput(request *http.Request, byteCount int) (*reservation, error) {
	if err := s.waitUntilRecordIsReadable(request, byteCount); err != nil {
		return nil, err
	}
	return s.reserveInput(request, byteCount)
}

// reserveWriteInput is reserveRecordInput for a body, which must stay in memory if the owner fails later.
func (s *Server) reserveWriteInput(request *http.Request, byteCount int) (*reservation, error) {
	if err := s.waitUntilRecordIsReadable(request, byteCount); err != nil {
		return nil, err
	}
	return s.reserveWithinShare(request, s.writeShare, byteCount)
}

// reserveBulkInput is for a request about many keys, of which any may be unavailable.
func (s *Server) reserveBulkInput(request *http.Request, byteCount int) (*reservation, error) {
	return s.reserveWithinShare(request, s.bulkShare, byteCount)
}

func (s *Server) reserveWithinShare(request *http.Request, limit *memoryPool, byteCount int) (*reservation, error) {
	share, err := s.reserveMemory(request.Context(), limit, byteCount)
	if err != nil {
		return nil, err
	}
	reserved, err := s.reserveInput(request, int(share.heldBytes))
	if err != nil {
		share.releaseAll()
		return nil, err
	}
	reserved.share = share
	return reserved, nil
}

// reserveMemory waits for byteCount bytes of pool, or for all of a smaller pool, for at most the node's timeout.
func (s *Server) reserveMemory(ctx context.Context, pool *memoryPool, byteCount int) (*reservation, error) {
	if byteCount <= maxFreeBytes {
		return &reservation{pool: pool}, nil
	}
	reserved := &reservation{pool: pool, heldBytes: min(int64(byteCount), pool.maxBytes)}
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

func (r *reservation) releaseAll() {
	if r.shrinkTo(0); r.share != nil {
		r.share.releaseAll()
	}
}

// copyWhileProgressing is io.Copy for a transfer to or from the client of request. It closes
// the connection if the client stalls while other requests wait for the reserved memory.
func (r *reservation) copyWhileProgressing(request *http.Request, destination io.Writer, source io.Reader) error {
	var chunkCount atomic.Int64
	if r.heldBytes > 0 {
		connlimit.LimitUnsentBytes(getSocketOfRequest(request), maxKernelBacklogBytes)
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
