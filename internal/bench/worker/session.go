package worker

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/roamkv/roamkv/internal/bench/history"
	"github.com/roamkv/roamkv/internal/bench/target"
	"github.com/roamkv/roamkv/internal/model/clientapi"
)

// session is one connection of a device. By default its operations run
// concurrently, since an open loop must not wait for answers.
type session struct {
	// handle is nil until the record is acquired, and again once it is fenced.
	handle atomic.Pointer[target.Handle]
	// firstHandle is what handle points to after the first acquire, which saves a cache miss in each operation.
	firstHandle target.Handle
	// acquireMutex lets one operation acquire while the others wait.
	acquireMutex sync.Mutex
	inFlight     sync.WaitGroup
	// lastRequest is the latest acknowledged request id, or nil.
	lastRequest atomic.Pointer[request]
	// borrowedTrace is for the takeover, if a later operation has overtaken it and acquired.
	borrowedTrace atomic.Pointer[clientapi.Trace]
	// queue is nil unless the workload has goroutine_per_device.
	queue *deviceQueue
	// parked is set in other workloads, from a connection during the traffic until its first acquire has returned.
	parked atomic.Pointer[parkedOperations]

	key, generation uint32
	// outageCount is that of the worker when the device connected.
	outageCount    uint32
	isDisconnected atomic.Bool

	// These fields belong to the population.
	memberIndex int32
	groupIndex  uint8

	// isSuperseded is set, under acquireMutex, once a newer generation is known.
	isSuperseded bool
}

func (w *worker) connectDevice(key, rank, generation uint32) *session {
	connected := &session{key: key, generation: generation, outageCount: w.outageCount.Load()}
	if w.load.GoroutinePerDevice {
		connected.queue = new(deviceQueue)
	}
	w.connected.add(connected, rank)
	return connected
}

// acquireHandle returns the handle of the operation's session, and makes one
// attempt to acquire the record if there is none.
func (w *worker) acquireHandle(ctx context.Context, op *operation) (*target.Handle, error) {
	s := op.session
	if handle := s.handle.Load(); handle != nil {
		return handle, nil
	}
	defer w.submitParked(s)
	s.acquireMutex.Lock()
	defer s.acquireMutex.Unlock()
	if handle := s.handle.Load(); handle != nil {
		return handle, nil
	}
	if s.isSuperseded {
		return nil, target.ErrStaleGeneration
	}
	ctx, cancel := w.withCallDeadline(ctx, op)
	defer cancel()
	if op.class != history.ClassLoad {
		if op.trace == nil {
			op.trace = new(clientapi.Trace)
		}
		ctx = clientapi.WithTrace(ctx, op.trace)
	}
	var handle target.Handle
	var err error
	if combiner := w.findCombiner(op); combiner != nil {
		handle, err = w.acquireAndWrite(ctx, op, combiner)
	} else {
		handle, err = w.acquireRecord(ctx, op)
	}
	if err != nil {
		s.isSuperseded = errors.Is(err, target.ErrStaleGeneration)
		return nil, err
	}
	if op.class == history.ClassRead || op.class == history.ClassWrite {
		s.borrowedTrace.Store(new(*op.trace))
	}
	stored := &s.firstHandle
	if s.firstHandle != nil {
		stored = new(target.Handle) // Other operations may still use the first.
	}
	*stored = handle
	s.handle.Store(stored)
	return stored, nil
}

// releaseSession gives up the handle of a device that has gone offline. That is not an operation
// of the traffic, and has no entry, because no later call uses the handle.
func (w *worker) releaseSession(ctx context.Context, s *session) {
	s.inFlight.Wait()
	if handle := s.handle.Swap(nil); handle != nil {
		_ = (*handle).Release(ctx) // After an error, the token ends with its grace period.
	}
}
