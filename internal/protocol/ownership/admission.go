package ownership

import (
	"fmt"
	"slices"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// This file is the node's back-pressure: rules B1 to B3 of
// docs/protocol/back-pressure.md. Requests wait at their origin before they run,
// and keys take turns. All that waited for one key then start together and share
// a commit, so an operation costs less as the load grows.

const (
	// slotBytes of a write take one more slot, so that large values overflow no
	// queue of the transport.
	slotBytes = 8 << 10
	// A task needs latencyMargin times the median latency before its deadline.
	latencyMargin = 2
)

// errOverloaded is the class of a request that ended while it waited for a slot.
var errOverloaded = fmt.Errorf("%w: the node is overloaded", clientapi.ErrUnavailable)

// admission has a window for each class of work, so that none starves another.
type admission struct {
	// local covers the requests for records that this node owns.
	local originQueue
	// acquires covers a takeover from its lookup to its first commit.
	acquires       originQueue
	acquireBacklog acquireBacklog
	// resumes covers the same for an unverified handle (H6).
	resumes originQueue
	// forwards covers the other requests for records that are elsewhere.
	forwards originQueue
	locates  admissionQueue[*task]
	// congested holds the keys that wait for their homes or voters (B5). Its limit only sizes its groups.
	congested originQueue
	// commits covers the loads and writes that have no other slot: those for other
	// nodes, for expiry, and for lookups whose slots expired, as after a crash.
	commits admissionQueue[*entry]
}

func newAdmission(config *Config) (a admission) {
	a.local.limit, a.commits.limit = config.MaxLocalWrites, config.MaxOtherCommits
	a.acquires.limit, a.forwards.limit, a.locates.limit = config.MaxLookups, config.MaxLookups, config.MaxLookups
	a.congested.limit = config.MaxLookups * groupsPerWindow
	// The lookup takes two, and a load a third.
	a.acquires.extraRoundTrips, a.forwards.extraRoundTrips = 3, 3
	a.resumes.window = window{limit: config.MaxLookups, isFixed: true}
	return a
}

// IsBacklogged reports whether requests wait for a slot.
func (l *Layer) IsBacklogged() bool {
	a := &l.admission
	return len(a.local.waiting)+len(a.resumes.waiting)+len(a.acquires.waiting)+len(a.forwards.waiting)+len(a.congested.waiting) > 0
}

// IsOverloaded reports whether more than two windows of requests are pending.
func (l *Layer) IsOverloaded() bool { return len(l.tasks) > 2*l.config.MaxLocalWrites }

// admitOrigin reports whether o holds a slot of q. If not, o waits in q.
func (l *Layer) admitOrigin(o *origin, q *originQueue) bool {
	switch {
	case o.slot.isHeld() && o.slot.window == &q.window:
	case o.waitsIn == q:
		return false
	case q.admitsAtOnce():
		o.waitsIn = nil
		q.hold(&o.slot, l.now.Monotonic)
	default:
		o.slot.release()
		q.enqueue(o, peerPair{l.findFirstPeer(o, q)})
		return false
	}
	return true
}

// findFirstPeer returns the home of a lookup, or one voter that stands for all of a write's.
func (l *Layer) findFirstPeer(o *origin, q *originQueue) (peer clustermap.Incarnation) {
	partition := l.findPartition(o.key)
	if q != &l.admission.local {
		return partition.Home
	}
	for index := range partition.Voters {
		peer = max(peer, partition.Voters[index].Incarnation)
	}
	return peer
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
	return p == nil || p.isWaiting || !p.isDirty && !p.isLoading && len(p.queued) == 0
}

// admitCommit reports whether e may send its load or write now. If not, e waits.
func (l *Layer) admitCommit(e *entry) bool {
	p, commits := e.pipeline, &l.admission.commits
	switch {
	case p.slot.isHeld():
	case p.loaded != nil:
		commits.hold(&p.slot, l.now.Monotonic)
	case hasLocalOperation(p.uncommitted):
		// They waited for the window before they ran.
		l.admission.local.hold(&p.slot, l.now.Monotonic)
	case p.isWaiting:
	case commits.admitsAtOnce():
		commits.hold(&p.slot, l.now.Monotonic)
	default:
		commits.waiting = append(commits.waiting, e)
	}
	p.isWaiting = !p.slot.isHeld()
	return !p.isWaiting
}

// countConfirmation gives a slot to a confirmation, which never waits for one.
func (l *Layer) countConfirmation(p *pipeline) {
	switch {
	case p.slot.isHeld():
	case hasLocalOperation(p.confirming):
		l.admission.local.hold(&p.slot, l.now.Monotonic)
	default:
		l.admission.commits.hold(&p.slot, l.now.Monotonic)
	}
}

func hasLocalOperation(jobs []job) bool {
	return slices.ContainsFunc(jobs, func(j job) bool {
		return j.task != nil && !j.task.isDone() && j.task.request.Action == clientapi.Execute
	})
}

// admitWaitingWork fills the slots that have become free. Work that has begun comes first.
func (l *Layer) admitWaitingWork() {
	a := &l.admission
	a.commits.startWaiting(isWaitingToCommit, l.startWaitingCommit)
	l.advanceResumes()
	l.startDetachments()
	l.fireEventTimers()
	for _, q := range [...]*originQueue{&a.local, &a.resumes, &a.acquires, &a.forwards} {
		q.startGroups(func(o *origin) { l.startWaitingOrigin(o, q) })
	}
	l.dispatchAcquireBacklog()
	a.locates.startWaiting(func(t *task) bool { return !t.isDone() }, l.startLocate)
}

func isWaitingToCommit(e *entry) bool { return e.pipeline != nil && e.pipeline.isWaiting }

func (l *Layer) startWaitingCommit(e *entry) {
	if !isWaitingToCommit(e) {
		return
	}
	p := e.pipeline
	if p.isLoading && !slices.ContainsFunc(p.queued, func(j job) bool { return !j.isAbandoned() }) {
		l.giveUpRecord(e)
		return
	}
	p.isWaiting = false
	l.admission.commits.hold(&p.slot, l.now.Monotonic)
	if p.isLoading {
		l.replicator.Load(e.key, e.sequence)
	} else {
		l.advancePipeline(e)
	}
}

func (l *Layer) startWaitingOrigin(o *origin, q *originQueue) {
	o.queue = slices.DeleteFunc(o.queue, func(t *task) bool {
		t.isSkipped = t.isDone() || l.wouldTimeOut(t, &q.window)
		return t.isSkipped
	})
	if len(o.queue) > 0 {
		q.recordTimeout(o.queue[0].getTimeout())
	}
	q.hold(&o.slot, l.now.Monotonic)
	l.advanceOrigin(o)
}

// wouldTimeOut reports whether t, which has waited, is too near its deadline to
// begin (B3). In a long overload all work would otherwise be wasted, and end with
// unknown outcomes. t still waits for its deadline, because its caller would only
// retry sooner.
func (l *Layer) wouldTimeOut(t *task, w *window) bool {
	return t.request.Action != clientapi.Release &&
		t.deadline-l.now.Monotonic < min(latencyMargin*w.medianLatency, t.getTimeout()/2)
}

func (l *Layer) expireSlots() {
	a := &l.admission
	if a.local.hasPromptCompletion {
		// The cluster is not overloaded, so stalled acquires wait for a silent owner.
		a.acquires.stallTimeout = 0
	}
	for _, w := range [...]*window{&a.local.window, &a.resumes.window, &a.acquires.window, &a.forwards.window, &a.locates.window, &a.commits.window} {
		w.expireSlots(l.now.Monotonic, &l.config)
	}
	l.resumeSweep.expireSlots(l.now.Monotonic, &l.config)
	l.hints.expireSlots(l.now.Monotonic, &l.config)
}
