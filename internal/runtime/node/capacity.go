package node

import (
	"context"
	"sync/atomic"
)

// callerCounts counts the goroutines in Execute.
type callerCounts struct {
	acquireCount atomic.Int32
	// noDeadlineCount has those that began in a backlog, with the default timeout.
	noDeadlineCount atomic.Int32
}

// maxPendingAcquires fills the window of acquires for several ticks, and leaves a group
// waiting for each of 240 homes (B2). More callers would only take CPU and memory.
const maxPendingAcquires = 2048

// WaitForCapacity waits while more acquires would only lengthen a queue (B13). Acquires
// that wait for an unavailable partition are no backlog, so they do not stop the others.
func (n *Node) WaitForCapacity(ctx context.Context) error {
	hasCapacity := func() bool { return n.callers.acquireCount.Load() < maxPendingAcquires || !n.core.IsBacklogged() }
	if hasCapacity() {
		return nil
	}
	return n.waitUntil(ctx, hasCapacity)
}
