package ownership

// groupsPerWindow makes a group a small share of its window.
const groupsPerWindow = 32

// originQueue holds the keys that wait for a window, in groups whose messages go
// to one peer. A group starts at once, so its keys share packets. In a large
// cluster each would otherwise need its own, however long the queue (B2).
type originQueue struct {
	admissionQueue[*originGroup]
	// openGroups has each peer's newest group, until that starts.
	openGroups map[peerPair]*originGroup
}

type originGroup struct {
	peer    peerPair
	origins []*origin
}

func (q *originQueue) enqueue(o *origin, peer peerPair) {
	group := q.openGroups[peer]
	if group == nil || len(group.origins) >= q.limit/groupsPerWindow {
		if q.openGroups == nil {
			q.openGroups = map[peerPair]*originGroup{}
		}
		group = &originGroup{peer: peer}
		q.openGroups[peer], q.waiting = group, append(q.waiting, group)
	}
	o.waitsIn, group.origins = q, append(group.origins, o)
}

// startGroups passes the keys of the oldest groups to start, while a slot is free
// or a group has no task left.
func (q *originQueue) startGroups(start func(*origin)) {
	q.startWaiting(q.hasTask, func(group *originGroup) { q.startGroup(group, start) })
}

// startUnless passes to start the keys of each group whose peer is not blocked.
func (q *originQueue) startUnless(isBlocked func(peerPair) bool, start func(*origin)) {
	groups := q.waiting
	q.waiting = nil
	for _, group := range groups {
		if isBlocked(group.peer) && q.hasTask(group) {
			q.waiting = append(q.waiting, group)
		} else {
			q.startGroup(group, start)
		}
	}
}

func (q *originQueue) startGroup(group *originGroup, start func(*origin)) {
	if q.openGroups[group.peer] == group {
		delete(q.openGroups, group.peer)
	}
	for _, o := range group.origins {
		if o.waitsIn == q {
			o.waitsIn = nil
			start(o)
		}
	}
}

func (q *originQueue) hasTask(group *originGroup) bool {
	for _, o := range group.origins {
		if o.waitsIn == q && o.dropCompletedTasks() {
			return true
		}
	}
	return false
}
