package ownership

import (
	"fmt"
	"slices"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/admission"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
)

// This file tells the scheduler the class and the peers of the layer's work (B2, B5).
// Requests wait at their origin before they run, and keys take turns. All that waited for
// one key then start together and share a commit, so an operation costs less as the load grows.

// errOverloaded is the class of a request that ended while it waited for a slot.
var errOverloaded = fmt.Errorf("%w: the node is overloaded", clientapi.ErrUnavailable)

// errPeersCongested replaces errOverloaded if the request waited for congested peers (B5).
var errPeersCongested = fmt.Errorf("%w: the node's peers are overloaded or unreachable", clientapi.ErrUnavailable)

func newScheduler(l *Layer) *admission.Scheduler {
	config := &l.config
	return admission.NewScheduler(admission.Config{
		Limits: [...]int{
			admission.Commits:     config.MaxOtherCommits,
			admission.FirstWrites: config.MaxLookups,
			admission.Writes:      config.MaxLocalWrites,
			admission.Loads:       config.MaxLookups,
			admission.Resumes:     config.MaxLookups,
			admission.Acquires:    config.MaxLookups,
			admission.Forwards:    config.MaxLookups,
			admission.Locates:     config.MaxLookups,
			admission.Sweeps:      config.MaxSweepResumes,
			admission.Hints:       config.MaxHints,
		},
		MinSlotTimeout: config.MinSlotTimeout, MaxSlotTimeout: config.MaxSlotTimeout,
	}, l.startWork)
}

// IsBacklogged reports whether requests wait for a slot.
func (l *Layer) IsBacklogged() bool { return l.scheduler.IsBacklogged() }

// scheduled is embedded in each implementation of admission.Work.
type scheduled struct{ slot admission.Slot }

func (s *scheduled) GetSlot() *admission.Slot { return &s.slot }

func (o *origin) IsAwaited() bool { return o.dropCompletedTasks() }

// IsAwaited is false only for a load. A write may have changed the record already.
func (p *pipeline) IsAwaited() bool {
	return !p.isLoading || slices.ContainsFunc(p.queued, func(j job) bool { return !j.isAbandoned() })
}

// singleTask is a locate, or an acquire that waits for its first slot. It shares no commit,
// so it needs no origin, which is most of what a waiting request costs under the layer's lock.
type singleTask struct {
	scheduled
	*task
}

func (s *singleTask) IsAwaited() bool { return !s.isDone() }

// deferAcquire reports whether t waits as a singleTask. Later requests for its key
// overtake it there, so it must be unordered.
func (l *Layer) deferAcquire(t *task) bool {
	if t.request.Action != clientapi.Acquire || !t.request.Unordered || l.scheduler.CountFreeSlots(admission.Acquires) > 0 {
		return false
	}
	t.isSkipped = !l.scheduler.Admit(&singleTask{task: t}, admission.Acquires, admission.Peers{l.findPartition(t.request.Key).Home}, l.now.Monotonic)
	return t.isSkipped
}

// admitLookup reports whether o may send a lookup of class. If not, o waits.
func (l *Layer) admitLookup(o *origin, class admission.Class) bool {
	home := l.findPartition(o.key).Home
	if !l.scheduler.IsQueued(o, class) && l.host.IsCongested(home) {
		l.scheduler.Block(o, class, admission.Peers{home, home})
		return false
	}
	return l.scheduler.Admit(o, class, admission.Peers{home}, l.now.Monotonic)
}

// needsLocalSlot reports whether t would run here and may cause a commit of its
// own. Releases and the ends of turns finish work that others wait for.
func (l *Layer) needsLocalSlot(t *task) bool {
	if t.request.Action != clientapi.Execute || t.request.Turn == clientapi.EndTurn {
		return false
	}
	e := l.findServingEntry(t.request.Key)
	if e == nil || isFenced(t.request, e) {
		return false
	}
	p := e.pipeline
	return p == nil || p.slot.IsWaiting() || !p.isDirty && !p.isLoading && len(p.queued) == 0
}

// canStartAtOnce reports whether t, which is the only task of its key, need not wait.
func (l *Layer) canStartAtOnce(t *task) bool {
	if l.scheduler.CountFreeSlots(admission.Writes) > 0 {
		if _, isBlocked := l.findBlockingVoters(t.request.Key); !isBlocked {
			return true
		}
	}
	return !l.needsLocalSlot(t)
}

// admitLocalTasks reports whether the requests of o may run on its owned record. If not, o
// waits. A record that has just arrived needs no second slot.
func (l *Layer) admitLocalTasks(o *origin) bool {
	class := admission.Writes
	if l.delaysTakeover(o) {
		class = admission.FirstWrites
	}
	if held, isAdmitted := o.slot.GetClass(); isAdmitted && held != class {
		return true
	}
	// First writes are as few as the acquires before them, which do not wait for voters either.
	if class == admission.Writes && !l.scheduler.IsQueued(o, class) {
		if voters, isBlocked := l.findBlockingVoters(o.key); isBlocked {
			l.scheduler.Block(o, class, voters)
			return false
		}
	}
	return l.scheduler.Admit(o, class, getVoterGroup(l.findPartition(o.key)), l.now.Monotonic)
}

// delaysTakeover reports whether a device has no service until the local requests of o have
// run: its handle has yet to write, or its acquire is queued behind them.
func (l *Layer) delaysTakeover(o *origin) bool {
	h, newest := l.findEntry(o.key).handle, o.queue[len(o.queue)-1]
	return l.scheduler.IsQueued(o, admission.FirstWrites) ||
		!newest.isDone() && (newest.request.Action == clientapi.Acquire || h != nil && h.awaitsFirstWrite && h.token == newest.request.Token)
}

