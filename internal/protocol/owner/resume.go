package owner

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
func (shard *Shard) awaitResume(o *origin) bool {
	h := shard.handles.findAwaitedHandle(o.queue[0])
	if h == nil {
		return shard.handles.awaitsHandle(o.queue[0])
	}
	// After most transfers the report ends the handle, and saves a refused resume (H20).
	awaitsReport := h.recordLeftAt != 0 && shard.now.Monotonic < h.recordLeftAt+shard.config.RetryInterval
	return h.resume != nil || awaitsReport || !shard.queueResume(o, h)
}

// awaitsResumeCommit reports whether o can do nothing until a resume that has its record
// ends. It needs no ticks until then, of which thousands would occupy a slow node.
func (shard *Shard) awaitsResumeCommit(o *origin) bool {
	if o.lookupID != 0 || o.forward != nil || !o.dropCompletedTasks() {
		return false
	}
	h := shard.handles.findAwaitedHandle(o.queue[0])
	return h != nil && h.resume != nil
}

// queueResume makes the resume of h the first task of o. After its drain period a node takes no
// record back: it ends h instead, and returns false.
func (shard *Shard) queueResume(o *origin, h *unverifiedHandle) bool {
	if shard.drain != nil && shard.drain.getRemainingTime(shard.now.Monotonic) == 0 {
		shard.drain.drainUnverifiedHandle(h)
		return false
	}
	// After a timeout, the resume would lose its position and its work (H17).
	request := &Request{Key: h.key, Payload: &Acquire{Condition: clientapi.Condition{Token: h.token}, resumed: h}, Timeout: clientapi.MaxDuration}
	h.resume = shard.tasks.addInternal(request, func(err error) {
		h.resume = nil
		if fenced, isFenced := errors.AsType[*fencedError](err); isFenced {
			shard.process.endReplacedHandle(h, fenced.reason, 0)
		} else if err != nil {
			shard.handles.sweep.awaitReport(h, shard.now.Monotonic)
			shard.handles.unverified.changed = append(shard.handles.unverified.changed, h)
		}
	})
	o.queue = slices.Insert(o.queue, 0, h.resume)
	return true
}

// shareResumeCommit runs when the resume of h has attached its token in the latest state
// of p. It moves the calls that wait for h behind the resume, so that one write commits all (H17).
func (shard *Shard) shareResumeCommit(p *pipeline, h *unverifiedHandle) {
	for o := shard.origins.byKey[h.key]; o != nil && o.dropCompletedTasks() && shard.handles.findAwaitedHandle(o.queue[0]) == h; {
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

func (shard *Shard) tickHandles() {
	if shard.host.HasLease(shard.now) {
		shard.process.lastLeaseAt = shard.now.Monotonic
	}
	shard.reclaims.tick()
	shard.handles.sweep.scheduleHandles(shard.reclaims.getListingLimit())
	// By then the next owner has committed, or a transfer no longer waits for it (O5).
	shard.handles.sweep.tick(shard.now.Monotonic-shard.config.DeferredTransferTimeout, shard.config.Shard)
	shard.tokenReporter.tick()
	shard.process.queueDueProofs(shard.now.Monotonic)
}

// advanceResumes runs the calls whose handle has resumed or ended, and continues the sweep.
func (shard *Shard) advanceResumes() {
	for len(shard.handles.unverified.changed) > 0 {
		h := collections.TakeFirst(&shard.handles.unverified.changed)
		if h.resume != nil && !shard.handles.unverified.isPending(h) {
			shard.tasks.complete(h.resume, nil)
		}
		shard.intake.passResumeToOrigin(h.key)
		if o := shard.origins.byKey[h.key]; o != nil {
			shard.origins.advance(o)
		}
	}
	for len(shard.handles.sweep.urgent) > 0 && shard.scheduler.CountFreeSlots(admission.Sweeps) > 0 {
		if h := collections.TakeFirst(&shard.handles.sweep.urgent); h.resume == nil && shard.handles.unverified.isPending(h) {
			shard.startSweptResume(h)
		}
	}
}

func (shard *Shard) startSweptResume(h *unverifiedHandle) {
	o := shard.origins.get(h.key)
	if shard.queueResume(o, h) && !shard.lacksQuorum(h.key) {
		shard.admitter.holdUntilDone(h.resume, admission.Sweeps)
	}
	shard.origins.advance(o)
}
