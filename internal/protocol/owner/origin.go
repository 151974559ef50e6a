package owner

import (
	"slices"
	"strings"
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/admission"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
	"github.com/roamkv/roamkv/internal/support/collections"
)

// origin holds the local requests for one key that need a lookup or wait for a
// slot, and those submitted behind them. It has at most one outstanding lookup (O5).
type origin struct {
	collections.SetIndex
	scheduled
	key   string
	queue []*task
	// queueBuffer is the first array of queue.
	queueBuffer [1]*task
	// forward, if not nil, is a batch of tasks that precede the queue.
	forward *forward
	// isOffered is set once the owner has offered the record, and isDenied once
	// it has gone back on the offer.
	isOffered, isDenied bool
	// floor is the highest batch floor that an owner has reported (O13).
	floor int64
	// pausedUntil holds back the queue during a back-off, and turnEndsAt all but its reads during a turn.
	pausedUntil, turnEndsAt time.Duration
	// refusalCount counts the immediate retries since the last pause or progress.
	refusalCount int

	// lookupID is 0 unless a lookup is outstanding.
	lookupID uint64
	purpose  lookup.Purpose
	term     uint64
	timer    lookup.RetryTimer
	// acquirer is the task in the queue for which an acquire is outstanding.
	acquirer *task
	// deferred holds the transfers and forwarded batches that arrived before the record.
	deferred []wire.Message

	// isTicked is set while the origin is in originTable.ticked.
	isTicked  bool
	tickTimer collections.Timer[*origin]
}

// dropCompletedTasks trims the head of the queue, and reports whether a task is left.
func (o *origin) dropCompletedTasks() bool {
	for len(o.queue) > 0 && o.queue[0].isDone() {
		o.queue[0], o.queue = nil, o.queue[1:]
	}
	return len(o.queue) > 0
}

// originTable looks up the records of the requests that cannot run on this node yet, and forwards operations to their owners.
type originTable struct {
	*shardState
	tasks    *taskTable
	admitter *admitter
	memory   *memoryAccount
	handles  *handleTable
	owner    localOwner

	byKey map[string]*origin
	// ticked has the origins that need ticks, which leaves out most that wait in a queue.
	ticked     collections.IndexedSet[*origin]
	tickTimers collections.TimerQueue[*origin]
	// removed has the origins that have left byKey since the last tick. The callers of advance may still use them,
	// so only the tick makes them free.
	removed []*origin
	free    collections.FreeList[origin]
}

// localOwner is what the origins need of the owner on their own node.
type localOwner interface {
	runWithoutLookup(*task) bool
	runLocalTasks(*origin) (isAdmitted bool)
	failTask(t *task, reason string)
	isDraining() bool

	// These two get the messages that arrived before their record (O5).
	handleTransfer(*lookup.Transfer)
	runForwardedBatch(*lookup.ForwardedBatch)

	// These two hold back the calls of an unverified handle (H7).
	awaitResume(*origin) bool
	awaitsResumeCommit(*origin) bool
}

// get returns the origin of key, which it creates if there is none.
func (origins *originTable) get(key string) *origin {
	o := origins.byKey[key]
	if o == nil {
		o = origins.free.Take()
		o.key = strings.Clone(key)
		origins.byKey[o.key], o.queue, o.slot.Partition = o, o.queueBuffer[:0], origins.clusterMap.HashKey(key)
	}
	return o
}

// advance starts what o can do next, and removes o if nothing is left.
func (origins *originTable) advance(o *origin) {
	defer origins.updateTicked(o)
	if o.lookupID != 0 {
		return
	}
	if origins.now.Monotonic < o.pausedUntil || origins.awaitsEndOfTurn(o) {
		o.slot.Release()
		return
	}
	if o.forward != nil {
		if o.forward.hasPendingTask() {
			origins.sendForward(o)
			return
		}
		o.forward = nil
	}
	if !origins.owner.runLocalTasks(o) {
		return
	}
	if len(o.queue) == 0 {
		o.slot.Release()
		origins.remove(o)
		return
	}
	if origins.owner.awaitResume(o) || origins.findPartition(o.key).Home == 0 || origins.lacksCreationTime(o.queue[0].request) {
		// Nothing is sent, so a request that times out was certainly not applied.
		o.slot.Release()
		return
	}
	if request := o.queue[0].request; request.GetTurn() == clientapi.EndTurn || origins.admitter.admitLookup(o, request.getLookupClass()) {
		origins.startLookup(o)
	}
}

func (origins *originTable) remove(o *origin) {
	if origins.byKey[o.key] == o {
		delete(origins.byKey, o.key)
		origins.removed = append(origins.removed, o)
	}
}

func (origins *originTable) freeRemoved() {
	for _, o := range origins.removed {
		if o.slot.IsHeld() || o.slot.IsWaiting() || o.isTicked || len(o.queue) > 0 {
			panic("owner: a removed origin is in use")
		}
		origins.free.Put(o)
	}
	clear(origins.removed)
	origins.removed = origins.removed[:0]
}

