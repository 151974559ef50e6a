package owner

import (
	"fmt"
	"slices"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/admission"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
)

// This file tells the scheduler the class and the peers of the shard's work (B2, B5).
// Requests wait at their origin before they run, and keys take turns. All that waited for
// one key then start together and share a commit, so an operation costs less as the load grows.

// errOverloaded is the class of a request that ended while it waited for a slot.
var errOverloaded = fmt.Errorf("%w: the node is overloaded", clientapi.ErrUnavailable)

// errPeersCongested replaces errOverloaded if the request waited for congested peers (B5).
var errPeersCongested = fmt.Errorf("%w: the node's peers are overloaded or unreachable", clientapi.ErrUnavailable)

// scheduled is embedded in each implementation of admission.Work.
type scheduled struct{ slot admission.Slot }

func (s *scheduled) GetSlot() *admission.Slot { return &s.slot }

func (o *origin) IsAwaited() bool { return o.dropCompletedTasks() }

type keyedWork interface{ getKey() string }

func (o *origin) getKey() string     { return o.key }
func (w *waitingKey) getKey() string { return w.key }

// IsAwaited is false only for a load. A write may have changed the record already.
func (p *pipeline) IsAwaited() bool {
	return !p.isLoading || slices.ContainsFunc(p.queued, func(j job) bool { return !j.isAbandoned() })
}

// admitter decides whether work starts at once, or in which class and for which peers it waits.
// It starts nothing itself.
type admitter struct {
	*shardState
	scheduler  *admission.Scheduler
	replicator Replicator
	entries    *entryTable
	unverified *unverifiedHandles
	// skippedAcquires may start later, since no other request keeps an order with them.
	skippedAcquires []*task
}

// findFullWindow returns the class in which t needs its first slot, if that has none for it.
func (a *admitter) findFullWindow(t *task) (class admission.Class, isFull bool) {
	switch request := t.request; {
	case t.isAcquire:
		class = admission.Acquires
	case a.needsLocalSlot(t):
		if a.entries.find(request.Key).awaitsFirstWrite(request) {
			return 0, false
		}
		class = admission.Writes
	case request.GetAction() == clientapi.Execute && request.GetToken() == 0 && !request.IsCleanup() && a.entries.findServing(request.Key) == nil:
		class = admission.Forwards
	case request.GetAction() == clientapi.Execute && !request.IsCleanup() && a.unverified.hasHandle(request.Key, request.GetToken()):
		class = admission.Resumes
	default:
		return 0, false
	}
	if isFull = a.scheduler.CountFreeSlots(class) == 0; !isFull && a.scheduler.HasBlockedWork(class) {
		_, isFull = a.findCongestedPeers(t.request.Key, class)
	}
	return class, isFull
}

// findGroupPeers returns the peers with whose other work that of partition waits in class.
func (a *admitter) findGroupPeers(partition clustermap.PartitionID, class admission.Class) admission.Peers {
	if class == admission.Writes {
		return getVoterGroup(a.clusterMap.Partitions[partition])
	}
	return admission.Peers{a.clusterMap.Partitions[partition].Home}
}

// findCongestedPeers returns the peers for which the work of key must wait before it starts in class (B5).
func (a *admitter) findCongestedPeers(key string, class admission.Class) (congested admission.Peers, isBlocked bool) {
	if class == admission.Writes {
		return a.findBlockingVoters(key)
	}
	home := a.findPartition(key).Home
	return admission.Peers{home, home}, a.host.IsCongested(home)
}

// updateRateLimits tells the scheduler whether the node's own link or processor is slow (B22).
func (a *admitter) updateRateLimits() {
	a.scheduler.UpdateRateLimits(a.isSlow(a.clusterMap), a.areMostPeersCongested, a.now.Monotonic)
}

// areMostPeersCongested counts the stable members, since only those are voters and homes. One alone may be the slow one.
func (a *admitter) areMostPeersCongested() bool {
	peerCount, congestedCount := 0, 0
	for index := range a.clusterMap.Members {
		if member := &a.clusterMap.Members[index]; member.IsStable() && member.Incarnation != a.self {
			if peerCount++; a.host.IsCongested(member.Incarnation) {
				congestedCount++
			}
		}
	}
	return 2*congestedCount > max(peerCount, 2)
}

