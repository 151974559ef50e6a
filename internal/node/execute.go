package node

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/roamkv/roamkv/internal/ownership"
	"github.com/roamkv/roamkv/internal/record"
	"github.com/roamkv/roamkv/internal/wakeup"
)

// ReadLocal returns the record if this node owns it and may answer from memory.
// It takes no lock. If it returns false, use Submit or Execute.
func (n *Node) ReadLocal(key string) (record.Record, bool) { return n.core.ReadLocal(key) }

// ReadFenced is ReadLocal through the local handle with the given token.
func (n *Node) ReadFenced(key string, token uint64) (record.Record, bool) {
	return n.core.ReadFenced(key, token)
}

// Submit starts request. Its messages stay buffered until the next Flush, so
// that a batch of requests shares system calls.
func (n *Node) Submit(request *ownership.Request) { n.core.Submit(request) }

// Cancel completes a submitted request now, unless it is already complete.
func (n *Node) Cancel(request *ownership.Request) { n.core.Cancel(request) }

// completion lets a goroutine wait for a request without allocating.
type completion struct {
	done   wakeup.Signal
	onDone func(*ownership.Request)
}

var completions = sync.Pool{New: func() any {
	done := wakeup.NewSignal()
	return &completion{done: done, onDone: func(*ownership.Request) { done.Raise() }}
}}

// Execute runs request to completion and returns its error. It overwrites
// request.Done and request.Unordered, and request.Timeout if ctx has a deadline.
// If ctx ends first, the error also matches ctx.Err().
func (n *Node) Execute(ctx context.Context, request *ownership.Request) error {
	if err := ctx.Err(); err != nil {
		return WrapUnavailable(err)
	}
	deadline, hasDeadline := ctx.Deadline()
	if hasDeadline {
		// A Timeout of 0 would select the default.
		request.Timeout = max(time.Until(deadline), time.Nanosecond)
	}
	waiter := completions.Get().(*completion)
	request.Done, request.Unordered = waiter.onDone, true
	n.core.Submit(request)
	n.flushSoon()
	n.expediteControl()
	select {
	case <-waiter.done:
	case <-ctx.Done():
		n.core.Cancel(request)
		<-waiter.done
		n.Flush()
	}
	completions.Put(waiter)
	countRetries(ctx, request)

	if !errors.Is(request.Err, ownership.ErrUnavailable) && !errors.Is(request.Err, ownership.ErrOutcomeUnknown) {
		return request.Err
	}
	cause := ctx.Err()
	if cause == nil && hasDeadline && !time.Now().Before(deadline) {
		cause = context.DeadlineExceeded // the core's timer fired before that of ctx
	}
	if cause == nil {
		return request.Err
	}
	return fmt.Errorf("%w: %w", request.Err, cause)
}

// WrapUnavailable returns the error of an operation that cause kept from
// starting.
func WrapUnavailable(cause error) error {
	return fmt.Errorf("%w: %w", ownership.ErrUnavailable, cause)
}
