package node

import (
	"context"
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
)

// waitUntil polls a condition that changes only on the core's ticks.
func (n *Node) waitUntil(ctx context.Context, isMet func() bool) error {
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	for !isMet() {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return WrapUnavailable(ctx.Err())
		case <-n.closed:
			return clientapi.ErrClosed
		}
	}
	return nil
}

// GetTimeout returns the default timeout of a request.
func (n *Node) GetTimeout() time.Duration { return n.timeout }

// ReadMonotonicTime returns the time to which the Deadline of a request refers.
func (n *Node) ReadMonotonicTime() time.Duration { return n.clock.Now().Monotonic }

// WithDefaultTimeout gives ctx the node's default timeout if it has no deadline.
func (n *Node) WithDefaultTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	return withDefaultTimeout(ctx, n.timeout)
}

func withDefaultTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	if _, hasDeadline := ctx.Deadline(); hasDeadline {
		return ctx, func() {}
	}
	return context.WithTimeout(ctx, timeout)
}
