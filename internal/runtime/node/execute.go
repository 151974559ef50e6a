package node

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/protocol/owner"
	"github.com/roamkv/roamkv/internal/support/wakeup"
)

// ReadLocal returns the record if this node owns it and may answer from memory.
// It takes no lock. If it returns false, use Submit or Execute.
func (n *Node) ReadLocal(key string) (record.Record, bool) { return n.core.ReadLocal(key) }

// ReadFenced is ReadLocal through the local handle with the given token.
func (n *Node) ReadFenced(key string, token uint64) (record.Record, bool) {
	return n.core.ReadFenced(key, token)
}

// Submit starts request, after those submitted before it. Its messages may stay
// buffered until the next Flush, so that a batch of requests shares system calls.
// The caller must bound its requests in progress.
func (n *Node) Submit(request *owner.Request) { n.postCommand(command{request: request}) }

// Cancel fails a submitted request, unless it completes first. The cancellation waits behind
// earlier submissions, so the caller must not reuse request. Like Submit, it needs a Flush.
func (n *Node) Cancel(request *owner.Request) {
	n.postCommand(command{request: request, cancelled: new(completion)})
}

// Detach ends a handle at once, and leaves its token valid for the grace period.
// Like Submit, it needs a Flush.
func (n *Node) Detach(key string, token uint64) (hadHandle bool) { return n.core.Detach(key, token) }

// DiscardHandle ends the handle of an acquire whose reply will not reach its client (H21).
// Like Submit, it needs a Flush.
func (n *Node) DiscardHandle(key string, token uint64) { n.core.DiscardHandle(key, token) }

const (
	// From floodCallerCount callers in Execute, those with at most maxUnwatchedTimeout left do not
	// watch their contexts. The core times them out, so a failure wakes its caller once and not twice (B7).
	floodCallerCount    = 4096
	maxUnwatchedTimeout = time.Second
	// Work that has begun may take 1/finishTimeoutDivisor of its timeout more, up to maxFinishTimeout.
	finishTimeoutDivisor = 4
	maxFinishTimeout     = time.Second
)

// completion lets a goroutine wait for a request without allocating.
type completion struct {
	// done is raised once stepCount is 0, and earlier by the cancellationPoller.
	done   wakeup.Signal
	onDone func(*owner.Request)
	// stepCount is 1 for the request, plus 1 for a cancellation that refers to it.
	stepCount atomic.Int32
	// callCount counts the calls that have ended without watching their contexts.
	callCount atomic.Uint32
	callState
}

// callState is the part of a completion that belongs to one call of Execute.
type callState struct {
	// pacer is nil unless the caller waits for done alone. It then raises done after a retryable failure.
	pacer *failurePacer
	ctx   context.Context
	// batch is the one that has held the failure, or nil.
	batch *failureBatch
	// hasShortTimeout is set if the caller counts in callerCounts.shortTimeoutCount.
	hasShortTimeout bool
	// hasNoDeadline is the same for callerCounts.noDeadlineCount.
	hasNoDeadline bool
	ticket        *owner.Ticket
	// contextDone is the channel that the caller watches, or nil.
	contextDone <-chan struct{}
}

var completions = sync.Pool{New: func() any {
	created := &completion{done: wakeup.NewSignal()}
	created.onDone = created.handleDone
	return created
}}

func (c *completion) handleDone(request *owner.Request) {
	if c.pacer == nil || !isRetryable(request.Err) || !c.pacer.deferWakeup(c) {
		c.finishStep()
	}
}

func (c *completion) finishStep() {
	if c.stepCount.Add(-1) == 0 {
		c.done.Raise()
	}
}

// Execute runs request to completion and returns its error. It overwrites request.Done,
// request.Unordered and request.Deadline, and request.Timeout if ctx has a deadline.
// If ctx ends first, the error also matches ctx.Err().
//
// Its steps are separate functions, so that the frames of a waiting caller are few and small.
// Each caller whose stack grows costs a copy, and twice the memory.
func (n *Node) Execute(ctx context.Context, request *owner.Request) error {
	// A release that fails still ends its handle, so it is always submitted.
	if err := ctx.Err(); err != nil && request.GetAction() != clientapi.Release {
		return WrapUnavailable(err)
	}
	waiter := n.beginCall(ctx, request)
	n.postCall(request, waiter)
	isPaced := waiter.pacer != nil
	if !n.waitForResult(waiter) {
		isPaced = n.abandonCall(ctx, request, waiter)
	}
	if n.endCall(request, waiter); request.Err == nil {
		n.failures.recordSuccess()
		return nil
	}
	return n.reportFailure(ctx, request.Err, isPaced)
}

