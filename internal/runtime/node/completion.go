package node

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/protocol/owner"
	"github.com/roamkv/roamkv/internal/support/collections"
	"github.com/roamkv/roamkv/internal/support/wakeup"
)

// completion lets a goroutine wait for a request without allocating. It belongs to one call from beginCall
// to endCall. After wake, others touch only done and pollState, so a later call may get a spurious signal.
type completion struct {
	pollState
	done wakeup.Signal
	// stepCount is 1 for the request, plus 1 for a cancellation that refers to it.
	stepCount atomic.Int32
	// isFinished is set once the node refers neither to the request nor to callState.
	isFinished atomic.Bool
	// These are bound once, because a method value is an allocation.
	onDone      func(*owner.Request)
	isCancelled func() bool
	callState
}

// callState is the part of a completion that belongs to one call of Execute.
type callState struct {
	ctx context.Context
	// contextDone is the channel that the caller watches, or nil.
	contextDone <-chan struct{}
	ticket      *owner.Ticket
	// hasNoDeadline is set if the caller counts in callerCounts.noDeadlineCount.
	isPolled, hasNoDeadline, isAbandoned, hasRetryableError bool

	pacer *failurePacer
	// round is that of the pacer if it has woken the caller, or nil.
	round *sync.WaitGroup
	// delay is set while the pacer has the failure, for up to maxDelay.
	delay    collections.Timer[*completion]
	maxDelay time.Duration
	// isDelayCancelled belongs to the pacer's mutex, as delay does.
	isDelayCancelled bool
}

var completions = sync.Pool{New: func() any { return newCompletion() }}

func newCompletion() *completion {
	c := &completion{done: wakeup.NewSignal()}
	c.onDone, c.isCancelled = c.handleDone, func() bool { return isCancelled(c.ctx) }
	return c
}

func (c *completion) recycle() {
	if c.round != nil {
		c.round.Done()
	}
	c.callState = callState{}
	c.isFinished.Store(false)
	completions.Put(c)
}

func (c *completion) handleDone(request *owner.Request) {
	c.hasRetryableError = request.Err != nil && isRetryable(request.Err)
	c.finishStep()
}

func (c *completion) finishStep() {
	if c.stepCount.Add(-1) == 0 && (!c.hasRetryableError || !c.pacer.delayFailure(c)) {
		c.wake()
	}
}

func (c *completion) wake() {
	c.isFinished.Store(true)
	c.done.Raise()
}

// watchContext returns at a signal, or once the context has ended.
func (c *completion) watchContext() {
	select {
	case <-c.done:
	case <-c.contextDone:
		c.contextDone = nil
	}
}

func isRetryable(err error) bool {
	return errors.Is(err, clientapi.ErrUnavailable) || errors.Is(err, clientapi.ErrOutcomeUnknown)
}

func isCancelled(ctx context.Context) bool { return errors.Is(ctx.Err(), context.Canceled) }
