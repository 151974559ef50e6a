package roamkv

import (
	"sync/atomic"
	"time"

	"github.com/roamkv/roamkv/internal/protocol/owner"
)

// OnChange runs callback after the commit of each change that was not made through
// the handle: a write by key from any node, or an expiry. It also runs when the handle
// resumes after an absence of its node. Calls merge, but while the handle lasts one
// always starts after the last change. So read the record in callback, and retry
// that read after [ErrUnavailable].
//
// Its calls for one handle never overlap. They run on a goroutine that exists only
// meanwhile, so they may block and use the node. They can start before Acquire returns.
// Several of one kind run in the order of their options.
func OnChange(callback func(*Handle)) AcquireOption {
	return AcquireOption{kind: onChangeOption, callback: &callback}
}

// OnLost runs callback once, after the handle has ended. [Handle.LossReason] says why.
// It replaces a goroutine that waits for [Handle.Lost].
//
// It waits for a running call of [OnChange] for at most 500 ms, and then runs beside it.
// So it can close a socket on which that call is blocked.
func OnLost(callback func(*Handle)) AcquireOption {
	return AcquireOption{kind: onLostOption, callback: &callback}
}

// blockedChangeTimeout is how long OnLost waits for a call of OnChange.
const blockedChangeTimeout = 500 * time.Millisecond

type callbacks struct{ onChange, onLost func(*Handle) }

// chainCallbacks returns a callback that runs those of first and second that are not nil.
func chainCallbacks(first, second func(*Handle)) func(*Handle) {
	switch {
	case first == nil:
		return second
	case second == nil:
		return first
	}
	return func(handle *Handle) {
		first(handle)
		second(handle)
	}
}

// callbackRunner runs the callbacks of one handle outside the node's lock.
type callbackRunner struct {
	callbacks
	handle *Handle
	// pendingCount counts the notices that no callback has covered. Whoever raises it
	// from 0 starts the goroutine. It has 1 more until start, and never falls after the loss.
	pendingCount              atomic.Int64
	isStarted, isLossReported atomic.Bool
}

// bindTo returns nil if there is no callback.
func (c callbacks) bindTo(acquire *owner.Acquire, handle *Handle) *callbackRunner {
	if c.onChange == nil && c.onLost == nil {
		return nil
	}
	r := &callbackRunner{callbacks: c, handle: handle}
	r.pendingCount.Store(1)
	if acquire.OnLost = r.addLossNotice; r.onChange != nil {
		acquire.OnChange = r.addNotice
	}
	return r
}

// start allows callbacks, once the handle is complete.
func (r *callbackRunner) start() {
	if r == nil {
		return
	}
	if r.isStarted.Store(true); r.pendingCount.Add(-1) > 0 {
		go r.runCallbacks()
	}
}

func (r *callbackRunner) addNotice(*owner.Handle) {
	if r.pendingCount.Add(1) == 1 {
		go r.runCallbacks()
	}
}

func (r *callbackRunner) addLossNotice(*owner.Handle) {
	switch {
	case r.pendingCount.Add(1) == 1:
		go r.runCallbacks()
	case r.isStarted.Load():
		time.AfterFunc(blockedChangeTimeout, r.reportLoss)
	}
}

func (r *callbackRunner) runCallbacks() {
	for count := r.pendingCount.Load(); r.handle.LossReason() == NotLost; {
		r.onChange(r.handle)
		if count = r.pendingCount.Add(-count); count == 0 {
			return
		}
	}
	r.reportLoss()
}

func (r *callbackRunner) reportLoss() {
	if r.onLost != nil && !r.isLossReported.Swap(true) {
		r.onLost(r.handle)
	}
}
