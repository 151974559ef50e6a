package ownership

import (
	"slices"
	"time"
)

// This file paces takeovers, which arrive by the thousand after a crash or in a
// reconnect storm. Started all at once, they would queue in sockets and
// on disks in front of the writes of existing sessions. They queue here instead.
// See journal/admission-control.md.

// slot is a permit to have one lookup, load or write in flight. It expires, so that
// work which is stuck behind a dead node does not hold back the rest.
type slot struct {
	setIndex
	// holders is the set that contains the slot while it is held, and otherwise nil.
	holders   *indexedSet[*slot]
	expiresAt time.Duration
	isWaiting bool
}

func (s *slot) isHeld() bool { return s.holders != nil }

func (s *slot) release() {
	if s.isHeld() {
		s.holders.remove(s)
		s.holders = nil
	}
}

// window admits elements in order of arrival, a bounded number at a time.
type window[T any] struct {
	holders indexedSet[*slot]
	waiting []T
}

func (w *window[T]) hold(s *slot, expiresAt time.Duration) {
	s.holders, s.expiresAt, s.isWaiting = &w.holders, expiresAt, false
	w.holders.add(s)
}

func (w *window[T]) enqueue(element T, s *slot) {
	s.isWaiting = true
	w.waiting = append(w.waiting, element)
}

// dequeue returns the oldest waiting element, if fewer than limit slots are held.
func (w *window[T]) dequeue(limit int) (element T, found bool) {
	if len(w.waiting) == 0 || len(w.holders) >= limit {
		return element, false
	}
	element = w.waiting[0]
	clear(w.waiting[:1])
	w.waiting = w.waiting[1:]
	return element, true
}

// hasFreeSlot reports whether a new element may start without waiting.
func (w *window[T]) hasFreeSlot(limit int) bool {
	return len(w.waiting) == 0 && len(w.holders) < limit
}

func (w *window[T]) releaseExpired(now time.Duration) {
	w.holders.visitAll(func(s *slot) {
		if now >= s.expiresAt {
			s.release()
		}
	})
}

// admission has one window for each stage of a takeover. Lookups are cheap and
// may wait for a dead node, so theirs is wide. The other two are separate so
// that ordinary moves do not wait behind the loads that follow a crash.
type admission struct {
	acquires window[*origin]
	// loads covers a granted record from its load to the commit of its write-back.
	loads window[*entry]
	// firstWrites covers the first write after a handover.
	firstWrites window[*entry]
	// peakLoadBacklog is the most loads that have waited since none did.
	peakLoadBacklog int
}

// getLoadLimit widens the window for a backlog so large, as after the loss of a
// zone, that throughput matters more than the latency of other traffic.
func (l *Layer) getLoadLimit() int {
	const maxRoundCount, maxFactor = 24, 10
	limit := l.config.MaxConcurrentLoads
	return min(max(l.admission.peakLoadBacklog/maxRoundCount, limit), maxFactor*limit)
}

// getAcquireLimit shrinks the window by the records that have arrived and still
// wait, so that a node takes no more records than it can commit.
func (l *Layer) getAcquireLimit() int {
	return l.config.MaxConcurrentAcquires - len(l.admission.firstWrites.waiting)
}

// reserveAcquireSlot reports whether o may send its acquire now. If not,
// startWaitingAcquires advances o later.
func (l *Layer) reserveAcquireSlot(o *origin) bool {
	switch acquires := &l.admission.acquires; {
	case o.slot.isHeld(), o.slot.isWaiting:
	case acquires.hasFreeSlot(l.getAcquireLimit()):
		acquires.hold(&o.slot, l.now.Monotonic+l.config.AcquireSlotTimeout)
	default:
		acquires.enqueue(o, &o.slot)
	}
	return o.slot.isHeld()
}

// admitWrite reports whether e may send its write now. If not,
// startWaitingWrites advances e later.
func (l *Layer) admitWrite(e *entry) bool {
	switch w, writes := e.work, &l.admission.firstWrites; {
	case !e.hasCommitted() || e.version.Sequence == e.sequence:
		return true
	case w.slot.isHeld(), w.slot.isWaiting:
	case writes.hasFreeSlot(l.config.MaxConcurrentFirstWrites):
		writes.hold(&w.slot, l.now.Monotonic+l.config.CommitSlotTimeout)
	default:
		writes.enqueue(e, &w.slot)
	}
	return e.work.slot.isHeld()
}

// admitLoad starts or queues the load of a granted record.
func (l *Layer) admitLoad(e *entry) {
	if loads := &l.admission.loads; loads.hasFreeSlot(l.config.MaxConcurrentLoads) {
		l.startLoad(e)
	} else {
		if len(loads.waiting) == 0 {
			l.admission.peakLoadBacklog = 0
		}
		loads.enqueue(e, &e.work.slot)
		l.admission.peakLoadBacklog = max(l.admission.peakLoadBacklog, len(loads.waiting))
	}
}

func (l *Layer) startLoad(e *entry) {
	l.admission.loads.hold(&e.work.slot, l.now.Monotonic+l.config.CommitSlotTimeout)
	l.replicator.Load(e.key, e.sequence)
}

// admitWaitingWork fills the slots that have become free.
func (l *Layer) admitWaitingWork() {
	l.startWaitingWrites()
	l.startWaitingLoads()
	l.startWaitingAcquires()
}

func (l *Layer) tickAdmission() {
	l.admission.acquires.releaseExpired(l.now.Monotonic)
	l.admission.loads.releaseExpired(l.now.Monotonic)
	l.admission.firstWrites.releaseExpired(l.now.Monotonic)
	l.admitWaitingWork()
}

func (l *Layer) startWaitingWrites() {
	for writes := &l.admission.firstWrites; ; {
		switch e, found := writes.dequeue(l.config.MaxConcurrentFirstWrites); {
		case !found:
			return
		case e.work != nil:
			writes.hold(&e.work.slot, l.now.Monotonic+l.config.CommitSlotTimeout)
			l.advanceWork(e)
		}
	}
}

func (l *Layer) startWaitingLoads() {
	for {
		switch e, found := l.admission.loads.dequeue(l.getLoadLimit()); {
		case !found:
			return
		case e.work == nil: // The record has left.
		case slices.ContainsFunc(e.work.queued, func(j job) bool { return !j.isAbandoned() }):
			l.startLoad(e)
		default:
			l.giveUpRecord(e)
		}
	}
}

func (l *Layer) startWaitingAcquires() {
	for {
		o, found := l.admission.acquires.dequeue(l.getAcquireLimit())
		if !found {
			return
		}
		if !o.slot.isWaiting {
			continue
		}
		l.admission.acquires.hold(&o.slot, l.now.Monotonic+l.config.AcquireSlotTimeout)
		l.failExpiringAcquires(o)
		l.advanceOrigin(o)
		if o.lookupID == 0 {
			o.slot.release()
		}
	}
}

// failExpiringAcquires drops the acquires that would time out in flight. In a
// long overload every acquire reaches the head of the queue just before its
// deadline, so all the work would otherwise be wasted.
func (l *Layer) failExpiringAcquires(o *origin) {
	const minRemainingDivisor = 5
	for _, t := range o.queue {
		if t.isDone() {
			continue
		}
		if t.request.Action != Acquire || t.deadline-l.now.Monotonic >= (t.deadline-t.submittedAt)/minRemainingDivisor {
			return
		}
		l.stats.Refusals++
		l.failTask(t, "the acquire waited behind others until its timeout was near")
	}
}

// CountRefusal adds a request that the node refused before Submit to Stats.Refusals.
func (l *Layer) CountRefusal() { l.stats.Refusals++ }
