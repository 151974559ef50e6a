package ownership

import "github.com/roamkv/roamkv/internal/model/clientapi"

// Each acquire that is abandoned in the backlog lets creditsPerAbandonment of the
// newest go first. After maxCredits of them in a row, the oldest goes.
const creditsPerAbandonment, maxCredits = 4, 32

// acquireBacklog holds the acquires behind those that will fill the window next (B2).
// Acquires share no commit, so until then they need no origin, which is most of
// what a waiting request costs under the layer's lock.
type acquireBacklog struct {
	tasks []*task
	// newestFirstCredits keeps a node from serving only callers that are about to give up (B3).
	newestFirstCredits int
}

// hasEnoughAcquires reports whether the keys that wait fill a window, and a group for every home.
func (l *Layer) hasEnoughAcquires() bool {
	return len(l.admission.acquires.waiting) >= groupsPerWindow+2*len(l.clusterMap.Members)
}

// deferAcquire reports whether t has joined the backlog. Later requests for its
// key overtake it there, so it must be unordered.
func (l *Layer) deferAcquire(t *task) bool {
	b := &l.admission.acquireBacklog
	if t.request.Action != clientapi.Acquire || !t.request.Unordered || len(b.tasks) == 0 && !l.hasEnoughAcquires() {
		return false
	}
	t.isSkipped, b.tasks = true, append(b.tasks, t)
	return true
}

func (l *Layer) dispatchAcquireBacklog() {
	for b := &l.admission.acquireBacklog; len(b.tasks) > 0; {
		switch oldest := b.tasks[0]; {
		case oldest.isDone() || l.wouldTimeOut(oldest, &l.admission.acquires.window):
			b.take(false)
			b.newestFirstCredits = min(b.newestFirstCredits+creditsPerAbandonment, maxCredits)
		case l.hasEnoughAcquires():
			return
		default:
			if t := b.take(b.newestFirstCredits > 0); !t.isDone() {
				t.isSkipped, b.newestFirstCredits = false, max(b.newestFirstCredits-1, 0)
				l.dispatch(t)
			}
		}
	}
}

func (b *acquireBacklog) take(isNewest bool) (taken *task) {
	if last := len(b.tasks) - 1; isNewest {
		taken, b.tasks[last], b.tasks = b.tasks[last], nil, b.tasks[:last]
	} else {
		taken, b.tasks[0], b.tasks = b.tasks[0], nil, b.tasks[1:]
	}
	if len(b.tasks) == 0 {
		b.tasks = nil
	}
	return taken
}
