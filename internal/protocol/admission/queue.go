package admission

import (
	"slices"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// Peers names the one or two nodes that some work needs first. It may name one twice.
type Peers [2]clustermap.Incarnation

// group is waiting work for the same peers. It starts at once, so that it shares
// packets. In a large cluster each message would otherwise need its own, however
// long the queue (B2).
type group struct {
	queue *queue
	peers Peers
	// members keeps work that has left the group, whose slot no longer points to it.
	members []Work
}

func (g *group) isAwaited() bool { return g.hasAwaitedMember(func(Work) bool { return true }) }

func (g *group) hasAwaitedMember(matches func(Work) bool) bool {
	return slices.ContainsFunc(g.members, func(work Work) bool { return work.GetSlot().group == g && work.IsAwaited() && matches(work) })
}

// queue holds groups in the order of their first members' arrival.
type queue struct {
	groups []*group
	// openGroups has the newest group of each of the peers, until that starts.
	openGroups map[Peers]*group
	// memberCount includes the work that has left its group.
	memberCount int
	// blockedIn is nil for the queue of a window.
	blockedIn *blockedQueues
}

func (q *queue) contains(slot *Slot) bool { return slot.group != nil && slot.group.queue == q }

func (q *queue) add(work Work, peers Peers, maxGroupSize int) {
	g := q.openGroups[peers]
	if g == nil || len(g.members) >= maxGroupSize {
		if q.openGroups == nil {
			q.openGroups = map[Peers]*group{}
		}
		g = &group{queue: q, peers: peers}
		q.openGroups[peers], q.groups = g, append(q.groups, g)
	}
	slot := work.GetSlot()
	slot.Release()
	slot.group, g.members = g, append(g.members, work)
	q.memberCount++
}

// takeOldestGroup removes the first group, and passes its members to visit.
func (q *queue) takeOldestGroup(visit func(Work)) {
	g := q.groups[0]
	q.groups[0], q.groups = nil, q.groups[1:]
	q.forgetGroup(g)
	for members := range slices.Chunk(g.members, prefetchCount) {
		prefetchWork(members)
		for _, work := range members {
			if slot := work.GetSlot(); slot.group == g {
				slot.Release()
				visit(work)
			}
		}
	}
}

const prefetchCount, prefetchStageCount = 16, 3

// Prefetcher is Work that can start its cache misses before it starts. Each stage may read what the one before it has loaded.
type Prefetcher interface{ Prefetch(stage int) }

func prefetchWork(members []Work) {
	for stage := range prefetchStageCount {
		for _, work := range members {
			if prefetcher, canPrefetch := work.(Prefetcher); canPrefetch {
				prefetcher.Prefetch(stage)
			}
		}
	}
}

func (q *queue) forgetGroup(g *group) {
	if q.openGroups[g.peers] == g {
		delete(q.openGroups, g.peers)
	}
	q.memberCount -= len(g.members)
}

// takeGroups removes and returns those of the first groupCount groups for which shouldTake returns true.
func (q *queue) takeGroups(groupCount int, shouldTake func(*group) bool) (taken []*group) {
	kept := slices.DeleteFunc(q.groups[:groupCount], func(g *group) bool {
		isTaken := shouldTake(g)
		if isTaken {
			q.forgetGroup(g)
			taken = append(taken, g)
		}
		return isTaken
	})
	copy(q.groups[len(taken):], kept)
	clear(q.groups[:len(taken)])
	q.groups = q.groups[len(taken):]
	return taken
}

// blockedQueues has a queue for each of the congested peers for which work waits (B5).
type blockedQueues struct {
	queues  []*queue
	byPeers map[Peers]*queue
	// checkCount counts the calls of moveToHead.
	checkCount int
}

func (b *blockedQueues) getQueue(peers Peers) *queue {
	q := b.byPeers[peers]
	if q == nil {
		if b.byPeers == nil {
			b.byPeers = map[Peers]*queue{}
		}
		q = &queue{blockedIn: b}
		b.byPeers[peers], b.queues = q, append(b.queues, q)
	}
	return q
}

// moveToHead moves the groups for which shouldMove returns true to the head of target. The groups of a queue
// nearly always agree, so it visits them only if the first awaited one or a sample may move (B16).
func (b *blockedQueues) moveToHead(target *queue, shouldMove func(*group) bool) {
	var moved []*group
	b.checkCount++
	b.queues = slices.DeleteFunc(b.queues, func(q *queue) bool {
		peers, groupCount := q.groups[0].peers, slices.IndexFunc(q.groups, (*group).isAwaited)
		if sample := q.groups[b.checkCount%len(q.groups)]; groupCount < 0 || shouldMove(q.groups[groupCount]) || sample.isAwaited() && shouldMove(sample) {
			groupCount = len(q.groups)
		}
		if moved = append(moved, q.takeGroups(groupCount, shouldMove)...); len(q.groups) == 0 {
			delete(b.byPeers, peers)
		}
		return len(q.groups) == 0
	})
	for _, g := range moved {
		g.queue = target
		target.memberCount += len(g.members)
	}
	target.groups = slices.Insert(target.groups, 0, moved...)
}
