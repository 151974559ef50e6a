package ownership

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
)

// This file carries handles and requests from one incarnation to the next (H6 to H8).

// UnverifiedHandles holds the handles that were current when their incarnation
// ended. A process has one, which it passes to each of its layers and guards with
// the same lock. The zero value is empty.
type UnverifiedHandles struct {
	byKey map[string]*unverifiedHandle
	// queue is ordered by deadline, and then by urgency. An element that has left
	// byKey stays until it reaches the head.
	queue []*unverifiedHandle
}

type unverifiedHandle struct {
	*Handle
	// deadline is monotonic.
	deadline time.Duration
	// isResuming is set while the handle's one resume is in progress.
	isResuming bool
}

// Len returns the number of handles.
func (u *UnverifiedHandles) Len() int { return len(u.byKey) }

// Contains reports whether the handle with token may still resume.
func (u *UnverifiedHandles) Contains(key string, token uint64) bool { return u.find(key, token) != nil }

func (u *UnverifiedHandles) find(key string, token uint64) *unverifiedHandle {
	if h := u.byKey[key]; h != nil && h.token == token {
		return h
	}
	return nil
}

func (u *UnverifiedHandles) isPending(h *unverifiedHandle) bool { return u.byKey[h.key] == h }

// End ends the handle with token, and reports whether it was unverified.
func (u *UnverifiedHandles) End(key string, token uint64, reason clientapi.LossReason) bool {
	h := u.find(key, token)
	if h != nil {
		u.remove(h)
		h.end(reason)
	}
	return h != nil
}

func (u *UnverifiedHandles) remove(h *unverifiedHandle) {
	if delete(u.byKey, h.key); len(u.byKey) == 0 {
		*u = UnverifiedHandles{}
	}
}

// EndAll ends every handle.
func (u *UnverifiedHandles) EndAll(reason clientapi.LossReason) { u.endUntil(math.MaxInt64, reason) }

// Expire ends the handles that have been unverified for a whole grace period.
func (u *UnverifiedHandles) Expire(now time.Duration) { u.endUntil(now, clientapi.Expired) }

func (u *UnverifiedHandles) endUntil(deadline time.Duration, reason clientapi.LossReason) {
	for len(u.queue) > 0 && (u.queue[0].deadline <= deadline || !u.isPending(u.queue[0])) {
		h := u.queue[0]
		u.queue[0], u.queue = nil, u.queue[1:]
		if u.isPending(h) {
			u.End(h.key, h.token, reason)
		}
	}
}

// suspendHandle makes the handle of e unverified, if it has one.
func (l *Layer) suspendHandle(e *entry) {
	if e.handle == nil {
		return
	}
	driftMargin := time.Duration(float64(l.config.GracePeriod) * l.config.MaxClockDrift)
	u, h := l.unverified, &unverifiedHandle{Handle: l.takeHandle(e), deadline: l.now.Monotonic + l.config.GracePeriod + driftMargin}
	if u.byKey == nil {
		u.byKey = map[string]*unverifiedHandle{}
	}
	u.byKey[h.key], u.queue = h, append(u.queue, h)
	l.resumeSweep.waiting = append(l.resumeSweep.waiting, h)
}

// Close ends the incarnation (M5). Its handles become unverified, and requests
// that may have been applied fail (H8). It returns the others in order of
// submission, with their remaining timeouts, for the next incarnation.
func (l *Layer) Close() []*Request {
	if !l.beginCall() {
		return nil
	}
	l.closed.Store(true)
	const reason = "the node has left the cluster"
	l.tasks.visitAll(func(t *task) {
		if t.inDoubt || t.hasEndedHandle || t.hasReplacedToken {
			l.failTask(t, reason)
		}
	})
	unapplied := l.takeUnappliedRequests()
	l.tasks.visitAll(func(t *task) { l.failTask(t, reason) })

	l.suspendUrgentHandles()
	l.entrySet.visitAll(l.removeEntry)
	return unapplied
}

// suspendUrgentHandles puts first in the sweep the handles whose idle timeout or own
// grace period ends their token early.
func (l *Layer) suspendUrgentHandles() {
	type urgentEntry struct {
		*entry
		milliseconds int64
	}
	var urgent []urgentEntry
	usual := l.config.GracePeriod.Milliseconds()
	for _, e := range l.entrySet {
		if e.handle == nil {
			continue
		}
		gracePeriod := cmp.Or(decodeMetadata(e.metadata).Token.Options.GracePeriod, l.config.GracePeriod)
		if milliseconds := min(gracePeriod.Milliseconds(), cmp.Or(e.readable.get().IdleTimeout(), usual)); milliseconds < usual {
			urgent = append(urgent, urgentEntry{e, milliseconds})
		}
	}
	slices.SortFunc(urgent, func(a, b urgentEntry) int { return cmp.Compare(a.milliseconds, b.milliseconds) })
	for _, e := range urgent {
		l.suspendHandle(e.entry)
	}
}

