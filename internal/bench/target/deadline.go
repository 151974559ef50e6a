package target

import (
	"context"
	"time"
)

// Enqueue adds element to a client's queue, and returns ctx with its deadline postponed
// by the time for which the queue was full. Every network client uses it, so that
// call_deadline_s means the same for each store. It fails only if ctx has no deadline and ends.
func Enqueue[T any](ctx context.Context, queue chan<- T, element T) (context.Context, context.CancelFunc, error) {
	select {
	case queue <- element:
		return ctx, func() {}, nil
	default:
	}
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout := time.Until(deadline)
		queue <- element
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), timeout)
		return ctx, cancel, nil
	}
	select {
	case queue <- element:
		return ctx, func() {}, nil
	case <-ctx.Done():
		return ctx, func() {}, ctx.Err()
	}
}
