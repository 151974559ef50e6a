package worker

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/roamkv/roamkv/internal/bench/target"
	"github.com/roamkv/roamkv/internal/history"
)

// session is one connection of a device. Its operations run concurrently, since
// an open loop must not wait for answers.
type session struct {
	// handle is nil until the record is acquired, and again once it is fenced.
	handle atomic.Pointer[target.Handle]
	// acquireMutex lets one operation acquire while the others wait.
	acquireMutex sync.Mutex
	inFlight     sync.WaitGroup

	key, generation uint32
	// outageCount is that of the worker when the device connected.
	outageCount    uint32
	isDisconnected atomic.Bool

	// These fields belong to the population.
	acceptance  float32
	memberIndex int32
	groupIndex  uint8

	// isSuperseded is set, under acquireMutex, once a newer generation is known.
	isSuperseded bool
}

func (w *worker) connectDevice(key, rank, generation uint32) *session {
	connected := &session{key: key, generation: generation, outageCount: w.outageCount.Load()}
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
	s.acquireMutex.Lock()
	defer s.acquireMutex.Unlock()
	if handle := s.handle.Load(); handle != nil {
		return handle, nil
	}
	if s.isSuperseded {
		return nil, target.ErrStaleGeneration
	}
	name := w.load.FormatKey(s.key)
	entry := w.beginCall(op, history.Entry{Kind: history.KindAcquire, Count: s.generation})
	handle, retryCount, err := w.client.Acquire(ctx, name, uint64(s.generation))
	op.retryCount += retryCount
	if err != nil {
		s.isSuperseded = errors.Is(err, target.ErrStaleGeneration)
		return nil, w.endCall(entry, err)
	}
	entry.Token = handle.Token()
	err = w.endCall(entry, nil)
	if carrier, isCarrier := handle.(target.ContentsCarrier); isCarrier {
		w.recordCarriedRead(op, entry, carrier)
	}
	s.handle.Store(&handle)
	return &handle, err
}

// recordCarriedRead records the contents that an acquire returned as a read at the same time.
func (w *worker) recordCarriedRead(op *operation, acquire *history.Entry, carrier target.ContentsCarrier) {
	contents, ok := carrier.TakeAcquiredContents()
	if !ok {
		return
	}
	op.lastCall = w.appendEntry(op, history.Entry{
		Kind: history.KindRead, Token: acquire.Token, Invoked: acquire.Invoked, Returned: history.Never, Outcome: history.OutcomeUnknown,
	})
	_ = w.endCall(op.lastCall, w.storeContents(op.lastCall, contents)) // a corrupt read needs no retry
}