// getVoterGroup returns one voter that stands for all of those of partition.
func getVoterGroup(partition *clustermap.Partition) admission.Peers {
	return admission.Peers{partition.FindNewestVoter()}
}

// findBlockingVoters returns congested voters without which key has no write quorum.
func (l *Layer) findBlockingVoters(key string) (congested admission.Peers, isBlocked bool) {
	if l.replicator.CanLog(key) {
		return congested, false
	}
	partition := l.findPartition(key)
	voters := partition.Voters
	responsiveCount := len(voters)
	for index := range voters {
		if voter := voters[index].Incarnation; l.host.IsCongested(voter) {
			if responsiveCount--; congested[0] == 0 {
				congested[0] = voter
			}
			congested[1] = voter
		}
	}
	return congested, congested[0] != 0 && responsiveCount < partition.CountRequiredVoters()
}

// isStillBlocked reports whether work, which is an origin, still needs peers, and they are still congested.
func (l *Layer) isStillBlocked(work admission.Work, class admission.Class, peers admission.Peers) bool {
	return l.host.IsCongested(peers[0]) && l.host.IsCongested(peers[1]) &&
		(class != admission.Writes || !l.replicator.CanLog(work.(*origin).key))
}

// admitCommit reports whether e may send its load or write now. If not, e waits.
func (l *Layer) admitCommit(e *entry) bool {
	p := e.pipeline
	// A write-back completes a load, and local operations waited before they ran.
	if p.loaded != nil || hasLocalOperation(p.uncommitted) {
		l.holdSlot(p, p.uncommitted)
	}
	return p.slot.IsHeld() || l.scheduler.Admit(p, admission.Commits, getVoterGroup(l.clusterMap.Partitions[e.partition]), l.now.Monotonic)
}

// admitLoad reports whether e, which was granted to o, may send its load now. If not, e waits.
// Acquires leave in groups by home, whose records have many different voters. So their loads
// wait again, in groups by voters, or none of them would share a packet.
func (l *Layer) admitLoad(o *origin, e *entry) bool {
	if o.purpose != lookup.PurposeAcquire || o.acquirer.isDone() || o.acquirer.request.getLookupClass() != admission.Acquires {
		o.slot.MoveTo(&e.pipeline.slot)
		return l.admitCommit(e)
	}
	o.slot.Complete(l.now.Monotonic)
	return l.scheduler.Admit(e.pipeline, admission.Loads, getVoterGroup(l.clusterMap.Partitions[e.partition]), l.now.Monotonic)
}

// holdSlot gives a slot to the write or the confirmation of jobs, without a wait.
func (l *Layer) holdSlot(p *pipeline, jobs []job) {
	switch {
	case p.slot.IsHeld():
	case hasLocalOperation(jobs):
		l.scheduler.Hold(&p.slot, admission.Writes, l.now.Monotonic)
	default:
		l.scheduler.Hold(&p.slot, admission.Commits, l.now.Monotonic)
	}
}

func hasLocalOperation(jobs []job) bool {
	return slices.ContainsFunc(jobs, func(j job) bool {
		return j.task != nil && !j.task.isDone() && j.task.request.Action == clientapi.Execute
	})
}

// admitWaitingWork fills the slots that have become free.
func (l *Layer) admitWaitingWork() {
	l.advanceResumes()
	l.startDetachments()
	l.scheduler.StartWaiting(l.now.Monotonic)
	l.fireEventTimers()
}

// startWork is the admission.StartFunc of the layer.
func (l *Layer) startWork(work admission.Work, class admission.Class) {
	switch work := work.(type) {
	case *origin:
		l.startOrigin(work, class)
	case *pipeline:
		l.startCommit(work)
	case *singleTask:
		l.startSingleTask(work, class)
	}
}

// skipLateTask reports whether t has completed, or is too near its deadline to begin (B3).
// It then still waits for its deadline, because its caller would only retry sooner.
func (l *Layer) skipLateTask(t *task, class admission.Class) bool {
	t.isSkipped = t.isDone() ||
		t.request.Action != clientapi.Release && !l.scheduler.CheckDeadline(class, t.deadline-l.now.Monotonic, l.config.GetTimeout(t.request))
	return t.isSkipped
}

func (l *Layer) startOrigin(o *origin, class admission.Class) {
	o.queue = slices.DeleteFunc(o.queue, func(t *task) bool { return l.skipLateTask(t, class) })
	l.advanceOrigin(o)
}

func (l *Layer) startCommit(p *pipeline) {
	switch e := p.entry; {
	case !p.IsAwaited():
		p.slot.Release()
		l.giveUpRecord(e)
	case p.isLoading:
		l.replicator.Load(e.key, e.sequence, p.grantedEntries)
	default:
		l.advancePipeline(e)
	}
}

func (l *Layer) startSingleTask(s *singleTask, class admission.Class) {
	switch {
	case l.skipLateTask(s.task, class):
		s.slot.Release()
	case class == admission.Locates:
		l.sendLocate(s.task)
	default:
		// An origin that waits for a slot takes this one, so that the acquire does not wait twice.
		if o := l.getOrigin(s.request.Key); o.lookupID == 0 {
			s.slot.MoveTo(&o.slot)
		}
		s.slot.Release()
		l.dispatch(s.task)
	}
}