func (r *Request) getLookupClass() admission.Class {
	switch {
	case r.getResumed() != nil:
		return admission.Resumes
	case r.GetAction() == clientapi.Acquire:
		return admission.Acquires
	case r.isExpiryHint:
		return admission.Expiries
	}
	return admission.Forwards
}

// startLookup asks for what the first task of o needs.
func (origins *originTable) startLookup(o *origin) {
	switch request := o.queue[0].request; {
	case request.GetAction() == clientapi.Acquire:
		o.acquirer = o.selectAcquirer()
		request = o.acquirer.request
		request.AttemptCount++
		origins.tasks.traceLookup(o.acquirer)
		acquire := request.AsAcquire()
		origins.sendLookup(o, &lookup.Request{Purpose: lookup.PurposeAcquire, Generation: acquire.Generation, Condition: acquire.Condition, ArrivalCutoff: origins.getArrivalCutoff(o.acquirer)})
	case o.isOffered:
		o.isOffered = false
		origins.sendLookup(o, &lookup.Request{Purpose: lookup.PurposeMove})
	default:
		origins.startForward(o)
	}
}

// selectAcquirer returns the first task, or else a later acquire whose generation supersedes
// it (O3). A device that reconnects faster than its record can move would otherwise wait
// for a refusal of each of its earlier connections.
func (o *origin) selectAcquirer() *task {
	selected := o.queue[0]
	for _, t := range o.queue {
		if t.isDone() {
			continue
		}
		if !t.request.Unordered || selected.request.getGeneration() == 0 {
			break
		}
		if t.request.getGeneration() > selected.request.getGeneration() {
			selected = t
		}
	}
	return selected
}

func (origins *originTable) updateTicked(o *origin) {
	needsTicks := !o.slot.IsWaiting() && origins.byKey[o.key] == o && !origins.owner.awaitsResumeCommit(o)
	if needsTicks && !o.isTicked {
		origins.ticked.Add(o)
	} else if !needsTicks && o.isTicked {
		origins.ticked.Remove(o)
	}
	if o.isTicked = needsTicks; needsTicks {
		origins.scheduleTick(o)
	} else {
		o.tickTimer.Stop()
	}
}

// scheduleTick sets when o is next visited (B16). An overdue lookup is visited less often as it ages.
func (origins *originTable) scheduleTick(o *origin) {
	now, dueAt := origins.now.Monotonic, o.pausedUntil
	if o.lookupID != 0 {
		dueAt = max(o.timer.DueAt, now+min((now-o.timer.DueAt)/checkAgeDivisor, origins.config.getRetryPause()))
	}
	origins.tickTimers.Set(&o.tickTimer, o, max(dueAt, now+1), now)
}

// sendLookup begins an attempt under a new id.
func (origins *originTable) sendLookup(o *origin, message *lookup.Request) {
	if o.slot.IsWaiting() {
		o.slot.Release()
	}
	o.lookupID, o.purpose, o.term = origins.allocateID(), message.Purpose, origins.findPartition(o.key).HomeTerm
	if o.purpose == lookup.PurposeAcquire {
		// Most slow acquires wait for a dead owner's expulsion. A retry would
		// cancel the id to which the home then grants the record (O9).
		o.timer.Interval = origins.config.MaxRetryInterval
	}
	o.timer.Schedule(origins.now.Monotonic, origins.config.getBackoff())
	message.Key, message.ID = o.key, o.lookupID
	// The home keeps the attempt's position until a retry can replace it (O3).
	message.Timeout = 2 * (o.timer.DueAt - origins.now.Monotonic)
	origins.stats.Lookups++
	origins.sendToHome(message)
}

// findOutstanding returns the origin of key if id is its outstanding lookup.
func (origins *originTable) findOutstanding(key string, id uint64) *origin {
	if o := origins.byKey[key]; o != nil && id != 0 && o.lookupID == id {
		return o
	}
	return nil
}

// endAttempt consumes or cancels the outstanding id, and goes on with o.
func (origins *originTable) endAttempt(o *origin) {
	deferred := o.deferred
	o.lookupID, o.deferred = 0, nil
	origins.advance(o)
	for _, message := range deferred {
		switch message := message.(type) {
		case *lookup.Transfer:
			origins.owner.handleTransfer(message)
		case *lookup.ForwardedBatch:
			origins.owner.runForwardedBatch(message)
		}
	}
}

// abandonAttempt retries a lookup that has had no answer.
func (origins *originTable) abandonAttempt(o *origin) {
	origins.stats.LookupRetries++
	if o.forward != nil {
		o.forward.hasUnansweredAttempt = true
	}
	o.slot.Release()
	origins.endAttempt(o)
}

// deferUntilOwned keeps message if it is for a record that is on its way here
// (O5), and reports whether it is.
func (origins *originTable) deferUntilOwned(named lookup.Claim, message wire.Message) bool {
	o := origins.findOutstanding(named.Key, named.LookupID)
	// Beyond one message for each member they are retransmissions.
	if o != nil && len(o.deferred) <= len(origins.clusterMap.Members) {
		o.deferred = append(o.deferred, message)
	}
	return o != nil
}

