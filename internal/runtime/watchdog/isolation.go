package watchdog

import (
	"sync/atomic"
	"time"

	"github.com/roamkv/roamkv/internal/support/wakeup"
)

// isolationDetector decides when a node that has heard nothing must stop claiming that nothing has happened (N9).
type isolationDetector struct {
	isIsolated atomic.Bool
	changes    wakeup.Broadcast
	// Only the goroutine that calls recordContact uses contactAt, a running time.
	contactAt time.Duration
}

// recordContact reports whether isIsolated has changed.
func (d *isolationDetector) recordContact(runningTime time.Duration, hasContact bool, timeout time.Duration) (hasChanged bool) {
	if hasContact {
		d.contactAt = runningTime
	}
	isIsolated := runningTime-d.contactAt >= timeout
	if hasChanged = d.isIsolated.Swap(isIsolated) != isIsolated; hasChanged {
		d.changes.Notify()
	}
	return hasChanged
}

// RecordContact follows each Check. It reports whether IsIsolated has changed, as it does after timeout without contact.
func (w *Watchdog) RecordContact(hasContact bool, timeout time.Duration) (hasChanged bool) {
	return w.isolation.recordContact(w.clock.total, hasContact, timeout)
}

// IsIsolated returns the state after the latest call of RecordContact.
func (w *Watchdog) IsIsolated() bool { return w.isolation.isIsolated.Load() }

// GetIsolationChanges returns what is notified when IsIsolated changes.
func (w *Watchdog) GetIsolationChanges() *wakeup.Broadcast { return &w.isolation.changes }

// RecordMemberContact is RecordContact for LacksMembers.
func (w *Watchdog) RecordMemberContact(hasContact bool, timeout time.Duration) (hasChanged bool) {
	return w.memberIsolation.recordContact(w.clock.total, hasContact, timeout)
}

// LacksMembers returns the state after the latest call of RecordMemberContact.
func (w *Watchdog) LacksMembers() bool { return w.memberIsolation.isIsolated.Load() }
