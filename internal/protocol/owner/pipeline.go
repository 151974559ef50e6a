package owner

import (
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
	"github.com/roamkv/roamkv/internal/protocol/requestlog"
	"github.com/roamkv/roamkv/internal/protocol/session"
	"github.com/roamkv/roamkv/internal/support/collections"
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
	err       error
	forwarded *lookup.ForwardedBatch
	outcomes  []string
	// needsConfirmation is set until a quorum has accepted a write or a
	// confirmation that was sent after the job ran. A lease can stand in (O7).
	needsConfirmation bool
}

func (j *job) isAbandoned() bool { return j.task != nil && j.task.isDone() }

func (j *job) isAcquire() bool {
	return j.task != nil && !j.task.isDone() && j.task.request.GetAction() == clientapi.Acquire
}

func (j *job) requiresConfirmation() bool {
	return j.forwarded != nil && j.forwarded.Batch.ConfirmRead || j.task != nil && j.task.request.ConfirmRead
}

// pipeline is the state of an entry while it has jobs, a write or a transfer.
type pipeline struct {
	collections.SetIndex
	entry *entry
	// timer is always set. startedAt is a monotonic time.
	timer     collections.Timer[*pipeline]
	startedAt time.Duration
	// latest is the state after every job that has run.
	latest state
	// isDirty is set if latest has not been sent.
	isDirty   bool
	isLoading bool
	// grantedAt is the monotonic time at which isLoading was set.
	grantedAt time.Duration
	// awaitedAt is the monotonic time until which a caller may have waited for the load.
	awaitedAt time.Duration
	// awaitsTime is set while jobs and the next write wait for cluster time (T3).
	awaitsTime bool
	// sent is the write in flight, or nil. It points to sentBuffer.
	sent       *versioned.Copy
	sentBuffer versioned.Copy
	// nextSent belongs to commitOrder.
	nextSent *pipeline
	// loaded is the result of the load, if there was one. It points to loadedBuffer.
	loaded       *versioned.Copy
	loadedBuffer versioned.Copy
	// restoreID is that of the map under which the last overwrite ran (Q5).
	restoreID uint64
	// grantedEntries are the entries of sealed logs that the load applies (L11).
	grantedEntries string

	queued      []job // waiting for the load, cluster time or a turn
	uncommitted []job // waiting for latest to be sent
	committing  []job // waiting for sent to commit
	unconfirmed []job // waiting for a confirmation to be sent
	confirming  []job // waiting for confirmation confirmID
	confirmID   uint64
	// lastMissSerial, if not 0, is the last task of a miss that waits for confirmation confirmID (O17).
	lastMissSerial uint64
	// queuedBuffer saves an allocation for the usual one job of a load.
	queuedBuffer [1]job
	// unconfirmedToken and confirmingToken are unknown tokens that wait likewise, or 0 (H4).
	unconfirmedToken, confirmingToken uint64

	// acquirer is the task that will get the entry's handle. isAttaching is set once
	// latest has its token.
	acquirer    *task
	isAttaching bool
	// discard, if not nil, is that of an acquire that has failed since the last job (H21), or the detachment of a drained handle (H18).
	discard *lookup.Detachment
	// These are the flags of the record's handover (H25).
	isTokenUndelivered, isTokenDelivered bool
	// unreportedProcess had the token when the record arrived, and awaits a report (H19), or is 0.
	unreportedProcess clustermap.Incarnation
	// unreportedLimit is the limit with which it had the token (H14).
	unreportedLimit time.Duration
	// answeredSerial is the latest task that has run and returned (H7).
	answeredSerial uint64
	// deliveryCounter, if not 0, is the version whose commit delivers the events (H11).
	deliveryCounter uint64
	outsideChanges  outsideChanges
	// awaitsConfirmation holds back the queued jobs. See holdWriteWithoutLease.
	awaitsConfirmation bool
	turn               turnState
	// The slot covers the load, write or confirmation in flight, or the next one.
	scheduled
	// processedBytes counts towards Config.MaxBytesPerCommit until latest is sent.
	processedBytes int
	// backlogWork is the work since queued was last empty.
	backlogWork int

	// transfer, if not nil, is deferred or, with isLeaving, accepted.
	transfer *lookup.Transfer
	// isLeaving is set once the node has stopped serving the record.
	isLeaving bool
	// stoppedAt is the monotonic time at which isLeaving was set.
	stoppedAt time.Duration
	// abandonAt, if not 0, is when the record leaves even if it is still busy.
	abandonAt time.Duration
}

