package owner

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/protocol/admission"
)

// This file holds the requests of clients until a window has a slot for them (B14). The shard
// does nothing for them meanwhile, and their callers can withdraw them without its lock.

// waitingKeyBytes is what a waitingKey counts towards Config.MaxPendingBytes.
const waitingKeyBytes = 256

// ErrTooManyRequests refuses a request that would wait beyond Config.MaxPendingBytes (B15).
var ErrTooManyRequests = fmt.Errorf("%w: too many requests are pending", errOverloaded)

// waitingKey is the requests for one key that wait for their first slot. They start together, and so share a
// commit. It keeps its position when its callers give up, so that their retries do not wait again.
type waitingKey struct {
	scheduled
	key   string
	class admission.Class
	tasks []*task
	// buffer is the first array of tasks.
	buffer [1]*task
	// index is the map of the intake that has the key.
	index map[string]*waitingKey
	// entry and execute are those of the first write, or nil. They only save cache misses when that starts.
	entry   *entry
	execute *Execute
	// isBlocked is set while the key waits for congested peers (B5).
	isBlocked atomic.Bool
}

// IsAwaited does not read the requests, which their callers may be reusing.
func (w *waitingKey) IsAwaited() bool { return slices.ContainsFunc(w.tasks, (*task).isAwaited) }

func (w *waitingKey) addTask(t *task) {
	if len(w.tasks) == cap(w.tasks) {
		w.tasks = slices.DeleteFunc(w.tasks, func(earlier *task) bool { return !earlier.isAwaited() })
		w.tasks = slices.Grow(w.tasks, len(w.tasks))
	}
	t.waiting, w.tasks = w, append(w.tasks, t)
	t.unclaim()
}

// intake has the waiting keys.
type intake struct {
	*shardState
	tasks    *taskTable
	admitter *admitter
	origins  *originTable

	// unorderedAcquires are apart from byKey, because other requests overtake them.
	byKey, unorderedAcquires map[string]*waitingKey
}

// submit starts t, or makes it wait. In that case the shard must claim t before it reads its request again.
func (in *intake) submit(t *task) {
	request, index := t.request, in.byKey
	if t.isUnorderedAcquire {
		index = in.unorderedAcquires
	}
	class, mustWait := in.admitter.findFullWindow(t)
	w := index[request.Key]
	switch {
	case in.isFull(t, index) && (mustWait || w != nil || in.mayBeHeldUp(request.Key)):
		in.stats.Refusals++
		in.tasks.stalls.recordFailedTask(t)
		in.tasks.complete(t, ErrTooManyRequests)
	// It has spent most of its timeout before its submission, and fails at its deadline (B3).
	case !mustWait && t.deadline-t.submittedAt < t.timeout/2 && !request.IsCleanup() && in.admitter.skipLateTask(t, class):
	// Other requests wait for the end of a turn, and the writes before an acquire delay a takeover.
	case w != nil && request.GetTurn() != clientapi.EndTurn && (!t.isAcquire || w.class == admission.Acquires):
		w.addTask(t)
	case mustWait && w == nil && (t.isUnorderedAcquire || in.origins.byKey[request.Key] == nil):
		in.addKey(t, class, index)
	default:
		in.passToOrigin(request.Key)
		in.origins.dispatch(t)
	}
}

// isFull reports whether t exceeds the limit of pending requests (B15). Acquires have their own, so that they displace no connected device.
func (in *intake) isFull(t *task, index map[string]*waitingKey) bool {
	return in.tasks.sumPendingBytes(t.isAcquire)+int64(len(index))*waitingKeyBytes > in.config.MaxPendingBytes && !t.request.IsCleanup()
}

// IsTooManyRequests reports whether requestCount small requests reach MaxPendingBytes.
func (c *Config) IsTooManyRequests(requestCount int) bool {
	return int64(requestCount)*requestOverheadBytes >= c.MaxPendingBytes
}

// mayBeHeldUp reports whether a request for key could wait although its window has a free slot.
func (in *intake) mayBeHeldUp(key string) bool {
	e := in.admitter.entries.find(key)
	return in.origins.byKey[key] != nil || e != nil && e.pipeline != nil || in.lacksQuorum(key)
}

