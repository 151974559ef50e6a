package ownership

import (
	"errors"
	"slices"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/protocol/admission"
	"github.com/roamkv/roamkv/internal/protocol/session"
	"github.com/roamkv/roamkv/internal/support/collections"
)

// This file resumes unverified handles, and holds back their calls until then (H6, H7, H17).

// suspendHandle makes the handle of e unverified and returns it, or returns nil.
func (t *handleTable) suspendHandle(e *entry) *unverifiedHandle {
	if e.handle == nil {
		return nil
	}
	h := &unverifiedHandle{Handle: t.takeHandle(e), recordBytes: e.estimateSize()}
	_, h.absenceLimit = session.DecodeAttachment(e.holder)
	// No voter hints for the events while this process is present (N11).
	h.isUrgent = e.hasEvents
	t.unverified.add(h)
	return h
}

// findAwaitedHandle returns the unverified handle for which t must wait, or nil (H7).
func (t *handleTable) findAwaitedHandle(waiting *task) *unverifiedHandle {
	if waiting.request.GetAction() != clientapi.Execute {
		return nil
	}
	return t.unverified.find(waiting.request.Key, waiting.request.GetToken())
}

// awaitsHandle reports whether the handle of t is unverified, or will be once its record has left (H20).
func (t *handleTable) awaitsHandle(waiting *task) bool {
	if waiting.request.GetToken() == 0 {
		return false
	}
	if e := t.entries.find(waiting.request.Key); e != nil && e.hasHandle(waiting.request.GetToken()) {
		return !e.isServing()
	}
	return t.findAwaitedHandle(waiting) != nil
}

// awaitResume reports whether the first task of o must wait for its handle. If it
// needs a resume that has not begun, that becomes the first task.
func (l *Layer) awaitResume(o *origin) bool {
	h := l.handles.findAwaitedHandle(o.queue[0])
	if h == nil {
		return l.handles.awaitsHandle(o.queue[0])
	}
	// After most transfers the report ends the handle, and saves a refused resume (H20).
	awaitsReport := h.recordLeftAt != 0 && l.now.Monotonic < h.recordLeftAt+l.config.RetryInterval
	return h.resume != nil || awaitsReport || !l.queueResume(o, h)
}

// awaitsResumeCommit reports whether o can do nothing until a resume that has its record
// ends. It needs no ticks until then, of which thousands would occupy a slow node.
func (l *Layer) awaitsResumeCommit(o *origin) bool {
	if o.lookupID != 0 || o.forward != nil || !o.dropCompletedTasks() {
		return false
	}
	h := l.handles.findAwaitedHandle(o.queue[0])
	return h != nil && h.resume != nil
}

// queueResume makes the resume of h the first task of o. After its drain period a node takes no
// record back: it ends h instead, and returns false.
func (l *Layer) queueResume(o *origin, h *unverifiedHandle) bool {
	if l.drain != nil && l.drain.getRemainingTime(l.now.Monotonic) == 0 {
		l.drain.drainUnverifiedHandle(h)
		return false
	}
	// After a timeout, the resume would lose its position and its work (H17).
	request := &Request{Key: h.key, Payload: &Acquire{Condition: clientapi.Condition{Token: h.token}, resumed: h}, Timeout: clientapi.MaxDuration}
	h.resume = l.tasks.addInternal(request, func(err error) {
		h.resume = nil
		if fenced, isFenced := errors.AsType[*fencedError](err); isFenced {
			l.handles.unverified.End(h.key, h.token, fenced.reason)
		} else if err != nil {
			l.handles.sweep.awaitReport(h, l.now.Monotonic)
			l.handles.unverified.changed = append(l.handles.unverified.changed, h)
		}
	})
	o.queue = slices.Insert(o.queue, 0, h.resume)
	return true
}

// shareResumeCommit runs when the resume of h has attached its token in the latest state
// of p. It moves the calls that wait for h behind the resume, so that one write commits all (H17).
func (l *Layer) shareResumeCommit(p *pipeline, h *unverifiedHandle) {
	for o := l.origins.byKey[h.key]; o != nil && o.dropCompletedTasks() && l.handles.findAwaitedHandle(o.queue[0]) == h; {
		p.enqueue(job{task: collections.TakeFirst(&o.queue)})
	}
}

// isResuming reports whether the handle with token becomes current when the latest state
// of e, which may be nil, commits.
func (t *handleTable) isResuming(e *entry, token uint64) bool {
	if e == nil || e.pipeline == nil || !e.pipeline.isAttaching || !e.pipeline.hasAcquirer() {
		return false
	}
	h := t.unverified.find(e.key, token)
	return h != nil && h.resume == e.pipeline.acquirer
}

func (l *Layer) tickHandles() {
	if l.host.HasLease(l.now) {
		l.process.lastLeaseAt = l.now.Monotonic
	}
	// By then the next owner has committed, or a transfer no longer waits for it (O5).
	l.handles.sweep.tick(l.now.Monotonic - l.config.DeferredTransferTimeout)
	l.tokenReporter.tick()
}

// advanceResumes runs the calls whose handle has resumed or ended, and continues the sweep.
func (l *Layer) advanceResumes() {
	for len(l.handles.unverified.changed) > 0 {
		h := collections.TakeFirst(&l.handles.unverified.changed)
		if h.resume != nil && !l.handles.unverified.isPending(h) {
			l.tasks.complete(h.resume, nil)
		}
		if o := l.origins.byKey[h.key]; o != nil {
			l.origins.advance(o)
		}
	}
	for len(l.handles.sweep.urgent) > 0 && l.scheduler.CountFreeSlots(admission.Sweeps) > 0 {
		if h := collections.TakeFirst(&l.handles.sweep.urgent); h.resume == nil && l.handles.unverified.isPending(h) {
			l.startSweptResume(h)
		}
	}
}

func (l *Layer) startSweptResume(h *unverifiedHandle) {
	o := l.origins.get(h.key)
	if l.queueResume(o, h) && !l.lacksQuorum(h.key) {
		l.admitter.holdUntilDone(h.resume, admission.Sweeps)
	}
	l.origins.advance(o)
}
