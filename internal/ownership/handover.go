package ownership

// This file is the owner's side of a transfer (O2, O4, O5).

func (l *Layer) handleTransfer(message *transfer) {
	if !l.isCurrentTerm(message.Claim.Key, message.NewSequence) {
		return
	}
	switch e := l.findEntry(message.Claim.Key); {
	case e == nil:
		if !l.deferUntilOwned(message.Claim, message) {
			l.answerTransfer(message, transferReleased)
		}
	case e.sequence >= message.NewSequence:
		l.answerTransfer(message, transferReleased)
	case e.contention != nil && e.contention.refusedSequence >= message.NewSequence:
		l.answerTransfer(message, transferRefused)
	case e.work == nil || e.work.transfer == nil:
		w := l.startWork(e)
		w.transfer, w.abandonAt = message, l.now.Monotonic+l.config.HandoverTimeout
		l.advanceWork(e)
	}
}

func (l *Layer) answerTransfer(message *transfer, result transferResult) {
	key := message.Claim.Key
	answered := &transferAnswer{Key: key, NewSequence: message.NewSequence, Result: result, Hops: message.Attempt.Hops + 1}
	if result == transferRefused {
		// The home awaits no earlier transfer than the last that was refused.
		answered.Refusal = l.findEntry(key).contention.refusal
	}
	l.host.Send(l.findPartition(key).Home, answered)
}

// decideTransfer accepts or refuses a deferred transfer, once the node has
// finished its own load and acquire. Otherwise contenders could take the record
// from each other for ever without one of them using it (O5).
func (l *Layer) decideTransfer(e *entry) {
	w := e.work
	if w.transfer == nil || w.isLeaving || !e.hasCommitted() || w.hasAcquirer() {
		return
	}
	refused := l.checkTransfer(e, w.transfer)
	if refused.Cause == notRefused {
		l.stopServing(e)
		return
	}
	contended := l.startContention(e)
	contended.refusedSequence, contended.refusal = w.transfer.NewSequence, refused
	l.answerTransfer(w.transfer, transferRefused)
	w.transfer, w.abandonAt = nil, 0
}

func (w *work) hasAcquirer() bool { return w.acquirer != nil && !w.acquirer.isDone() }

// stopServing runs the jobs that the record has accepted, takes no more, and
// ends its handle. The record leaves once its writes have committed.
func (l *Layer) stopServing(e *entry) {
	w := l.startWork(e)
	w.isLeaving, w.turn = true, turnState{}
	if w.abandonAt == 0 {
		w.abandonAt = l.now.Monotonic + l.config.HandoverTimeout
	}
	e.readable.setVisible(false)
	l.runQueuedJobs(e)
	l.revokeHandle(e, TakenOver)
}

// giveUpRecord hands the record over, or else releases it. If its writes have
// not committed, the next owner must load it (O4).
func (l *Layer) giveUpRecord(e *entry) {
	message, committed, isIdle := e.work.transfer, e.getCommitted(), e.work.isIdle()
	l.scheduleHint(e)
	l.removeEntry(e)
	switch {
	case message == nil:
		l.stats.Releases++
		l.sendDisowns(claim{Key: e.key, Sequence: e.sequence})
	case l.drain != nil && l.drain.isAbrupt:
		l.answerTransfer(message, transferReleased)
	case isIdle:
		l.stats.MovesOut++
		l.host.Send(message.Attempt.Origin, &handover{
			Key: e.key, Attempt: message.Attempt.addHop(), Sequence: message.NewSequence,
			Copy: committed, RecentMoves: e.countMove(message.Purpose),
		})
		l.answerTransfer(message, transferHandedOver)
	default:
		l.answerTransfer(message, transferReleased)
	}
}

// cancelOldTransfers keeps the records that were about to leave under an ended
// home term, because the node has reported them to the new home (O8).
func (l *Layer) cancelOldTransfers() {
	l.workSet.visitAll(func(w *work) {
		if e := w.entry; w.transfer != nil && !l.isCurrentTerm(e.key, w.transfer.NewSequence) {
			w.transfer, w.isLeaving, w.abandonAt = nil, false, 0
			e.publishCommitted()
			l.runJob(e, job{})
		}
	})
}
