package owner

import (
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
)

// This file is the owner's side of a transfer (O2, O4, O5).

func (shard *Shard) handleTransfer(message *lookup.Transfer) {
	if !shard.isCurrentTerm(message.Claim.Key, message.NewSequence) {
		return
	}
	switch e := shard.entries.find(message.Claim.Key); {
	case e == nil:
		if !shard.origins.deferUntilOwned(message.Claim, message) {
			shard.reclaims.cancelReclaim(message.Claim.Key)
			shard.answerTransfer(message, lookup.TransferReleased)
		}
	case e.sequence >= message.NewSequence:
		shard.answerTransfer(message, lookup.TransferReleased)
	case e.contention != nil && e.contention.refusedSequence >= message.NewSequence:
		shard.answerTransfer(message, lookup.TransferRefused)
	case e.pipeline == nil || e.pipeline.transfer == nil:
		p := shard.startPipeline(e)
		if p.transfer = message; !p.isLeaving {
			p.abandonAt = shard.now.Monotonic + shard.config.DeferredTransferTimeout
		}
		shard.advancePipeline(e)
	}
}

func (shard *Shard) answerTransfer(message *lookup.Transfer, result lookup.TransferResult) {
	key := message.Claim.Key
	answered := &shard.outgoing.transferAnswer
	*answered = lookup.TransferAnswer{Key: key, NewSequence: message.NewSequence, Result: result, Hops: message.Attempt.Hops + 1}
	if result == lookup.TransferRefused {
		// The home awaits no earlier transfer than the last that was refused.
		answered.Refusal = shard.entries.find(key).contention.refusal
	}
	shard.host.Send(shard.findPartition(key).Home, answered)
}

// decideTransfer accepts or refuses a deferred transfer, once the node has
// finished its own load and acquire. Otherwise contenders could take the record
// from each other for ever without one of them using it (O5).
func (shard *Shard) decideTransfer(e *entry) {
	p := e.pipeline
	if p.transfer == nil || p.isLeaving || !e.hasCommitted() || p.hasAcquirer() {
		return
	}
	refused := shard.checkTransfer(e, p.transfer)
	if refused.Cause == lookup.NotRefused {
		shard.stopServing(e)
		return
	}
	shard.refuseTransfer(e, refused)
}

func (shard *Shard) refuseTransfer(e *entry, refused lookup.Refusal) {
	p, contended := e.pipeline, e.startContention(shard.now.Monotonic)
	contended.refusedSequence, contended.refusal = p.transfer.NewSequence, refused
	shard.answerTransfer(p.transfer, lookup.TransferRefused)
	p.transfer, p.abandonAt = nil, 0
}

func (p *pipeline) hasAcquirer() bool { return p.acquirer != nil && !p.acquirer.isDone() }

// stopServing runs the jobs that the record has accepted, and takes no more. The
// record leaves once its writes have committed, and keeps its handle until then (H20).
func (shard *Shard) stopServing(e *entry) {
	p := shard.startPipeline(e)
	if !p.isLeaving {
		p.stoppedAt, p.abandonAt = shard.now.Monotonic, shard.now.Monotonic+shard.config.HandoverTimeout
	}
	p.isLeaving, p.turn = true, turnState{}
	e.readable.setVisible(false)
	shard.runQueuedJobs(e)
}

// releaseOwnership hands the record over, or else releases it. If its writes have
// not committed, the next owner must load it (O4). A dirty record stays until its flush,
// because no home would ask a member for its log (L5).
func (shard *Shard) releaseOwnership(e *entry) {
	if shard.replicator.Flush(e.key) {
		shard.stopServing(e)
		if e.pipeline.abandonAt = shard.now.Monotonic; e.pipeline.transfer != nil && shard.drain == nil && shard.isFlushBlocked(e) {
			shard.refuseTransfer(e, lookup.Refusal{Cause: lookup.RefusedWithoutLease})
			shard.resumeServing(e)
		}
		return
	}
	message, committed, isIdle := e.pipeline.transfer, e.getCommitted(), e.pipeline.isIdle()
	isUndelivered := e.handle != nil && e.handle.IsUndelivered()
	isDelivered := e.handle != nil && !isUndelivered
	shard.removeEntry(e)
	switch {
	case message == nil:
		shard.stats.Releases++
		shard.reporter.SendDisowns(lookup.Claim{Key: e.key, Sequence: e.sequence})
	case shard.drain != nil && shard.drain.isAbrupt:
		shard.answerTransfer(message, lookup.TransferReleased)
	case isIdle:
		shard.stats.MovesOut++
		shard.outgoing.handover = lookup.Handover{
			Key: e.key, Attempt: message.Attempt.AddHop(), Sequence: message.NewSequence,
			Copy: committed, RecentMoves: e.countMove(message.Purpose), IsUndelivered: isUndelivered, IsDelivered: isDelivered,
		}
		shard.host.Send(message.Attempt.Origin, &shard.outgoing.handover)
		shard.outgoing.handover.Copy = versioned.Copy{}
		shard.answerTransfer(message, lookup.TransferHandedOver)
	default:
		shard.answerTransfer(message, lookup.TransferReleased)
	}
}

// findSuccessor returns the process to which e is being transferred, or 0.
func (shard *Shard) findSuccessor(e *entry) clustermap.Incarnation {
	if e.pipeline == nil || e.pipeline.transfer == nil || !shard.clusterMap.IsMember(e.pipeline.transfer.Attempt.Origin) {
		return 0
	}
	return shard.clusterMap.FindMember(e.pipeline.transfer.Attempt.Origin).GetProcess()
}

// isFlushBlocked reports whether the flush of e, which is leaving, waits for failed voters (L5).
// Without a lease, the map may not show their failure.
func (shard *Shard) isFlushBlocked(e *entry) bool {
	return shard.lacksQuorum(e.key) || shard.now.Monotonic >= e.pipeline.stoppedAt+shard.config.RequestTimeout && !shard.host.HasLease(shard.now)
}

// resumeServing undoes stopServing. No home may still expect the record to leave.
func (shard *Shard) resumeServing(e *entry) {
	p := e.pipeline
	if p.transfer = nil; shard.predatesPromotion(e) {
		shard.retireEntry(e)
		return
	}
	p.isLeaving, p.abandonAt = false, 0
	e.publishCommitted()
	shard.runJob(e, job{})
}

// cancelOldTransfers keeps the records that were about to leave under an ended
// home term, because the node has reported them to the new home (O8).
func (shard *Shard) cancelOldTransfers() {
	shard.pipelines.VisitAll(func(p *pipeline) {
		if e := p.entry; p.transfer != nil && !shard.isCurrentTerm(e.key, p.transfer.NewSequence) {
			shard.resumeServing(e)
		}
	})
}