// handleRefusal ends an attempt that moved nothing and ran nothing.
func (origins *originTable) handleRefusal(o *origin, message *lookup.Answer) {
	const maxImmediateRetries = 4
	o.refusalCount++
	switch message.AnswerKind {
	case lookup.AnswerOffered:
		o.isOffered = true
	case lookup.AnswerDenied:
		switch t := o.acquirer; {
		case o.purpose != lookup.PurposeAcquire:
			o.isDenied = true
		case message.Refusal.Cause == lookup.RefusedWithoutLease:
			o.refusalCount = maxImmediateRetries
		case !t.isDone():
			origins.tasks.complete(t, makeRefusalError(message.Refusal, t.request.AsAcquire()))
		}
	case lookup.AnswerBelowFloor:
		o.floor = max(o.floor, message.Floor)
		origins.failUnansweredForward(o)
	case lookup.AnswerOverloaded:
		o.refusalCount = maxImmediateRetries
	}
	if message.AnswerKind != lookup.AnswerOffered && message.AnswerKind != lookup.AnswerDenied {
		origins.stats.LookupRetries++
	}
	if o.refusalCount >= maxImmediateRetries {
		o.refusalCount, o.pausedUntil = 0, origins.now.Monotonic+origins.config.getRetryPause()
	}
	o.timer = lookup.RetryTimer{}
	o.dissolveForward()
	origins.endAttempt(o)
}

// restartLookups retries the attempts that a new map has made void: those of
// an older home term (O8), and forwards, which a removed owner may have taken.
func (origins *originTable) restartLookups(hasRemovals bool) {
	for _, o := range slices.Clone(origins.ticked) {
		if o.lookupID == 0 {
			continue // The next tick advances it.
		}
		if o.term != origins.findPartition(o.key).HomeTerm || hasRemovals && o.purpose == lookup.PurposeForward {
			o.timer = lookup.RetryTimer{}
			origins.abandonAttempt(o)
		} else if hasRemovals {
			// A handover from the removed member may have been dropped (M1).
			o.timer.DueAt = min(o.timer.DueAt, origins.now.Monotonic+origins.config.RetryInterval)
			origins.scheduleTick(o)
		}
	}
}

func (origins *originTable) tick() {
	origins.freeRemoved()
	origins.admitter.scheduler.Unblock(origins.admitter.isStillBlocked)
	budget := origins.config.MaxRetriesPerTick
	for o := range origins.tickTimers.TakeAllDue(origins.now.Monotonic) {
		switch {
		case o.lookupID == 0:
			origins.advance(o)
		case origins.isLookupOverdue(o):
			o.queue = slices.DeleteFunc(o.queue, (*task).isDone)
			origins.abandonAttempt(o)
			if budget--; budget <= 0 {
				return
			}
		default:
			origins.scheduleTick(o)
		}
	}
}

// isLookupOverdue is false while the lookup is timely, because it is then
// no slower than many that succeed. A marker covers only the home, and not the owner (B4).
func (origins *originTable) isLookupOverdue(o *origin) bool {
	if o.slot.IsTimely(origins.now.Monotonic, origins.config.MaxSlotTimeout) || origins.now.Monotonic < o.timer.DueAt {
		return false
	}
	isAwaited := o.dropCompletedTasks() || o.forward != nil && o.forward.hasPendingTask()
	return !isAwaited || o.timer.IsDue(origins.now.Monotonic, origins.host, origins.findPartition(o.key).Home)
}

func (origins *originTable) start(o *origin, class admission.Class) {
	o.queue = slices.DeleteFunc(o.queue, func(t *task) bool { return origins.admitter.skipLateTask(t, class) })
	origins.advance(o)
}

// dispatch runs t here if possible, and otherwise queues it for a slot or a lookup.
func (origins *originTable) dispatch(t *task) {
	key := t.request.Key
	o := origins.byKey[key]
	if o == nil {
		if origins.admitter.canStartAtOnce(t) && origins.owner.runWithoutLookup(t) {
			return
		}
		o = origins.get(key)
	}
	origins.enqueue(o, t)
	origins.advance(o)
}

// dispatchAll queues tasks, and then starts them together.
func (origins *originTable) dispatchAll(o *origin, tasks []*task) {
	for _, t := range tasks {
		origins.enqueue(o, t)
	}
	origins.advance(o)
}

func (origins *originTable) enqueue(o *origin, t *task) {
	o.dropCompletedTasks()
	// An unverified handle has lost its turn, and its calls must stay behind its resume.
	switch {
	case t.request.GetTurn() == clientapi.EndTurn && !origins.handles.awaitsHandle(t):
		o.queue = slices.Insert(o.queue, 0, t)
		o.pausedUntil, o.turnEndsAt = 0, 0
	case origins.isTurnRead(o, t):
		o.queue = slices.Insert(o.queue, 0, t)
	default:
		o.queue = append(o.queue, t)
	}
}
