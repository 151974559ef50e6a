package placement

import (
	"cmp"
	"slices"
	"time"
)

// Where it is possible, the selected nodes form disjoint triples, and each group
// is on one triple (R15). Only two failures within one triple then stop a partition,
// and an owner's flushes (L4) share packets. The triples are a function of the layout,
// so a new leader arrives at the same ones. See journal/design/proxied-writes.md.

// triple holds the nodes of a group in order of name.
type triple [replicaCount]*node

func makeTriple(nodes [replicaCount]*node) triple {
	slices.SortFunc(nodes[:], func(a, b *node) int { return cmp.Compare(a.name, b.name) })
	return nodes
}

func (t triple) countNodesIn(nodes []*node) (count int) {
	for _, member := range t {
		if slices.Contains(nodes, member) {
			count++
		}
	}
	return count
}

// canFormTriples reports whether selected divides into triples of three zones.
func canFormTriples(selected []candidateNode) bool {
	tripleCount := len(selected) / replicaCount
	return tripleCount > 0 && len(selected)%replicaCount == 0 &&
		!slices.ContainsFunc(selected, func(candidate candidateNode) bool { return candidate.zoneRank >= tripleCount })
}

// formTriples divides l.receivers into triples. It keeps together the nodes that
// share the most partitions of groups.
func (l *layout) formTriples(groups []*group) (triples []triple) {
	var existing []triple
	loads := map[triple]int{}
	for _, g := range groups {
		holders := makeTriple(g.slots)
		if loads[holders] == 0 {
			existing = append(existing, holders)
		}
		loads[holders] += g.size
	}
	slices.SortStableFunc(existing, func(a, b triple) int { return cmp.Compare(loads[b], loads[a]) })

	pool := newNodePool(l.receivers)
	for _, minKeptCount := range []int{2, 1} {
		for _, holders := range existing {
			if holders.countNodesIn(pool.nodes) >= minKeptCount {
				triples = append(triples, pool.takeTriple(holders[:]))
			}
		}
	}
	for len(pool.nodes) > 0 {
		triples = append(triples, pool.takeTriple(nil))
	}
	return triples
}

// nodePool holds the nodes that are in no triple yet, least loaded first. No zone
// has more than a third of them.
type nodePool struct {
	nodes     []*node
	zoneSizes map[string]int
}

func newNodePool(nodes []*node) *nodePool {
	pool := &nodePool{nodes: slices.Clone(nodes), zoneSizes: map[string]int{}}
	slices.SortStableFunc(pool.nodes, func(a, b *node) int { return cmp.Or(a.load-b.load, cmp.Compare(a.nameHash, b.nameHash)) })
	for _, member := range nodes {
		pool.zoneSizes[member.zone]++
	}
	return pool
}

// takeTriple removes nodes of three zones, as many as possible from preferred.
// It takes one from every zone that has a third of the pool.
func (p *nodePool) takeTriple(preferred []*node) triple {
	var taken assignment
	tripleCount := len(p.nodes) / replicaCount
	for slot := range taken.slots {
		best, bestScore := -1, -1
		for index, candidate := range p.nodes {
			score := 0
			if p.zoneSizes[candidate.zone] == tripleCount {
				score += 2
			}
			if slices.Contains(preferred, candidate) {
				score++
			}
			if score > bestScore && taken.countZoneConflicts(slot, candidate) == 0 {
				best, bestScore = index, score
			}
		}
		taken.slots[slot] = p.nodes[best]
		p.zoneSizes[p.nodes[best].zone]--
		p.nodes = slices.Delete(p.nodes, best, best+1)
	}
	return makeTriple(taken.slots)
}

// placeOnTriples makes the first placement.
func (l *layout) placeOnTriples() {
	triples := l.formTriples(nil)
	for index := range l.groups {
		l.assignTriple(&l.groups[index], triples[index%len(triples)])
	}
}

func (l *layout) assignTriple(g *group, holders triple) {
	g.former, g.formerSlot = nil, 0
	for slot, holder := range holders {
		l.assignSlot(g, slot, holder)
	}
}

// triplePlan lists the groups that a triple is to hold.
type triplePlan struct {
	triple
	groups []*group
	load   int
}

func (p *triplePlan) addGroup(g *group) { p.groups, p.load = append(p.groups, g), p.load+g.size }

func (p *triplePlan) removeLastGroup() *group {
	last := p.groups[len(p.groups)-1]
	p.groups, p.load = p.groups[:len(p.groups)-1], p.load-last.size
	return last
}

func comparePlanLoads(a, b *triplePlan) int { return cmp.Compare(a.load, b.load) }

// levelTriples puts each group on a triple, levels the triples' loads, and returns
// the number of moves. It waits while a selected node is absent or slow, and
// for RetirementDelay after the selection has shrunk, because that may be temporary.
func (l *layout) levelTriples(movable []*group, now time.Duration) (moveCount int) {
	isShrinking := l.retireAt != never && !slices.ContainsFunc(l.receivers, func(n *node) bool { return n.load == 0 })
	if !l.hasCompleteTriples() || isShrinking && now < l.retireAt {
		return 0
	}
	plans := l.planTriples(movable)
	for {
		source, receiver := slices.MaxFunc(plans, comparePlanLoads), slices.MinFunc(plans, comparePlanLoads)
		if source.load-receiver.load <= l.groupSize {
			break
		}
		receiver.addGroup(source.removeLastGroup())
	}
	for _, plan := range plans {
		for _, g := range plan.groups {
			if makeTriple(g.slots) != plan.triple {
				l.assignTriple(g, plan.triple)
				moveCount++
			}
		}
	}
	return moveCount
}

func (l *layout) hasCompleteTriples() bool {
	return l.tripleCount > 0 && len(l.receivers) == l.tripleCount*replicaCount
}

// planTriples gives each group to the least loaded of the triples that have most
// of its copies. The last groups of a plan are thus the cheapest to give away.
func (l *layout) planTriples(groups []*group) (plans []*triplePlan) {
	for _, formed := range l.formTriples(groups) {
		plans = append(plans, &triplePlan{triple: formed})
	}
	remaining := slices.Clone(groups)
	for copyCount := replicaCount; copyCount >= 0; copyCount-- {
		remaining = slices.DeleteFunc(remaining, func(g *group) bool {
			var best *triplePlan
			for _, plan := range plans {
				if (best == nil || plan.load < best.load) && plan.countNodesIn(g.slots[:]) == copyCount {
					best = plan
				}
			}
			if best != nil {
				best.addGroup(g)
			}
			return best != nil
		})
	}
	return plans
}
