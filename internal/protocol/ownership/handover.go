package ownership

import (
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
)

// This file is the owner's side of a transfer (O2, O4, O5).

func (l *Layer) handleTransfer(message *lookup.Transfer) {
	if !l.isCurrentTerm(message.Claim.Key, message.NewSequence) {
		return
	}
	switch e := l.entries.find(message.Claim.Key); {
	case e == nil:
		if !l.origins.deferUntilOwned(message.Claim, message) {
			l.answerTransfer(message, lookup.TransferReleased)
		}
	case e.sequence >= message.NewSequence:
		l.answerTransfer(message, lookup.TransferReleased)
	case e.contention != nil && e.contention.refusedSequence >= message.NewSequence:
		l.answerTransfer(message, lookup.TransferRefused)
	case e.pipeline == nil || e.pipeline.transfer == nil:
		p := l.startPipeline(e)
		if p.transfer = message; !p.isLeaving {
			p.abandonAt = l.now.Monotonic + l.config.DeferredTransferTimeout
		}
		l.advancePipeline(e)
	}
}

func (l *Layer) answerTransfer(message *lookup.Transfer, result lookup.TransferResult) {
	key := message.Claim.Key
	answered := &lookup.TransferAnswer{Key: key, NewSequence: message.NewSequence, Result: result, Hops: message.Attempt.Hops + 1}
	if result == lookup.TransferRefused {
		// The home awaits no earlier transfer than the last that was refused.
		answered.Refusal = l.entries.find(key).contention.refusal
	}
	l.host.Send(l.findPartition(key).Home, answered)
}

// decideTransfer accepts or refuses a deferred transfer, once the node has
// finished its own load and acquire. Otherwise contenders could take the record
// from each other for ever without one of them using it (O5).
func (l *Layer) decideTransfer(e *entry) {
	p := e.pipeline
	if p.transfer == nil || p.isLeaving || !e.hasCommitted() || p.hasAcquirer() {
		return
	}
	refused := l.checkTransfer(e, p.transfer)
	if refused.Cause == lookup.NotRefused {
		l.stopServing(e)
		return
	}
	l.refuseTransfer(e, refused)
}

func (l *Layer) refuseTransfer(e *entry, refused lookup.Refusal) {
	p, contended := e.pipeline, e.startContention(l.now.Monotonic)
	contended.refusedSequence, contended.refusal = p.transfer.NewSequence, refused
	l.answerTransfer(p.transfer, lookup.TransferRefused)
	p.transfer, p.abandonAt = nil, 0
}

func (p *pipeline) hasAcquirer() bool { return p.acquirer != nil && !p.acquirer.isDone() }

// stopServing runs the jobs that the record has accepted, and takes no more. The
// record leaves once its writes have committed, and keeps its handle until then (H20).
func (l *Layer) stopServing(e *entry) {
	p := l.startPipeline(e)
	if !p.isLeaving {
		p.stoppedAt, p.abandonAt = l.now.Monotonic, l.now.Monotonic+l.config.HandoverTimeout
	}
	p.isLeaving, p.turn = true, turnState{}
	e.readable.setVisible(false)
	l.runQueuedJobs(e)
}

// releaseOwnership hands the record over, or else releases it. If its writes have
// not committed, the next owner must load it (O4). A dirty record stays until its flush,
// because no home would ask a member for its log (L5).
func (l *Layer) releaseOwnership(e *entry) {
	if l.replicator.Flush(e.key) {
		l.stopServing(e)
		if e.pipeline.abandonAt = l.now.Monotonic; e.pipeline.transfer != nil && l.drain == nil && l.isFlushBlocked(e) {
			l.refuseTransfer(e, lookup.Refusal{Cause: lookup.RefusedWithoutLease})
			l.resumeServing(e)
		}
		return
	}
	message, committed, isIdle := e.pipeline.transfer, e.getCommitted(), e.pipeline.isIdle()
	isUndelivered := e.handle != nil && e.handle.isUndelivered.Load()
	l.removeEntry(e)
	switch {
	case message == nil:
		l.stats.Releases++
		l.reporter.SendDisowns(lookup.Claim{Key: e.key, Sequence: e.sequence})
	case l.drain != nil && l.drain.isAbrupt:
		l.answerTransfer(message, lookup.TransferReleased)
	case isIdle:
		l.stats.MovesOut++
		l.host.Send(message.Attempt.Origin, &lookup.Handover{
			Key: e.key, Attempt: message.Attempt.AddHop(), Sequence: message.NewSequence,
			Copy: committed, RecentMoves: e.countMove(message.Purpose), IsUndelivered: isUndelivered,
		})
		l.answerTransfer(message, lookup.TransferHandedOver)
	default:
		l.answerTransfer(message, lookup.TransferReleased)
	}
}

// findSuccessor returns the process to which e is being transferred, or 0.
func (l *Layer) findSuccessor(e *entry) clustermap.Incarnation {
	if e.pipeline == nil || e.pipeline.transfer == nil || !l.clusterMap.IsMember(e.pipeline.transfer.Attempt.Origin) {
		return 0
	}
	return l.clusterMap.FindMember(e.pipeline.transfer.Attempt.Origin).GetProcess()
}

// isFlushBlocked reports whether the flush of e, which is leaving, waits for failed voters (L5).
// Without a lease, the map may not show their failure.
func (l *Layer) isFlushBlocked(e *entry) bool {
	return l.lacksQuorum(e.key) || l.now.Monotonic >= e.pipeline.stoppedAt+l.config.RequestTimeout && !l.host.HasLease(l.now)
}

// resumeServing undoes stopServing. No home may still expect the record to leave.
func (l *Layer) resumeServing(e *entry) {
	p := e.pipeline
	p.transfer, p.isLeaving, p.abandonAt = nil, false, 0
	e.publishCommitted()
	l.runJob(e, job{})
}

// cancelOldTransfers keeps the records that were about to leave under an ended
// home term, because the node has reported them to the new home (O8).
func (l *Layer) cancelOldTransfers() {
	l.pipelines.VisitAll(func(p *pipeline) {
		if e := p.entry; p.transfer != nil && !l.isCurrentTerm(e.key, p.transfer.NewSequence) {
			l.resumeServing(e)
		}
	})
}