// startPipeline returns the pipeline of e, which it creates if e is idle.
func (shard *Shard) startPipeline(e *entry) *pipeline {
	if e.pipeline != nil {
		return e.pipeline
	}
	if last := len(shard.freePipelines) - 1; last >= 0 {
		shard.setPipeline(e, shard.freePipelines[last])
		shard.freePipelines = shard.freePipelines[:last]
	} else {
		shard.setPipeline(e, new(pipeline))
	}
	e.pipeline.entry = e
	if e.hasCommitted() {
		e.pipeline.latest.reset(new(e.getCommitted()))
	}
	if e.storage == unstored {
		e.pipeline.markChanged()
	}
	shard.pipelines.Add(e.pipeline)
	e.pipeline.startedAt, e.pipeline.slot.Partition = shard.now.Monotonic, e.partition
	shard.scheduleCheck(e.pipeline)
	return e.pipeline
}

func (shard *Shard) endPipeline(e *entry) {
	const maxFreePipelines, maxFreeJobs = 1024, 4
	p := e.pipeline
	shard.setPipeline(e, nil)
	shard.pipelines.Remove(p)
	p.timer.Stop()
	p.slot.Complete(shard.now.Monotonic)
	if len(shard.freePipelines) < maxFreePipelines && max(cap(p.uncommitted), cap(p.committing)) <= maxFreeJobs {
		*p = pipeline{uncommitted: clearJobs(p.uncommitted), committing: clearJobs(p.committing)}
		shard.freePipelines = append(shard.freePipelines, p)
	}
}

func clearJobs(jobs []job) []job {
	clear(jobs)
	return jobs[:0]
}

func (p *pipeline) isIdle() bool {
	return !p.isLoading && !p.isDirty && p.sent == nil && len(p.queued)+len(p.unconfirmed)+len(p.confirming) == 0
}

// getBase returns the copy that the next write follows (R11).
func (p *pipeline) getBase() versioned.Copy {
	if p.loaded != nil {
		return *p.loaded
	}
	return p.entry.getCommitted()
}

func (p *pipeline) getBaseSource() versioned.Source {
	switch {
	case p.loaded == nil && p.entry.storage != stored:
		return versioned.Loaded
	case p.loaded == nil:
		return versioned.Committed
	case p.grantedEntries != "":
		return versioned.Recovered
	}
	return versioned.Loaded
}

// runJob starts j on an entry that is serving.
func (shard *Shard) runJob(e *entry, j job) {
	p := shard.startPipeline(e)
	if j.isAcquire() {
		p.acquirer = j.task
	}
	if p.isLoading {
		shard.tasks.timeStage(j.task, clientapi.StageLoad)
	}
	p.awaitedAt = max(p.awaitedAt, shard.now.Monotonic)
	shard.holdWriteWithoutLease(p, j.task)
	if !shard.canExecute(p) || !shard.passesTurn(p, &j) || p.turn.holder == 0 && (len(p.queued) > 0 || shard.isCommitFull(p) || shard.work.deferJob(p, &j)) {
		p.enqueue(j)
	} else {
		shard.executeJob(e, j)
	}
	shard.advancePipeline(e)
}

// enqueue keeps one batch for each origin, at the position of its first attempt.
func (p *pipeline) enqueue(j job) {
	for index := 0; j.forwarded != nil && index < len(p.queued); index++ {
		if earlier := p.queued[index].forwarded; earlier != nil && earlier.Attempt.Origin == j.forwarded.Attempt.Origin {
			p.queued[index] = j
			return
		}
	}
	if cap(p.queued) == 0 {
		p.queued = p.queuedBuffer[:0]
	}
	p.queued = append(p.queued, j)
}

func (n *shardState) canExecute(p *pipeline) bool {
	return !p.isLoading && !p.awaitsConfirmation && n.now.IsSynchronized()
}

// isCommitFull reports whether further jobs must wait for the next write (B6).
func (shard *Shard) isCommitFull(p *pipeline) bool {
	return p.isDirty && p.processedBytes >= shard.config.MaxBytesPerCommit
}