// admitLookup reports whether o may send a lookup of class. If not, o waits.
func (a *admitter) admitLookup(o *origin, class admission.Class) bool {
	if !a.scheduler.IsQueued(o, class) && a.blockOrigin(o, class) {
		return false
	}
	return a.scheduler.Admit(o, class, a.findGroupPeers(o.slot.Partition, class), a.now.Monotonic)
}

// blockOrigin reports whether o waits for congested peers.
func (a *admitter) blockOrigin(o *origin, class admission.Class) bool {
	peers, isBlocked := a.findCongestedPeers(o.key, class)
	if isBlocked {
		a.scheduler.Block(o, class, peers)
	}
	return isBlocked
}

// needsLocalSlot reports whether t would run here and may cause a commit of its
// own. Releases and the ends of turns finish work that others wait for.
func (a *admitter) needsLocalSlot(t *task) bool {
	if t.request.GetAction() != clientapi.Execute || t.request.GetTurn() == clientapi.EndTurn {
		return false
	}
	e := a.entries.findServing(t.request.Key)
	if e == nil || isFenced(t.request, e) {
		return false
	}
	p := e.pipeline
	return p == nil || p.slot.IsWaiting() || !p.isDirty && !p.isLoading && len(p.queued) == 0
}

// canStartAtOnce reports whether t, which is the only task of its key, need not wait.
func (a *admitter) canStartAtOnce(t *task) bool {
	if a.scheduler.CountFreeSlots(admission.Writes) > 0 {
		if _, isBlocked := a.findBlockingVoters(t.request.Key); !isBlocked {
			return true
		}
	}
	return !a.needsLocalSlot(t)
}

// admitLocalTasks reports whether the requests of o may run on its owned record. If not, o
// waits. A record that has just arrived needs no second slot.
func (a *admitter) admitLocalTasks(o *origin) bool {
	class := admission.Writes
	if a.delaysTakeover(o) {
		class = admission.FirstWrites
	}
	if held, isAdmitted := o.slot.GetClass(); isAdmitted && held != class {
		return true
	}
	// First writes are as few as the acquires before them, which do not wait for voters either.
	if class == admission.Writes && !a.scheduler.IsQueued(o, class) && a.blockOrigin(o, admission.Writes) {
		return false
	}
	return a.scheduler.Admit(o, class, getVoterGroup(a.findPartition(o.key)), a.now.Monotonic)
}

// delaysTakeover reports whether a device has no service until the local requests of o have
// run: its handle has yet to write, or its acquire is queued behind them.
func (a *admitter) delaysTakeover(o *origin) bool {
	newest := o.queue[len(o.queue)-1]
	return a.scheduler.IsQueued(o, admission.FirstWrites) ||
		!newest.isDone() && (newest.isAcquire || a.entries.find(o.key).awaitsFirstWrite(newest.request))
}

// awaitsFirstWrite reports whether request uses the handle of e, and that has yet to write.
func (e *entry) awaitsFirstWrite(request *Request) bool {
	return e.handle != nil && e.handle.hasFlag(awaitsFirstWriteFlag) && e.handle.token == request.GetToken()
}

// getVoterGroup returns one voter that stands for all of those of partition.
func getVoterGroup(partition *clustermap.Partition) admission.Peers {
	return admission.Peers{partition.FindNewestVoter()}
}

// findBlockingVoters returns congested voters without which key has no write quorum.
func (a *admitter) findBlockingVoters(key string) (congested admission.Peers, isBlocked bool) {
	if a.replicator.CanLog(key) {
		return congested, false
	}
	partition := a.findPartition(key)
	voters := partition.Voters
	responsiveCount := len(voters)
	for index := range voters {
		if voter := voters[index].Incarnation; a.host.IsCongested(voter) {
			if responsiveCount--; congested[0] == 0 {
				congested[0] = voter
			}
			congested[1] = voter
		}
	}
	return congested, congested[0] != 0 && responsiveCount < partition.CountRequiredVoters()
}

