package ownership

import (
	"slices"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
	"github.com/roamkv/roamkv/internal/protocol/session"
)

// This file takes the records that a lookup brings, and runs the requests that waited for them (O2, O4, O5).

func (l *Layer) handleAnswer(message *lookup.Answer) {
	l.stats.MaxHops = max(l.stats.MaxHops, int(message.Attempt.Hops))
	switch message.AnswerKind {
	case lookup.AnswerLocated:
		l.locator.handleLocated(message)
		return
	case lookup.AnswerExecuted:
		l.origins.handleExecuted(message)
		return
	}
	o := l.origins.findOutstanding(message.Key, message.Attempt.ID)
	if o == nil {
		return
	}
	if message.AnswerKind == lookup.AnswerGranted {
		l.handleGrant(o, message.Sequence, message.Entries)
		return
	}
	l.origins.handleRefusal(o, message)
}

func (l *Layer) handleHandover(from clustermap.Incarnation, message *lookup.Handover) {
	o := l.origins.findOutstanding(message.Key, message.Attempt.ID)
	if o == nil || !l.isCurrentTerm(message.Key, message.Sequence) {
		return
	}
	l.stats.MovesIn++
	if o.purpose != lookup.PurposeAcquire {
		l.stats.ImplicitMovesIn++
	}
	l.stats.MaxHops = max(l.stats.MaxHops, int(message.Attempt.Hops))
	e := l.addEntry(o.key, message.Sequence)
	if message.RecentMoves > 0 {
		e.startContention(l.now.Monotonic).recentMoves = message.RecentMoves
	}
	l.setCommitted(e, &message.Copy)
	if o.purpose == lookup.PurposeAcquire {
		o.slot.MoveTo(&l.startPipeline(e).slot)
		l.tasks.traceHandover(o.acquirer, from)
	}
	if session.IsAttached(e.holder) {
		p := l.startPipeline(e)
		p.unreportedProcess, p.unreportedLimit = session.DecodeAttachment(e.holder)
		p.isTokenUndelivered = message.IsUndelivered
	}
	l.finalizeToken(e)
	l.acceptRecord(o, e)
	if e.pipeline != nil {
		l.advancePipeline(e)
	}
}

// handleGrant takes a record that no owner handed over, and loads it (O4).
func (l *Layer) handleGrant(o *origin, sequence uint64, entries string) {
	if !l.isCurrentTerm(o.key, sequence) {
		return
	}
	l.stats.Loads++
	l.tasks.traceGrant(o.acquirer)
	e := l.addEntry(o.key, sequence)
	l.startPipeline(e).isLoading = true
	e.pipeline.grantedEntries, e.pipeline.grantedAt = entries, l.now.Monotonic
	if l.admitter.admitLoad(o, e) {
		l.replicator.Load(e.key, e.sequence, entries)
	}
	o.dissolveForward()
	l.acceptRecord(o, e)
}

// acceptRecord runs the requests that waited for e.
func (l *Layer) acceptRecord(o *origin, e *entry) {
	o.timer, o.refusalCount = lookup.RetryTimer{}, 0
	if o.purpose == lookup.PurposeAcquire {
		o.queue = slices.DeleteFunc(o.queue, func(t *task) bool { return t == o.acquirer })
		l.runJob(e, job{task: o.acquirer})
	}
	l.origins.endAttempt(o)
}

// runLocalTasks starts the tasks at the head of the queue that need no lookup,
// with one commit for all. It returns false if they must wait for a slot.
func (l *Layer) runLocalTasks(o *origin) (isAdmitted bool) {
	e := l.entries.findServing(o.key)
	l.batchedEntry, isAdmitted = e, true
	for o.dropCompletedTasks() {
		isAdmitted = !l.admitter.needsLocalSlot(o.queue[0]) || l.admitter.admitLocalTasks(o)
		if !isAdmitted || !l.runWithoutLookup(o.queue[0]) {
			break
		}
		o.queue[0], o.queue = nil, o.queue[1:]
	}
	l.batchedEntry = nil
	if e != nil && e.pipeline != nil {
		l.advancePipeline(e)
	}
	return isAdmitted
}
