package owner

import (
	"cmp"
	"slices"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/model/versioned"
)

// This file carries handles and requests from one incarnation to the next (H7, H8).

// Close ends the incarnation (M5). Its handles become unverified, and requests
// that may have been applied fail (H8). It returns the others in order of
// submission, with their remaining timeouts, for the next incarnation.
func (shard *Shard) Close() []*Request {
	if !shard.beginCall() {
		return nil
	}
	shard.closed.Store(true)
	shard.intake.claimAll()
	const reason = "the node has left the cluster"
	shard.tasks.all.VisitAll(func(t *task) {
		if t.inDoubt || t.hasEndedHandle {
			shard.failTask(t, reason)
		}
	})
	unapplied := shard.takeUnappliedRequests()
	shard.tasks.all.VisitAll(func(t *task) { shard.failTask(t, reason) })

	shard.process.maxAbsence, shard.process.lastMap = shard.config.addDrift(shard.config.GracePeriod), shard.clusterMap
	shard.process.RestartAbsence(shard.now.Monotonic)
	if shard.drain != nil {
		shard.drain.queueTokens()
	}
	shard.pipelines.VisitAll(func(p *pipeline) {
		shard.handles.keepCopy(p.entry)
		shard.removeEntry(p.entry)
	})
	shard.handles.unverified.addFormer(&shard.handles)
	return unapplied
}

// startLoad reuses the committed copy that an unverified handle has kept, if that is still the voters' (H26).
func (shard *Shard) startLoad(e *entry) {
	var kept *versioned.Copy
	if h := shard.handles.unverified.findKey(e.key); h != nil {
		kept = h.kept
	}
	if isDelayed := shard.replicator.Load(e.key, e.sequence, e.pipeline.grantedEntries, kept); isDelayed {
		e.pipeline.slot.Release() // The loads of other sets can use it (B18).
	}
}

// takeUnappliedRequests leaves out those that a later request for their key has
// overtaken, since they would now run after it. A skipped one (B3) may have been.
func (shard *Shard) takeUnappliedRequests() (unapplied []*Request) {
	for _, t := range slices.SortedFunc(slices.Values(shard.tasks.all), func(a, b *task) int { return cmp.Compare(a.serial, b.serial) }) {
		request, e := t.request, shard.entries.find(t.request.Key)
		isOvertaken := !request.Unordered && (t.isSkipped || e != nil && e.pipeline != nil && e.pipeline.answeredSerial > t.serial)
		if !request.isInternal && !isOvertaken && t.deadline > shard.now.Monotonic {
			request.Timeout = t.deadline - shard.now.Monotonic
			unapplied = append(unapplied, shard.tasks.remove(t))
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

// isProbablyMember reports whether the last sign of membership is too recent for an expulsion.
func (shard *Shard) isProbablyMember() bool {
	return shard.now.Monotonic-shard.membershipSeenAt < shard.config.RetryInterval
}

// holdWriteWithoutLease makes a write wait for a confirmation while the node has no
// lease, as after a pause. If the node turns out to be expelled, the write has not
// been sent, and can wait for the next incarnation instead of failing as unknown (H8).
// Leases also lapse in overload, so writes do not wait while others keep committing.
func (shard *Shard) holdWriteWithoutLease(p *pipeline, t *task) {
	if shard.host.HasLease(shard.now) {
		shard.membershipSeenAt = shard.now.Monotonic
	}
	if shard.isProbablyMember() || t == nil || t.isDone() || p.isLoading || p.awaitsConfirmation || p.turn.holder != 0 {
		return
	}
	if t.request.GetAction() == clientapi.Release || t.request.GetAction() == clientapi.Execute && !record.AreReadOnly(t.request.GetOperations()) {
		p.awaitsConfirmation, p.unconfirmed = true, append(p.unconfirmed, job{})
	}
}