// isStillBlocked reports whether work, which is an origin or a waitingKey, still needs peers, and they are still congested.
func (a *admitter) isStillBlocked(work admission.Work, class admission.Class, peers admission.Peers) bool {
	return a.host.IsCongested(peers[0]) && a.host.IsCongested(peers[1]) &&
		(class != admission.Writes || !a.replicator.CanLog(work.(keyedWork).getKey()))
}

// admitCommit reports whether e may send its load or write now. If not, e waits.
func (a *admitter) admitCommit(e *entry) bool {
	p := e.pipeline
	// A write-back completes a load, and local operations waited before they ran.
	if p.loaded != nil || hasLocalOperation(p.uncommitted) {
		a.holdSlotForWrite(p)
	}
	return p.slot.IsHeld() || a.scheduler.Admit(p, admission.Commits, getVoterGroup(a.clusterMap.Partitions[e.partition]), a.now.Monotonic)
}

// admitLoad reports whether e, which was granted to o, may send its load now. If not, e waits.
// Acquires leave in groups by home, whose records have many different voters. So their loads
// wait again, in groups by voters, or none of them would share a packet.
func (a *admitter) admitLoad(o *origin, e *entry) bool {
	if o.purpose != lookup.PurposeAcquire || o.acquirer.isDone() || o.acquirer.request.getLookupClass() != admission.Acquires {
		o.slot.MoveTo(&e.pipeline.slot)
		return a.admitCommit(e)
	}
	o.slot.Complete(a.now.Monotonic)
	return a.scheduler.Admit(e.pipeline, admission.Loads, getVoterGroup(a.clusterMap.Partitions[e.partition]), a.now.Monotonic)
}

// holdSlotForConfirmation gives a slot to the confirmation of local reads, without a wait. Those of other nodes hold
// slots at their origins. Here nothing would limit them, so they would keep every forwarded write out of the window.
// A write that awaits a confirmation (H8) needs one too, or any number of them would start with its answer.
func (a *admitter) holdSlotForConfirmation(p *pipeline) {
	if !p.slot.IsHeld() && (hasLocalOperation(p.confirming) || p.awaitsConfirmation) {
		a.scheduler.Hold(&p.slot, admission.Writes, a.now.Monotonic)
	}
}

// holdSlotForWrite gives a slot to the next write of p, without a wait.
func (a *admitter) holdSlotForWrite(p *pipeline) {
	switch {
	case p.slot.IsHeld():
	case hasLocalOperation(p.uncommitted):
		a.scheduler.Hold(&p.slot, admission.Writes, a.now.Monotonic)
	default:
		a.scheduler.Hold(&p.slot, admission.Commits, a.now.Monotonic)
	}
}

func hasLocalOperation(jobs []job) bool {
	return slices.ContainsFunc(jobs, func(j job) bool {
		return j.task != nil && !j.task.isDone() && j.task.request.GetAction() == clientapi.Execute
	})
}

// holdUntilDone makes the internal task t hold a slot of class until it completes, and returns t.
func (a *admitter) holdUntilDone(t *task, class admission.Class) *task {
	held, done := new(admission.Slot), t.request.Done
	a.scheduler.Hold(held, class, a.now.Monotonic)
	t.request.Done = func(request *Request) {
		if request.Err == nil {
			held.Complete(a.now.Monotonic)
		}
		held.Release()
		done(request)
	}
	return t
}

// skipLateTask reports whether t has completed, or is too near its deadline to begin (B3).
// It then still waits for its deadline or for restartSkippedAcquires, because its caller would only retry sooner.
func (a *admitter) skipLateTask(t *task, class admission.Class) bool {
	if t.isSkipped = t.isDone() || !t.isRelease && !a.canFinish(t, class); t.isSkipped && t.isUnorderedAcquire && t.isAwaited() {
		a.skippedAcquires = append(a.skippedAcquires, t)
	}
	return t.isSkipped
}

func (a *admitter) canFinish(t *task, class admission.Class) bool {
	return a.scheduler.CheckDeadline(class, t.deadline-a.now.Monotonic, t.timeout)
}