// runQueuedJobs runs jobs until one begins a turn, fills the commit or must wait for the work budget.
func (shard *Shard) runQueuedJobs(e *entry) {
	p := e.pipeline
	for len(p.queued) > 0 && shard.canExecute(p) && p.turn.holder == 0 && !shard.isCommitFull(p) && !shard.work.deferJob(p, &p.queued[0]) {
		j := p.queued[0]
		p.queued[0], p.queued = job{}, p.queued[1:]
		shard.executeJob(e, j)
	}
	if len(p.queued) == 0 {
		p.backlogWork = 0
	}
}

// awaitCommit holds the result of j until the state that it saw has committed (R3).
func (shard *Shard) awaitCommit(e *entry, j job) {
	switch p := e.pipeline; {
	case p.isDirty:
		p.uncommitted = append(p.uncommitted, j)
	case p.sent != nil:
		j.needsConfirmation = true
		p.committing = append(p.committing, j)
	default:
		j.needsConfirmation = true
		shard.finishJob(e, j)
	}
}

// advancePipeline starts whatever e can do next. It may remove e.
func (shard *Shard) advancePipeline(e *entry) {
	if e == shard.batchedEntry {
		return
	}
	p := e.pipeline
	shard.runQueuedJobs(e)
	shard.sessions.disarmInheritance(p)
	shard.decideTransfer(e)
	if (p.mustDetach() && !p.isLeaving || p.discard != nil) && len(p.queued) == 0 {
		p.enqueue(job{})
		shard.runQueuedJobs(e)
	}
	p.awaitsTime = !shard.now.IsSynchronized()
	source := p.getBaseSource()
	if p.sent != nil && p.canReplaceSent(&shard.shardState, shard.replicator) {
		p.withdrawSent()
		shard.admitter.holdSlotForWrite(p)
		source = versioned.Recovered // That goes whole to the voters, where it replaces the earlier write.
	}
	if p.isDirty && p.sent == nil && !p.awaitsTime && shard.admitter.admitCommit(e) {
		p.sentBuffer = shard.encodeState(p)
		p.sentBuffer.Time = shard.getWriteTime(p)
		p.sent, p.isDirty, p.processedBytes = &p.sentBuffer, false, 0
		p.committing, p.uncommitted = p.uncommitted, p.committing
		p.outsideChanges.markSent()
		if e.storage == unstored {
			e.storage = rewriting
		}
		shard.stats.Commits++
		shard.commitOrder.recordSend(p)
		p.slot.SetBytes(shard.replicator.Commit(e.key, p.getBase(), *p.sent, source))
	}
	if len(p.unconfirmed) > 0 && len(p.confirming) == 0 {
		p.confirming, p.unconfirmed, p.confirmID = p.unconfirmed, nil, shard.allocateID()
		p.confirmingToken, p.unconfirmedToken = p.unconfirmedToken, 0
		shard.stats.Confirmations++
		shard.admitter.holdSlotForConfirmation(p)
		shard.replicator.Confirm(e.key, e.sequence, p.confirmID)
	}
	shard.scheduleDeadlines(p)
	switch {
	case !p.isIdle():
	case p.isLeaving:
		shard.releaseOwnership(e)
	case p.turn.holder == 0:
		shard.tokenReporter.reportToken(e.pipeline)
		shard.endPipeline(e)
	}
}

// hasTrustedLease reports whether the lease proves that the node still owns its records (O7).
func (shard *Shard) hasTrustedLease() bool {
	return !shard.config.ConfirmReads && shard.host.HasLease(shard.host.Now())
}

// finishJob returns a result whose state has committed, once it cannot be stale (O7).
func (shard *Shard) finishJob(e *entry, j job) {
	if j.isAbandoned() || j.task == nil && j.forwarded == nil {
		return
	}
	if j.needsConfirmation && (j.requiresConfirmation() || !shard.hasTrustedLease()) {
		e.pipeline.unconfirmed = append(e.pipeline.unconfirmed, j)
		return
	}
	if j.hasDescribe() {
		j.answerAfterFlush(shard, e)
		return
	}
	if j.forwarded != nil {
		j.answerBatch(shard.host, e.key)
		return
	}
	if j.isAcquire() && j.task == e.pipeline.acquirer {
		shard.handles.finishAcquire(e, j.task.request.AsAcquire(), j.task.inherited)
	}
	e.recordAnswer(j.task)
	shard.tasks.complete(j.task, j.err)
}