func (in *intake) addKey(t *task, class admission.Class, index map[string]*waitingKey) {
	w := &waitingKey{key: t.request.Key, class: class, index: index}
	if !t.hasTicket {
		w.key = strings.Clone(w.key)
	}
	if class == admission.Writes {
		w.entry, w.execute = in.admitter.entries.find(w.key), t.request.AsExecute()
	}
	w.tasks, index[w.key] = w.buffer[:0], w
	w.slot.Partition = in.clusterMap.HashKey(w.key)
	w.addTask(t)
	if !in.blockIfCongested(w) {
		in.admitter.scheduler.Enqueue(w, class, in.admitter.findGroupPeers(w.slot.Partition, class))
	}
}

func (in *intake) blockIfCongested(w *waitingKey) bool {
	peers, isBlocked := in.admitter.findCongestedPeers(w.key, w.class)
	if w.isBlocked.Store(isBlocked); isBlocked {
		in.admitter.scheduler.Block(w, w.class, peers)
	}
	return isBlocked
}

// start continues w, which has got a slot.
func (in *intake) start(w *waitingKey) {
	in.admitter.entries.setRecent(w.entry)
	// The handle has been reclaimed meanwhile (H27), so the slot would end before the commit.
	if w.class == admission.Resumes && in.admitter.entries.findServing(w.key) != nil {
		w.class = admission.Writes
		w.slot.Release()
		if !in.admitter.scheduler.Admit(w, w.class, in.admitter.findGroupPeers(w.slot.Partition, w.class), in.now.Monotonic) {
			return
		}
	}
	if w.IsAwaited() && in.blockIfCongested(w) {
		return
	}
	started := in.claimTasks(w, func(t *task) bool { return in.admitter.skipLateTask(t, w.class) })
	if len(started) == 0 {
		w.slot.Release()
		return
	}
	// One write of an owned record needs no origin, and its commit takes the slot again.
	if w.class == admission.Writes && len(started) == 1 && in.origins.byKey[w.key] == nil && in.origins.owner.runWithoutLookup(started[0]) {
		w.slot.Release()
		return
	}
	in.passToOrigin(w.key)
	// An origin that waits for a slot takes this one, so that no request waits twice.
	o := in.origins.get(w.key)
	if o.lookupID == 0 {
		w.slot.MoveTo(&o.slot)
	}
	w.slot.Release()
	in.origins.dispatchAll(o, started)
}

// passToOrigin makes the requests that wait for key do so in its origin, in front of one that is about to follow.
func (in *intake) passToOrigin(key string) {
	if w := in.byKey[key]; w != nil {
		w.slot.Release()
		if passed := in.claimTasks(w, func(*task) bool { return false }); len(passed) > 0 {
			in.origins.dispatchAll(in.origins.get(key), passed)
		}
	}
}

// passResumeToOrigin is passToOrigin if the requests for key wait for the slot of a resume, which they no longer need.
func (in *intake) passResumeToOrigin(key string) {
	if w := in.byKey[key]; w != nil && w.class == admission.Resumes {
		in.passToOrigin(key)
	}
}

// claimTasks removes w, and returns its tasks. It leaves out those for which shouldSkip is true, which stay unclaimed until their deadlines.
func (in *intake) claimTasks(w *waitingKey, shouldSkip func(*task) bool) []*task {
	delete(w.index, w.key)
	claimed := slices.DeleteFunc(w.tasks, func(t *task) bool { return t.isAwaited() && shouldSkip(t) || !in.claim(t) })
	for _, t := range claimed {
		t.waiting = nil
	}
	w.tasks = nil
	return claimed
}

// claim reports whether the shard may use the request of t. It ends t if its caller has withdrawn it.
func (in *intake) claim(t *task) bool {
	if t.isDone() || t.waiting == nil || t.claim() {
		return !t.isDone()
	}
	in.tasks.removeWithdrawn(t)
	return false
}

// claimAll precedes the end of the shard.
func (in *intake) claimAll() {
	in.tasks.all.VisitAll(func(t *task) { in.claim(t) })
}
