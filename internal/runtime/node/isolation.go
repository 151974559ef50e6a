package node

import (
	"context"
	"errors"
	"fmt"

	"github.com/roamkv/roamkv/internal/runtime/monitor"
)

// ErrIsolated is the retryable error of an isolated node.
var ErrIsolated = WrapUnavailable(errors.New(isolationReason))

// ErrLacksCoordinators is the ErrIsolated of a node that still reaches most members. All others may be isolated too.
var ErrLacksCoordinators = fmt.Errorf("%w", ErrIsolated)

const isolationReason = "the node is isolated from its cluster; use another node"

// checkContact runs on the control loop.
func (n *Node) checkContact() {
	hasContact := n.monitor.HasContact()
	switch hasChanged := n.watchdog.RecordContact(hasContact, monitor.ContactTimeout); {
	case hasChanged && hasContact:
		n.logger.Info("the node is no longer isolated")
	case hasChanged && !n.core.HasLeft():
		n.logger.Warn("the node is isolated: it reaches no leader, and most members or most coordinators are silent", "timeout", monitor.ContactTimeout)
	}
	hasContact = hasContact || n.monitor.HasMemberContact()
	if n.watchdog.RecordMemberContact(hasContact, monitor.ContactTimeout) && !hasContact && !n.core.HasLeft() {
		n.core.FailAcquires(isolationReason)
	}
}

// lacksMembers reports whether n is isolated from most members. One that only lacks most
// coordinators can still acquire and write, in case those are down rather than cut off (N9).
func lacksMembers(n *Node) bool { return n.watchdog.LacksMembers() && !n.core.HasRecentGrant() }

// CheckIsolation returns ErrIsolated while the node is isolated.
func (n *Node) CheckIsolation() error {
	// A new lease ends the isolation before the detector's next tick.
	switch {
	case !n.watchdog.IsIsolated() || n.core.HasRecentGrant():
		return nil
	case n.watchdog.LacksMembers():
		return ErrIsolated
	default:
		return ErrLacksCoordinators
	}
}

// WaitForIsolation returns true once the node's isolation equals isIsolated, and
// false if ctx ends or the node closes first.
func (n *Node) WaitForIsolation(ctx context.Context, isIsolated bool) bool {
	for {
		changed := n.watchdog.GetIsolationChanges().Subscribe()
		if n.watchdog.IsIsolated() == isIsolated {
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