func (j *job) answerBatch(host Host, key string) {
	lookup.SendAnswer(host, j.forwarded.Attempt, lookup.Answer{Key: key, AnswerKind: lookup.AnswerExecuted, BatchID: j.forwarded.Batch.ID, Outcomes: j.outcomes})
}

// abortPipeline fails the jobs of an entry that has been removed. The origin of a
// forwarded batch retries it.
func (shard *Shard) abortPipeline(e *entry) {
	p := e.pipeline
	shard.sessions.stalls.recordSlowLoad(p)
	if !p.isIdle() {
		shard.replicator.Cancel(e.key)
	}
	for _, jobs := range [...][]job{p.confirming, p.unconfirmed, p.committing, p.uncommitted, p.queued} {
		for _, j := range jobs {
			if j.task != nil {
				shard.failTask(j.task, "the node lost the record before the request could commit")
			}
		}
	}
	shard.endPipeline(e)
}

// findPipeline returns the pipeline of key at the start of a call from the replicator.
func (shard *Shard) findPipeline(key string) *pipeline {
	if e := shard.entries.find(key); shard.beginCall() && e != nil {
		return e.pipeline
	}
	return nil
}

// OnLoaded chooses the value of a granted record, and writes it back (R4).
func (shard *Shard) OnLoaded(key string, sequence uint64, copied versioned.Copy, found bool) {
	p := shard.findPipeline(key)
	if p == nil || !p.isLoading || p.lastMissSerial != 0 || p.entry.sequence != sequence {
		return
	}
	if err := p.latest.validate(&copied); err != nil {
		shard.OnInvalidLoad(key, sequence, err)
		return
	}
	shard.tasks.traceStage(p.acquirer, clientapi.StageCommit)
	shard.sessions.stalls.recordSlowLoad(p)
	isDiskFull := !found && shard.getDiskSpace(p.entry.partition) >= clustermap.SpaceFull
	if isDiskFull && shard.refuseNewRecord(p) {
		return
	}
	if isDiskFull && p.hasOnlyPlainReads() || !found && shard.recentMisses.isFirstMiss(p) {
		shard.confirmMiss(p)
	} else {
		shard.writeBackLoad(p, &copied, found)
	}
}

func (shard *Shard) writeBackLoad(p *pipeline, copied *versioned.Copy, found bool) {
	p.isLoading, p.loaded, p.loadedBuffer = false, &p.loadedBuffer, *copied
	p.entry.requests = requestlog.Open(copied.Log)
	p.unreportedProcess, p.unreportedLimit = session.DecodeAttachment(copied.Holder)
	if !found {
		// A tombstone and its completed batches may have been purged (O13).
		p.latest = state{}
		shard.setPurgedFloors(p)
	}
	p.markChanged()
	shard.finalizeToken(p.entry)
	if shard.canExecute(p) {
		shard.executeJob(p.entry, job{})
	} else {
		p.enqueue(job{})
	}
	shard.advancePipeline(p.entry)
}

// OnCommitted publishes the write in flight, and returns its jobs' results.
func (shard *Shard) OnCommitted(key string, version versioned.Version) {
	shard.entries.setRecent(shard.commitOrder.guessEntry())
	p := shard.findPipeline(key)
	if p != nil && p.sent == nil && p.isLeaving {
		shard.advancePipeline(p.entry) // The record waited for this flush (L5).
		shard.admitWaitingWork()
		return
	}
	if p == nil || p.sent == nil || p.sent.Version != version {
		return
	}
	shard.commitOrder.recordCommit(p)
	if p.entry.storage == rewriting {
		p.entry.storage = stored
	}
	shard.setCommitted(p.entry, p.sent)
	// The first replies after a pause may be older than an expulsion.
	if shard.isProbablyMember() {
		shard.membershipSeenAt = shard.now.Monotonic
	}
	shard.sessions.deliverEvents(p)
	for _, j := range p.committing {
		shard.finishJob(p.entry, j)
	}
	p.notifyHolder()
	shard.tokenReporter.reportToken(p)
	p.sent, p.loaded, p.loadedBuffer, p.committing = nil, nil, versioned.Copy{}, clearJobs(p.committing)
	p.slot.Complete(shard.now.Monotonic)
	shard.advancePipeline(p.entry)
	shard.admitWaitingWork()
}

