package ownership

import (
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/clustermap"
	"github.com/roamkv/roamkv/internal/versioned"
)

// This file takes jobs through their stages at the owner:
//
//	queued -> uncommitted -> committing -> done
//	       \------------------/    \-> unconfirmed -> confirming -> done
//
// A record has one write in flight. Jobs that arrive meanwhile run on the
// uncommitted state, and share the next write (R3).

// job is a local task, a forwarded batch, or, with neither, a check for expiry.
type job struct {
	task *task
	// err is the failure that the task will report.
	err      error
	relay    *relay
	outcomes []string
	// needsConfirmation is set until a quorum has accepted a write or a
	// confirmation that was sent after the job ran. A lease can stand in (O7).
	needsConfirmation bool
}

func (j *job) isAbandoned() bool { return j.task != nil && j.task.isDone() }

func (j *job) isAcquire() bool {
	return j.task != nil && !j.task.isDone() && j.task.request.Action == Acquire
}

func (j *job) distrustsLease() bool {
	return j.relay != nil && j.relay.Batch.ConfirmRead || j.task != nil && j.task.request.ConfirmRead
}

// work is the state of an entry while it has jobs, a write or a transfer.
type work struct {
	setIndex
	entry *entry
	// latest is the state after every job that has run.
	latest state
	// isDirty is set if latest has not been sent.
	isDirty   bool
	isLoading bool
	// awaitsTime is set while jobs and the next write wait for cluster time (T3).
	awaitsTime bool
	// sent is the write in flight, or nil. It points to sentBuffer.
	sent       *versioned.Copy
	sentBuffer versioned.Copy
	// loaded is the result of the load, if there was one.
	loaded *versioned.Copy

	queued      []job // waiting for the load, cluster time or a turn
	uncommitted []job // waiting for latest to be sent
	committing  []job // waiting for sent to commit
	unconfirmed []job // waiting for a confirmation to be sent
	confirming  []job // waiting for confirmation confirmID
	confirmID   uint64

	// acquirer is the task that will get the entry's handle. isAttaching is set once
	// latest has its token.
	acquirer    *task
	isAttaching bool
	// previousOwner, if not 0, awaits the report of the first commit (H12).
	previousOwner clustermap.Incarnation
	// answeredSerial is the latest task that has run and returned (H7).
	answeredSerial uint64
	// deliveryCounter, if not 0, is the version whose commit delivers the events (H11).
	deliveryCounter uint64
	outsideChanges  outsideChanges
	// awaitsConfirmation holds back the queued jobs. See holdWriteWithoutLease.
	awaitsConfirmation bool
	turn               turnState
	// slot covers the load, write or confirmation in flight. isWaiting is set while
	// the next one waits for it.
	slot      slot
	isWaiting bool
	// processedBytes counts towards Config.MaxBytesPerCommit until latest is sent.
	processedBytes int

	// transfer, if not nil, is deferred or, with isLeaving, accepted.
	transfer *transfer
	// isLeaving is set once the node has stopped serving the record.
	isLeaving bool
	// abandonAt, if not 0, is when the record leaves even if it is still busy.
	abandonAt time.Duration
}

// startWork returns the work of e, which it creates if e is idle.
func (l *Layer) startWork(e *entry) *work {
	if e.work != nil {
		return e.work
	}
	if last := len(l.freeWork) - 1; last >= 0 {
		e.work, l.freeWork = l.freeWork[last], l.freeWork[:last]
	} else {
		e.work = new(work)
	}
	e.work.entry = e
	if e.hasCommitted() {
		e.work.latest = newState(new(e.getCommitted()))
	}
	l.workSet.add(e.work)
	return e.work
}

func (l *Layer) endWork(e *entry) {
	const maxFreeWork, maxFreeJobs = 1024, 4
	w := e.work
	e.work = nil
	l.workSet.remove(w)
	w.slot.complete(l.now.Monotonic)
	if len(l.freeWork) < maxFreeWork && max(cap(w.uncommitted), cap(w.committing)) <= maxFreeJobs {
		*w = work{uncommitted: clearJobs(w.uncommitted), committing: clearJobs(w.committing)}
		l.freeWork = append(l.freeWork, w)
	}
}

func clearJobs(jobs []job) []job {
	clear(jobs)
	return jobs[:0]
}

func (w *work) isIdle() bool {
	return !w.isLoading && !w.isDirty && w.sent == nil && len(w.queued)+len(w.unconfirmed)+len(w.confirming) == 0
}

// getBase returns the copy that a quorum most probably holds (R11).
func (w *work) getBase() versioned.Copy {
	if w.loaded != nil {
		return *w.loaded
	}
	return w.entry.getCommitted()
}

// runJob starts j on an entry that is serving.
func (l *Layer) runJob(e *entry, j job) {
	w := l.startWork(e)
	if j.isAcquire() {
		w.acquirer = j.task
	}
	l.holdWriteWithoutLease(w, j.task)
	if !l.canExecute(w) || !l.passesTurn(w, &j) || w.turn.holder == 0 && (len(w.queued) > 0 || l.isCommitFull(w)) {
		w.enqueue(j)
	} else {
		l.executeJob(e, j)
	}
	l.advanceWork(e)
}

