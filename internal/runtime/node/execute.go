package node

import (
	"context"
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/protocol/owner"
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
	n.postCommand(command{request: request, isCancellation: true})
}

// Detach ends a handle at once, and leaves its token valid for the grace period.
// Like Submit, it needs a Flush.
func (n *Node) Detach(key string, token uint64) (hadHandle bool) { return n.core.Detach(key, token) }

// DiscardHandle ends the handle of an acquire whose reply will not reach its client (H21).
// Like Submit, it needs a Flush.
func (n *Node) DiscardHandle(key string, token uint64) { n.core.DiscardHandle(key, token) }

// Work that has begun may take 1/finishTimeoutDivisor of its timeout more, up to maxFinishTimeout.
const (
	finishTimeoutDivisor = 4
	maxFinishTimeout     = time.Second
)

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
	waiter := n.beginCall(ctx, request, n.core.IsBacklogged())
	n.postCall(request, waiter)
	for {
		if waiter.contextDone == nil {
			<-waiter.done
		} else {
			waiter.watchContext()
		}
		if waiter.isFinished.Load() {
			break
		}
		if ctx.Err() != nil {
			n.abandonCall(request, waiter)
		}
	}
	if n.endCall(request, waiter); request.Err == nil {
		return nil
	}
	return addContextError(ctx, request.Err)
}

// beginCall prepares request, and returns what its caller waits on.
func (n *Node) beginCall(ctx context.Context, request *owner.Request, isBacklogged bool) *completion {
	waiter := completions.Get().(*completion)
	waiter.stepCount.Store(1)
	waiter.pacer, waiter.ctx, waiter.maxDelay = n.failures, ctx, maxFailureDelay
	request.Done, request.Unordered, request.Deadline = waiter.onDone, true, 0
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		// A Timeout of 0 would select the default.
		request.Timeout = max(time.Until(deadline), time.Nanosecond)
		request.FinishTimeout = min(request.Timeout/finishTimeoutDivisor, maxFinishTimeout)
	} else if isBacklogged {
		waiter.hasNoDeadline = n.extendDefaultTimeout(request)
	}
	// A select costs twice as much as a receive, and most contexts allocate their channel on demand.
	if waiter.isPolled = isBacklogged || n.core.IsBusy() || n.failures.isDelaying.Load(); waiter.isPolled {
		poller.addCall(waiter)
	} else {
		waiter.contextDone = ctx.Done()
	}
	if acquire := request.AsAcquire(); acquire != nil {
		acquire.SubmittedAt, acquire.IsCancelled = n.ReadMonotonicTime(), waiter.isCancelled // H23
		n.callers.acquireCount.Add(1)
		if acquire.Trace = clientapi.FindTrace(ctx); acquire.Trace != nil {
			acquire.Trace.BeginCall(n.clock.getElapsed())
		}
		if acquire.Condition.Token != 0 {
			waiter.maxDelay = maxConditionalFailureDelay
		}
	}
	waiter.ticket = request.IssueTicket()
	return waiter
}

func (n *Node) postCall(request *owner.Request, waiter *completion) {
	if n.postCommand(command{request: request, ticket: waiter.ticket}) {
		n.flushSoon()
		n.expediteControl()
	}
}

// abandonCall makes the call finish, because its context has ended.
func (n *Node) abandonCall(request *owner.Request, waiter *completion) {
	if !waiter.isAbandoned {
		waiter.isAbandoned = true
		if err := waiter.ticket.Withdraw(); err != nil {
			failRequest(request, err)
		} else if waiter.stepCount.CompareAndSwap(1, 2) && n.postCommand(command{request: request, isCancellation: true, waiter: waiter}) {
			n.flushSoon()
		}
	}
	if isCancelled(waiter.ctx) && n.failures.cancelDelay(waiter) {
		waiter.wake()
	}
}

// endCall undoes beginCall.
func (n *Node) endCall(request *owner.Request, waiter *completion) {
	if waiter.isPolled {
		poller.removeCall(waiter)
	}
	if waiter.hasNoDeadline {
		n.callers.noDeadlineCount.Add(-1)
		request.Timeout = 0
	}
	if acquire := request.AsAcquire(); acquire != nil {
		acquire.IsCancelled = nil
		if n.callers.acquireCount.Add(-1); acquire.Trace != nil {
			acquire.Trace.EndCall(n.clock.getElapsed())
		}
	}
	waiter.recycle()
}

// addContextError adds the error of ctx to a retryable err.
func addContextError(ctx context.Context, err error) error {
	if !isRetryable(err) {
		return err
	}
	if cause := ctx.Err(); cause != nil {
		return clientapi.JoinCause(err, cause)
	}
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline && !time.Now().Before(deadline) {
		return clientapi.JoinCause(err, context.DeadlineExceeded) // the core's timer fired before that of ctx
	}
	return err
}