// takeUnappliedRequests leaves out those that a later request for their key has
// overtaken, since they would now run after it. A skipped one (B3) may have been.
func (l *Layer) takeUnappliedRequests() (unapplied []*Request) {
	for _, t := range slices.SortedFunc(slices.Values(l.tasks), func(a, b *task) int { return cmp.Compare(a.serial, b.serial) }) {
		request, e := t.request, l.findEntry(t.request.Key)
		isOvertaken := !request.Unordered && (t.isSkipped || e != nil && e.pipeline != nil && e.pipeline.answeredSerial > t.serial)
		if !request.isInternal && !isOvertaken && t.deadline > l.now.Monotonic {
			request.Timeout = t.deadline - l.now.Monotonic
			unapplied = append(unapplied, l.removeTask(t))
		}
	}
	return unapplied
}

// recordAnswer notes that t, which has run on e or may have, is returning to its client.
func (e *entry) recordAnswer(t *task) {
	if e != nil && e.pipeline != nil {
		e.pipeline.answeredSerial = max(e.pipeline.answeredSerial, t.serial)
	}
}

// findAwaitedHandle returns the unverified handle for which t must wait, or nil (H7).
func (l *Layer) findAwaitedHandle(t *task) *unverifiedHandle {
	if t.request.Action != clientapi.Execute {
		return nil
	}
	return l.unverified.find(t.request.Key, t.request.Token)
}

// awaitResume reports whether the first task of o waits for a resume that has
// left the queue. If it needs one that has not begun, that becomes the first task.
func (l *Layer) awaitResume(o *origin) bool {
	h := l.findAwaitedHandle(o.queue[0])
	if h == nil || h.isResuming {
		return h != nil
	}
	h.isResuming = true
	request := &Request{Action: clientapi.Acquire, Key: h.key, Condition: clientapi.Condition{Token: h.token}, resumed: h, isInternal: true}
	// After a shorter timeout, the resume would lose its position and its work (B3).
	request.Timeout = max(h.deadline-l.now.Monotonic, l.config.RequestTimeout)
	request.Done = func(*Request) {
		h.isResuming = false
		if fenced, isFenced := errors.AsType[*fencedError](request.Err); isFenced {
			l.unverified.End(h.key, h.token, fenced.reason)
		}
		l.resumedKeys = append(l.resumedKeys, h.key)
	}
	o.queue = slices.Insert(o.queue, 0, l.addTask(request))
	return false
}

// advanceResumes runs the calls whose resume has ended, and continues the sweep.
// The sweep makes an empty call through each handle, which resumes it like any
// first use. Its window keeps it from delaying the handles that clients wait for.
func (l *Layer) advanceResumes() {
	for len(l.resumedKeys) > 0 {
		o := l.origins[l.resumedKeys[0]]
		if l.resumedKeys = l.resumedKeys[1:]; o != nil {
			l.endSweepCall(o)
			l.advanceOrigin(o)
		}
	}
	if sweep := &l.resumeSweep; len(sweep.waiting) > 0 {
		sweep.startWaiting(l.unverified.isPending, func(h *unverifiedHandle) {
			if l.unverified.isPending(h) {
				l.startEmptyCall(&sweep.window, h.key, h.token, func() { sweep.waiting = append(sweep.waiting, h) })
			}
		})
	}
}

// endSweepCall completes the sweep's call on a handle that is no longer unverified.
// It would otherwise hold its slot while it waits behind the node's writes.
func (l *Layer) endSweepCall(o *origin) {
	for _, t := range o.queue {
		if !t.isDone() && t.request.isInternal && t.request.Token != 0 && l.findAwaitedHandle(t) == nil {
			l.completeTask(t, nil)
		}
	}
}

// isProbablyMember reports whether the last sign of membership is too recent for an expulsion.
func (l *Layer) isProbablyMember() bool {
	return l.now.Monotonic-l.membershipSeenAt < l.config.RetryInterval
}

// holdWriteWithoutLease makes a write wait for a confirmation while the node has no
// lease, as after a pause. If the node turns out to be expelled, the write has not
// been sent, and can wait for the next incarnation instead of failing as unknown (H8).
// Leases also lapse in overload, so writes do not wait while others keep committing.
func (l *Layer) holdWriteWithoutLease(p *pipeline, t *task) {
	if l.host.HasLease(l.now) {
		l.membershipSeenAt = l.now.Monotonic
	}
	if l.isProbablyMember() || t == nil || t.isDone() || p.isLoading || p.awaitsConfirmation || p.turn.holder != 0 {
		return
	}
	if t.request.Action == clientapi.Release || t.request.Action == clientapi.Execute && !isReadOnly(t.request.Operations) {
		p.awaitsConfirmation, p.unconfirmed = true, append(p.unconfirmed, job{})
	}
}
