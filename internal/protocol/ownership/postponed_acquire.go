package ownership

import "slices"

// maxPostponedAttempts bounds how long the requests for a key wait behind a postponed acquire.
const maxPostponedAttempts = 20

// postponeAcquire returns the acquire t to its origin, and reports whether it could. The process of
// the provisional token decides within a round trip of its report, so a later attempt gets an answer (H22).
// The local requests that wait behind t follow it, which keeps their order.
func (l *Layer) postponeAcquire(p *pipeline, t *task) bool {
	if t.postponedCount++; t.request.resumed != nil || t.postponedCount >= maxPostponedAttempts || !l.isHolderPresent(p) {
		return false
	}
	o := l.getOrigin(p.entry.key)
	if o.forward != nil {
		return false // The record is leaving, and later requests may have run elsewhere.
	}
	if o.lookupID != 0 && (o.purpose != purposeAcquire || o.acquirer != t) {
		// This cancels the attempt of a later request, as its retry would (O5).
		// No message is deferred for it, because it began after the record had arrived.
		o.lookupID, o.deferred = 0, nil
		o.slot.Release()
	}
	postponed := []*task{t}
	p.queued = slices.DeleteFunc(p.queued, func(j job) bool {
		isFollower := j.task != nil && !j.task.isDone() && !j.task.request.isInternal
		if isFollower {
			postponed = append(postponed, j.task)
		}
		return isFollower
	})
	o.queue, o.pausedUntil = append(postponed, o.queue...), l.now.Monotonic+l.config.getRetryPause()
	l.updateOriginSet(o)
	return true
}