// beginCall prepares request, and returns what its caller waits on.
func (n *Node) beginCall(ctx context.Context, request *owner.Request) *completion {
	waiter := completions.Get().(*completion)
	waiter.stepCount.Store(1)
	request.Done, request.Unordered, request.Deadline = waiter.onDone, true, 0
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		// A Timeout of 0 would select the default.
		request.Timeout = max(time.Until(deadline), time.Nanosecond)
		request.FinishTimeout = min(request.Timeout/finishTimeoutDivisor, maxFinishTimeout)
		waiter.hasShortTimeout = request.Timeout <= maxUnwatchedTimeout
	} else {
		waiter.hasNoDeadline = n.extendDefaultTimeout(request)
	}
	if waiter.hasShortTimeout && n.callers.shortTimeoutCount.Add(1) >= floodCallerCount {
		waiter.pacer, waiter.ctx = n.failures, ctx
		n.cancellations.addCall(waiter)
	} else {
		waiter.contextDone = ctx.Done()
	}
	if acquire := request.AsAcquire(); acquire != nil {
		acquire.SubmittedAt = n.ReadMonotonicTime()
		n.callers.acquireCount.Add(1)
		if acquire.Trace = clientapi.FindTrace(ctx); acquire.Trace != nil {
			acquire.Trace.BeginCall(n.clock.getElapsed())
		}
		if waiter.pacer != nil {
			acquire.IsCancelled = func() bool { return isCancelled(ctx) } // H23
		}
	}
	waiter.ticket = request.IssueTicket()
	return waiter
}

func (n *Node) postCall(request *owner.Request, waiter *completion) {
	if n.postCommand(command{request: request, ticket: waiter.ticket, contextDone: waiter.contextDone}) {
		n.flushSoon()
		n.expediteControl()
	}
}

// waitForResult returns false if the watched context ends first, or the unwatched one is cancelled.
func (n *Node) waitForResult(waiter *completion) bool {
	for {
		if waiter.contextDone == nil {
			<-waiter.done
		} else {
			select {
			case <-waiter.done:
			case <-n.sharedContexts.choose(waiter.contextDone):
				return false
			}
		}
		if isDone := waiter.stepCount.Load() == 0; isDone || waiter.ctx != nil && isCancelled(waiter.ctx) {
			return isDone
		}
	}
}

// abandonCall returns once the node no longer refers to request. It reports whether a failure has had its permit (B7).
func (n *Node) abandonCall(ctx context.Context, request *owner.Request, waiter *completion) (isPaced bool) {
	if err := waiter.ticket.Withdraw(); err != nil {
		request.Err = err
		return false
	}
	// Meanwhile the core finishes the request or times it out, which saves the cancellation.
	n.failures.waitForPermit(ctx)
	if waiter.stepCount.CompareAndSwap(1, 2) && n.postCommand(command{request: request, cancelled: waiter}) {
		n.flushSoon()
	}
	for waiter.stepCount.Load() != 0 {
		<-waiter.done
	}
	return true
}

// endCall undoes beginCall.
func (n *Node) endCall(request *owner.Request, waiter *completion) {
	if waiter.batch != nil {
		waiter.batch.callers.Done()
	}
	if waiter.pacer != nil {
		waiter.callCount.Add(1)
	}
	if waiter.hasShortTimeout {
		n.callers.shortTimeoutCount.Add(-1)
	}
	if waiter.hasNoDeadline {
		n.callers.noDeadlineCount.Add(-1)
		request.Timeout = 0
	}
	if acquire := request.AsAcquire(); acquire != nil {
		if n.callers.acquireCount.Add(-1); acquire.Trace != nil {
			acquire.Trace.EndCall(n.clock.getElapsed())
		}
	}
	waiter.callState = callState{}
	completions.Put(waiter)
}

func isRetryable(err error) bool {
	return errors.Is(err, clientapi.ErrUnavailable) || errors.Is(err, clientapi.ErrOutcomeUnknown)
}

// reportFailure paces a retryable err, and adds the error of ctx to it.
func (n *Node) reportFailure(ctx context.Context, err error, isPaced bool) error {
	if !isRetryable(err) {
		return err
	}
	if !isPaced {
		n.failures.waitForPermit(ctx)
	}
	if cause := ctx.Err(); cause != nil {
		return clientapi.JoinCause(err, cause)
	}
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline && !time.Now().Before(deadline) {
		return clientapi.JoinCause(err, context.DeadlineExceeded) // the core's timer fired before that of ctx
	}
	return err
}
