package worker

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/roamkv/roamkv/internal/bench/history"
	"github.com/roamkv/roamkv/internal/bench/target"
	"github.com/roamkv/roamkv/internal/model/clientapi"
)

const (
	firstBackoff = 2 * time.Millisecond
	maxBackoff   = 100 * time.Millisecond
	// maxStaleDelay makes some stale writes race the takeover and most follow it.
	maxStaleDelay = 50 * time.Millisecond
)

// operation is one scheduled unit of work: its calls and their retries.
type operation struct {
	class history.Class
	// kind is the operation's last call, or KindNone for a release.
	kind history.Kind
	key  uint32
	// session is nil for an operation by key.
	session *session
	// scheduledAt and startedAt are readings of the cluster clock.
	scheduledAt, startedAt time.Duration

	retryCount int
	// trace is nil until the operation acquires.
	trace    *clientapi.Trace
	lastCall *history.Entry
	// isWritten is set once the acquire has made the operation's write too.
	isWritten bool

	// isProbed gives an increment a request id and a repeat, and a lock a contender.
	isProbed bool
	request  *request
	// holder is that of the latest lock call, and lockToken is set if it was granted.
	holder    uint64
	lockToken string
}

// countRetries includes the lookups that the store repeated inside a call.
func (op *operation) countRetries() int {
	if op.trace == nil {
		return op.retryCount
	}
	return op.retryCount + op.trace.RetryCount
}

// runOperation runs op until it ends or ctx does, and records how it ended.
func (w *worker) runOperation(ctx context.Context, op *operation) {
	if op.startedAt == 0 {
		op.startedAt = w.clock.Now()
	}
	completion := history.Succeeded
	if op.class == history.ClassTakeover {
		completion = w.retryCall(ctx, op, history.KindRead)
	}
	if completion == history.Succeeded && !op.isWritten {
		completion = w.retryCall(ctx, op, op.kind)
	}
	if completion != history.Succeeded {
		_ = w.endCall(w.beginCall(op, history.Entry{Kind: history.KindNone, Count: uint32(op.kind)}), nil)
	}
	op.lastCall.Completion = completion
	if op.class == history.ClassTakeover && completion != history.Superseded {
		w.recordTakeover(op, completion == history.Succeeded)
	}
	switch {
	case completion != history.Succeeded:
	case op.request != nil:
		w.repeatRequest(ctx, op)
	case op.kind == history.KindLock && op.lockToken != "":
		w.releaseLock(ctx, op)
	}
}

// releaseLock follows a granted lock with its unlock, which is timed by itself.
func (w *worker) releaseLock(ctx context.Context, lock *operation) {
	if lock.isProbed {
		w.contendForLock(ctx, lock)
	}
	// Reusing the operation saves an allocation.
	lock.class, lock.kind, lock.scheduledAt, lock.retryCount, lock.trace = history.ClassUnlock, history.KindUnlock, w.clock.Now(), 0, nil
	lock.startedAt = lock.scheduledAt
	w.runOperation(ctx, lock)
}

// retryCall repeats a call until it succeeds. Each attempt is a separate call
// in the history, so a repeat after an unknown outcome may apply a second time,
// unless it has a request id.
func (w *worker) retryCall(ctx context.Context, op *operation, kind history.Kind) history.Completion {
	for backoff := firstBackoff; ctx.Err() == nil; backoff = min(2*backoff, maxBackoff) {
		err := w.attemptCall(ctx, op, kind)
		if err == nil {
			return history.Succeeded
		}
		if w.isSuperseded(op.session, err) {
			return history.Superseded
		}
		op.retryCount++
		if !w.load.RetryWithoutBackoff {
			time.Sleep(backoff/2 + rand.N(backoff/2))
		}
	}
	return history.Failed
}

// isSuperseded reports whether err is final because the device has left s.
func (w *worker) isSuperseded(s *session, err error) bool {
	if s == nil {
		return false
	}
	return errors.Is(err, target.ErrStaleGeneration) ||
		(errors.Is(err, target.ErrFenced) && s.isDisconnected.Load()) ||
		s.outageCount != w.outageCount.Load()
}

func (w *worker) attemptCall(ctx context.Context, op *operation, kind history.Kind) error {
	if op.session == nil {
		return w.makeCall(ctx, op, kind, w.client.SelectKey(w.load.FormatKey(op.key)), 0)
	}
	previousCall := op.lastCall
	handle, err := w.acquireHandle(ctx, op)
	if err != nil || op.isWritten {
		return err
	}
	if kind == history.KindRead && op.lastCall != previousCall && op.lastCall.Kind == history.KindRead {
		return nil // the acquire returned the contents
	}
	err = w.makeCall(ctx, op, kind, *handle, (*handle).Token())
	if errors.Is(err, target.ErrFenced) && !op.session.isDisconnected.Load() {
		// The device is still here, so the server acquires again. If a newer
		// connection exists after all, its generation wins.
		op.session.handle.CompareAndSwap(handle, nil)
	}
	return err
}

// useStaleHandle reads and writes once through the handle of a replaced
// connection. The checker decides whether either was allowed to succeed.
func (w *worker) useStaleHandle(ctx context.Context, op *operation) {
	time.Sleep(rand.N(maxStaleDelay))
	handle := op.session.handle.Load()
	if handle == nil {
		return
	}
	op.startedAt = w.clock.Now()
	for _, kind := range []history.Kind{history.KindRead, history.KindUpdate} {
		_ = w.makeCall(ctx, op, kind, *handle, (*handle).Token())
	}
	// The record's request ids must have moved with it.
	if op.request = op.session.lastRequest.Load(); op.request != nil {
		w.repeatRequest(ctx, op)
	}
}