// enqueue keeps one batch for each origin, at the position of its first attempt.
func (w *work) enqueue(j job) {
	for index := 0; j.relay != nil && index < len(w.queued); index++ {
		if earlier := w.queued[index].relay; earlier != nil && earlier.Attempt.Origin == j.relay.Attempt.Origin {
			w.queued[index] = j
			return
		}
	}
	w.queued = append(w.queued, j)
}

func (l *Layer) canExecute(w *work) bool {
	return !w.isLoading && !w.awaitsConfirmation && l.now.IsSynchronized()
}

// isCommitFull reports whether further jobs must wait for the next write (B6).
func (l *Layer) isCommitFull(w *work) bool {
	return w.isDirty && w.processedBytes >= l.config.MaxBytesPerCommit
}

// runQueuedJobs runs jobs until one begins a turn or fills the commit.
func (l *Layer) runQueuedJobs(e *entry) {
	w := e.work
	for len(w.queued) > 0 && l.canExecute(w) && w.turn.holder == 0 && !l.isCommitFull(w) {
		j := w.queued[0]
		w.queued[0], w.queued = job{}, w.queued[1:]
		l.executeJob(e, j)
	}
}

// awaitCommit holds the result of j until the state that it saw has committed (R3).
func (l *Layer) awaitCommit(e *entry, j job) {
	switch w := e.work; {
	case w.isDirty:
		w.uncommitted = append(w.uncommitted, j)
	case w.sent != nil:
		j.needsConfirmation = true
		w.committing = append(w.committing, j)
	default:
		j.needsConfirmation = true
		l.finishJob(e, j)
	}
}

// advanceWork starts whatever e can do next. It may remove e.
func (l *Layer) advanceWork(e *entry) {
	if e == l.batchedEntry {
		return
	}
	w := e.work
	l.runQueuedJobs(e)
	l.decideTransfer(e)
	if w.mustDetach() && !w.isLeaving && len(w.queued) == 0 {
		w.enqueue(job{})
		l.runQueuedJobs(e)
	}
	w.awaitsTime = !l.now.IsSynchronized()
	if w.isDirty && w.sent == nil && !w.awaitsTime && l.admitCommit(e) {
		w.sentBuffer = l.encodeState(w)
		w.sent, w.isDirty, w.processedBytes = &w.sentBuffer, false, 0
		w.committing, w.uncommitted = w.uncommitted, w.committing
		w.outsideChanges.markSent()
		l.stats.Commits++
		w.slot.setWeight(1 + l.replicator.Overwrite(e.key, w.getBase(), *w.sent)/slotBytes)
	}
	if len(w.unconfirmed) > 0 && len(w.confirming) == 0 {
		w.confirming, w.unconfirmed, w.confirmID = w.unconfirmed, nil, l.allocateID()
		l.stats.Confirmations++
		l.countConfirmation(w)
		l.replicator.Confirm(e.key, e.sequence, w.confirmID)
	}
	switch {
	case !w.isIdle():
	case w.isLeaving:
		l.giveUpRecord(e)
	case w.turn.holder == 0:
		l.endWork(e)
	}
}

// finishJob returns a result whose state has committed, once it cannot be stale (O7).
func (l *Layer) finishJob(e *entry, j job) {
	if j.isAbandoned() || j.task == nil && j.relay == nil {
		return
	}
	if j.needsConfirmation && (j.distrustsLease() || !l.host.HasLease(l.host.Now())) {
		e.work.unconfirmed = append(e.work.unconfirmed, j)
		return
	}
	if j.relay != nil {
		l.sendAnswer(j.relay.Attempt, answer{Key: e.key, Verdict: verdictExecuted, BatchID: j.relay.Batch.ID, Outcomes: j.outcomes})
		return
	}
	if j.isAcquire() && j.task == e.work.acquirer {
		l.finishAcquire(e, j.task.request)
	}
	e.recordAnswer(j.task)
	l.completeTask(j.task, j.err)
}

// abortWork fails the jobs of an entry that has been removed. The origin of a
// forwarded batch retries it.
func (l *Layer) abortWork(e *entry) {
	w := e.work
	if !w.isIdle() {
		l.replicator.Cancel(e.key)
	}
	for _, jobs := range [...][]job{w.confirming, w.unconfirmed, w.committing, w.uncommitted, w.queued} {
		for _, j := range jobs {
			if j.task != nil {
				l.failTask(j.task, "the node lost the record before the request could commit")
			}
		}
	}
	l.endWork(e)
}

// findWork returns the work of key at the start of a call from the replicator.
func (l *Layer) findWork(key string) *work {
	if e := l.findEntry(key); l.begin() && e != nil {
		return e.work
	}
	return nil
}