// OnConfirmed returns the results that waited for confirmation id.
func (shard *Shard) OnConfirmed(key string, id uint64) {
	p := shard.findPipeline(key)
	if p == nil || p.confirmID != id {
		shard.locator.handleConfirmed(id)
		return
	}
	if p.lastMissSerial != 0 {
		shard.finishMiss(p)
		return
	}
	for _, j := range p.confirming {
		j.needsConfirmation = false
		shard.finishJob(p.entry, j)
	}
	if p.awaitsConfirmation {
		shard.membershipSeenAt = shard.now.Monotonic
	}
	if p.confirmingToken != 0 {
		p.entry.startContention(shard.now.Monotonic).unissuedToken = p.confirmingToken
	}
	if p.sent == nil && !p.slot.IsWaiting() && !p.awaitsConfirmation {
		p.slot.Complete(shard.now.Monotonic)
	}
	p.confirming, p.confirmingToken, p.awaitsConfirmation = nil, 0, false
	shard.advancePipeline(p.entry)
	shard.admitWaitingWork()
}

// OnSuperseded gives up a record that has a later owner.
func (shard *Shard) OnSuperseded(key string, sequence uint64) {
	if p := shard.findPipeline(key); p != nil && p.entry.sequence == sequence {
		shard.removeEntry(p.entry)
	}
}

// forwardStream is the forwarded batches that arrive in order (S2).
type forwardStream struct {
	home      clustermap.Incarnation
	partition clustermap.PartitionID
}

// handleForwardedBatch runs a forwarded batch at most once, so that a refusal is final (O10).
func (shard *Shard) handleForwardedBatch(from clustermap.Incarnation, message *lookup.ForwardedBatch) {
	if stream := (forwardStream{from, shard.clusterMap.HashKey(message.Claim.Key)}); message.Serial > shard.lastForwardSerial[stream] {
		shard.lastForwardSerial[stream] = message.Serial
		shard.runForwardedBatch(message)
	}
}

func (shard *Shard) runForwardedBatch(message *lookup.ForwardedBatch) {
	key := message.Claim.Key
	switch e := shard.entries.find(key); {
	case e != nil && shard.isOutdatedBatch(e, message):
		lookup.SendAnswer(shard.host, message.Attempt, lookup.Answer{Key: key, AnswerKind: lookup.AnswerNotOwner})
	case e != nil && e.isServing() && e.shouldOffer(message, &shard.shardState):
		lookup.SendAnswer(shard.host, message.Attempt, lookup.Answer{Key: key, AnswerKind: lookup.AnswerOffered})
	case e != nil && e.isServing():
		shard.runJob(e, job{forwarded: message})
	case e == nil && shard.origins.deferUntilOwned(message.Claim, message):
	default:
		if e == nil {
			shard.reclaims.cancelReclaim(key)
			shard.reporter.SendDisowns(message.Claim)
		}
		lookup.SendAnswer(shard.host, message.Attempt, lookup.Answer{Key: key, AnswerKind: lookup.AnswerNotOwner})
	}
}

// dropAbandonedJobs bounds the jobs that pile up while no quorum answers. The
// origin of a batch waits only for its newest attempt.
func (p *pipeline) dropAbandonedJobs() {
	const minJobCount = 64
	for _, jobs := range [...]*[]job{&p.queued, &p.uncommitted, &p.committing, &p.unconfirmed} {
		if len(*jobs) < minJobCount {
			continue
		}
		newestID := map[clustermap.Incarnation]uint64{}
		for _, j := range *jobs {
			if j.forwarded != nil {
				newestID[j.forwarded.Attempt.Origin] = j.forwarded.Attempt.ID
			}
		}
		*jobs = slices.DeleteFunc(*jobs, func(j job) bool {
			return j.isAbandoned() || j.forwarded != nil && j.forwarded.Attempt.ID != newestID[j.forwarded.Attempt.Origin]
		})
	}
}
