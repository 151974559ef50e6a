package node

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/roamkv/roamkv/internal/runtime/monitor"
)

// ErrIsolated is the retryable error of an isolated node.
var ErrIsolated = WrapUnavailable(errors.New(isolationReason))

const isolationReason = "the node is isolated from its cluster; use another node"

// isolationDetector decides when a node that has heard nothing must stop claiming that
// nothing has happened (N9). It counts only the time for which the process ran, so a
// node that wakes from a pause has the whole timeout to rejoin.
type isolationDetector struct {
	isIsolated atomic.Bool
	changes    broadcast

	// Only the goroutine that calls recordContact uses these fields.
	checkedAt, timeWithoutContact time.Duration
}

// recordContact reports whether isIsolated has changed.
func (d *isolationDetector) recordContact(now time.Duration, hasContact bool, timeout time.Duration) (hasChanged bool) {
	d.timeWithoutContact += min(now-d.checkedAt, maxCheckInterval)
	if d.checkedAt = now; hasContact {
		d.timeWithoutContact = 0
	}
	isIsolated := d.timeWithoutContact >= timeout
	if hasChanged = d.isIsolated.Swap(isIsolated) != isIsolated; hasChanged {
		d.changes.notify()
	}
	return hasChanged
}

// checkContact runs on the control loop.
func (n *Node) checkContact(now time.Duration) {
	hasContact := n.monitor.HasContact()
	switch hasChanged := n.isolation.recordContact(now, hasContact, monitor.ContactTimeout); {
	case hasChanged && hasContact:
		n.logger.Info("the node is no longer isolated")
	case hasChanged && !n.core.HasLeft():
		n.logger.Warn("the node is isolated: it reaches neither a leader nor most members", "timeout", monitor.ContactTimeout)
		n.core.FailAcquires(isolationReason)
	}
}

// CheckIsolation returns ErrIsolated while the node is isolated.
func (n *Node) CheckIsolation() error {
	// A new lease ends the isolation before the detector's next tick.
	if n.isolation.isIsolated.Load() && !n.core.HasRecentGrant() {
		return ErrIsolated
	}
	return nil
}

// WaitForIsolation returns true once the node's isolation equals isIsolated, and
// false if ctx ends or the node closes first.
func (n *Node) WaitForIsolation(ctx context.Context, isIsolated bool) bool {
	for {
		changed := n.isolation.changes.subscribe()
		if n.isolation.isIsolated.Load() == isIsolated {
			return true
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return false
		case <-n.closed:
			return false
		}
	}
}

// WaitForEndOfIsolation waits until the node is not isolated. Its error matches that of ctx.
func (n *Node) WaitForEndOfIsolation(ctx context.Context) error {
	return n.waitUntil(ctx, func() bool { return n.CheckIsolation() == nil })
}

// WaitForContact waits until the node is known to be in contact with its cluster, and
// fails once it is isolated.
func (n *Node) WaitForContact(ctx context.Context) error {
	if err := n.waitUntil(ctx, func() bool { return n.monitor.HasContact() || n.CheckIsolation() != nil }); err != nil {
		return err
	}
	return n.CheckIsolation()
}