// OnLoaded chooses the value of a granted record, and writes it back (R4).
func (l *Layer) OnLoaded(key string, sequence uint64, copied versioned.Copy, found bool) {
	w := l.findWork(key)
	if w == nil || !w.isLoading || w.entry.sequence != sequence {
		return
	}
	w.isLoading, w.loaded, w.latest = false, &copied, newState(&copied)
	w.entry.requests = openRequestLog(copied.Log)
	if !found && l.answerMiss(w) {
		return
	}
	if !found {
		// A tombstone and its completed batches may have been purged (O13).
		w.latest = state{}
		w.latest.getMetadata().PurgedNumber = l.clusterMap.Partitions[w.entry.partition].CopiedNumber
	}
	w.markChanged()
	if l.canExecute(w) {
		l.executeJob(w.entry, job{})
	} else {
		w.enqueue(job{})
	}
	l.advanceWork(w.entry)
}

// OnCommitted publishes the write in flight, and returns its jobs' results.
func (l *Layer) OnCommitted(key string, version versioned.Version) {
	w := l.findWork(key)
	if w == nil || w.sent == nil || w.sent.Version != version {
		return
	}
	l.setCommitted(w.entry, w.sent)
	// The first replies after a pause may be older than an expulsion.
	if l.isProbablyMember() {
		l.membershipSeenAt = l.now.Monotonic
	}
	l.reportCommit(w)
	l.deliverEvents(w)
	for _, j := range w.committing {
		l.finishJob(w.entry, j)
	}
	w.notifyHolder()
	w.sent, w.loaded, w.committing = nil, nil, clearJobs(w.committing)
	w.slot.complete(l.now.Monotonic)
	l.advanceWork(w.entry)
	l.admitWaitingWork()
}

// GetCommitted returns the committed copy of key, or the zero Copy.
func (l *Layer) GetCommitted(key string) versioned.Copy {
	if e := l.findEntry(key); e != nil {
		return e.getCommitted()
	}
	return versioned.Copy{}
}

// OnConfirmed returns the results that waited for confirmation id.
func (l *Layer) OnConfirmed(key string, id uint64) {
	w := l.findWork(key)
	if w == nil || w.confirmID != id {
		return
	}
	for _, j := range w.confirming {
		j.needsConfirmation = false
		l.finishJob(w.entry, j)
	}
	if w.awaitsConfirmation {
		l.membershipSeenAt = l.now.Monotonic
	}
	w.confirming, w.awaitsConfirmation = nil, false
	if w.sent == nil {
		w.slot.complete(l.now.Monotonic)
	}
	l.advanceWork(w.entry)
	l.admitWaitingWork()
}

// OnSuperseded gives up a record that has a later owner.
func (l *Layer) OnSuperseded(key string, sequence uint64) {
	if w := l.findWork(key); w != nil && w.entry.sequence == sequence {
		l.removeEntry(w.entry)
	}
}

// handleRelay runs a relay at most once, so that a refusal is final (O10).
func (l *Layer) handleRelay(from clustermap.Incarnation, message *relay) {
	if message.Serial > l.lastRelaySerial[from] {
		l.lastRelaySerial[from] = message.Serial
		l.runRelay(message)
	}
}

func (l *Layer) runRelay(message *relay) {
	key := message.Claim.Key
	switch e := l.findEntry(key); {
	case e != nil && e.isServing() && l.shouldOffer(e, message):
		l.sendAnswer(message.Attempt, answer{Key: key, Verdict: verdictOffered})
	case e != nil && e.isServing():
		l.runJob(e, job{relay: message})
	case e == nil && l.deferUntilOwned(message.Claim, message):
	default:
		if e == nil {
			l.sendDisowns(message.Claim)
		}
		l.sendAnswer(message.Attempt, answer{Key: key, Verdict: verdictNotOwner})
	}
}

func (l *Layer) tickWork() {
	l.workSet.visitAll(func(w *work) {
		switch {
		case w.abandonAt != 0 && l.now.Monotonic >= w.abandonAt:
			l.giveUpRecord(w.entry)
		case w.turn.holder != 0 && l.now.Monotonic >= w.turn.expiresAt:
			w.turn = turnState{}
			l.advanceWork(w.entry)
		case w.awaitsTime:
			w.dropAbandonedJobs()
			l.advanceWork(w.entry)
		case w.sent != nil || w.isLoading || len(w.confirming) > 0:
			w.dropAbandonedJobs()
		}
	})
}

// dropAbandonedJobs bounds the jobs that pile up while no quorum answers. The
// origin of a batch waits only for its newest attempt.
func (w *work) dropAbandonedJobs() {
	const minJobCount = 64
	for _, jobs := range [...]*[]job{&w.queued, &w.uncommitted, &w.committing, &w.unconfirmed} {
		if len(*jobs) < minJobCount {
			continue
		}
		newestID := map[clustermap.Incarnation]uint64{}
		for _, j := range *jobs {
			if j.relay != nil {
				newestID[j.relay.Attempt.Origin] = j.relay.Attempt.ID
			}
		}
		*jobs = slices.DeleteFunc(*jobs, func(j job) bool {
			return j.isAbandoned() || j.relay != nil && j.relay.Attempt.ID != newestID[j.relay.Attempt.Origin]
		})
	}
}
