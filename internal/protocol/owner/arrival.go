package owner

import (
	"slices"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
	"github.com/roamkv/roamkv/internal/protocol/session"
)

// This file takes the records that a lookup brings, and runs the requests that waited for them (O2, O4, O5).

func (shard *Shard) handleAnswer(message *lookup.Answer) {
	shard.stats.MaxHops = max(shard.stats.MaxHops, int(message.Attempt.Hops))
	switch message.AnswerKind {
	case lookup.AnswerLocated:
		shard.locator.handleLocated(message)
		return
	case lookup.AnswerExecuted:
		shard.origins.handleExecuted(message)
		return
	}
	o := shard.origins.findOutstanding(message.Key, message.Attempt.ID)
	if o == nil {
		return
	}
	if message.AnswerKind == lookup.AnswerGranted {
		shard.handleGrant(o, message.Sequence, message.Entries)
		return
	}
	shard.origins.handleRefusal(o, message)
}

func (shard *Shard) handleHandover(from clustermap.Incarnation, message *lookup.Handover) {
	o := shard.origins.findOutstanding(message.Key, message.Attempt.ID)
	if o == nil || !shard.isCurrentTerm(message.Key, message.Sequence) {
		return
	}
	shard.stats.MovesIn++
	if o.purpose != lookup.PurposeAcquire {
		shard.stats.ImplicitMovesIn++
	}
	shard.stats.MaxHops = max(shard.stats.MaxHops, int(message.Attempt.Hops))
	e := shard.addEntry(o.key, message.Sequence)
	if message.RecentMoves > 0 {
		e.startContention(shard.now.Monotonic).recentMoves = message.RecentMoves
	}
	if shard.rewrites.predatesLoss(e.partition, message.Attempt.ID) {
		shard.rewrites.markUnstored(e)
	}
	shard.setCommitted(e, &message.Copy)
	if o.purpose == lookup.PurposeAcquire {
		o.slot.MoveTo(&shard.startPipeline(e).slot)
		shard.tasks.traceHandover(o.acquirer, from)
	}
	if session.IsAttached(e.holder) {
		p := shard.startPipeline(e)
		p.unreportedProcess, p.unreportedLimit = session.DecodeAttachment(e.holder)
		p.isTokenUndelivered, p.isTokenDelivered = message.IsUndelivered, message.IsDelivered
	}
	shard.finalizeToken(e)
	shard.acceptRecord(o, e)
	if e.pipeline != nil {
		shard.advancePipeline(e)
	}
}

// handleGrant takes a record that no owner handed over, and loads it (O4).
func (shard *Shard) handleGrant(o *origin, sequence uint64, entries string) {
	if !shard.isCurrentTerm(o.key, sequence) {
		return
	}
	shard.stats.Loads++
	shard.tasks.traceGrant(o.acquirer)
	e := shard.addEntry(o.key, sequence)
	shard.startPipeline(e).isLoading = true
	e.pipeline.grantedEntries, e.pipeline.grantedAt = entries, shard.now.Monotonic
	if shard.admitter.admitLoad(o, e) {
		shard.startLoad(e)
	}
	o.dissolveForward()
	shard.acceptRecord(o, e)
}

// acceptRecord runs the requests that waited for e.
func (shard *Shard) acceptRecord(o *origin, e *entry) {
	o.timer, o.refusalCount = lookup.RetryTimer{}, 0
	if o.purpose == lookup.PurposeAcquire {
		o.queue = slices.DeleteFunc(o.queue, func(t *task) bool { return t == o.acquirer })
		shard.runJob(e, job{task: o.acquirer})
	}
	shard.origins.endAttempt(o)
}

// runLocalTasks starts the tasks at the head of the queue that need no lookup,
// with one commit for all. It returns false if they must wait for a slot.
func (shard *Shard) runLocalTasks(o *origin) (isAdmitted bool) {
	e := shard.entries.findServing(o.key)
	shard.batchedEntry, isAdmitted = e, true
	for o.dropCompletedTasks() {
		isAdmitted = !shard.admitter.needsLocalSlot(o.queue[0]) || shard.admitter.admitLocalTasks(o)
		if !isAdmitted || !shard.runWithoutLookup(o.queue[0]) {
			break
		}
		o.queue[0], o.queue = nil, o.queue[1:]
	}
	shard.batchedEntry = nil
	if e != nil && e.pipeline != nil {
		shard.advancePipeline(e)
	}
	return isAdmitted
}
