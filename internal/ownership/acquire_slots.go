package ownership

import "time"

// acquireSlots admits a node's acquires to the network in order of arrival, a
// bounded number at a time. A slot also frees itself after a short timeout, so
// that acquires stuck behind a dead node do not hold back the others.
type acquireSlots struct {
	usedCount int
	waiting   []*origin
}

// slotState is an origin's part of acquireSlots.
type slotState struct {
	isWaiting, isHeld bool
	expiresAt         time.Duration
}

// reserveAcquireSlot reports whether o may send its acquire now. If not,
// startWaitingAcquires advances o later.
func (l *Layer) reserveAcquireSlot(o *origin) bool {
	slots := &l.acquireSlots
	switch {
	case o.slot.isHeld:
	case o.slot.isWaiting:
	case len(slots.waiting) == 0 && slots.usedCount < l.config.MaxConcurrentAcquires:
		l.holdAcquireSlot(o)
	default:
		o.slot.isWaiting = true
		slots.waiting = append(slots.waiting, o)
	}
	return o.slot.isHeld
}

func (l *Layer) holdAcquireSlot(o *origin) {
	l.acquireSlots.usedCount++
	o.slot = slotState{isHeld: true, expiresAt: l.now.Monotonic + l.config.AcquireSlotTimeout}
}

func (l *Layer) releaseAcquireSlot(o *origin) {
	if o.slot.isHeld {
		o.slot.isHeld = false
		l.acquireSlots.usedCount--
	}
}

func (l *Layer) expireAcquireSlot(o *origin) {
	if l.now.Monotonic >= o.slot.expiresAt {
		l.releaseAcquireSlot(o)
	}
}

func (l *Layer) startWaitingAcquires() {
	slots := &l.acquireSlots
	for len(slots.waiting) > 0 && slots.usedCount < l.config.MaxConcurrentAcquires {
		o := slots.waiting[0]
		slots.waiting[0], slots.waiting = nil, slots.waiting[1:]
		if !o.slot.isWaiting {
			continue
		}
		l.holdAcquireSlot(o)
		l.advanceOrigin(o)
		if o.lookupID == 0 {
			l.releaseAcquireSlot(o)
		}
	}
}
