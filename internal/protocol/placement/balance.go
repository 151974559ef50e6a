package placement

import (
	"cmp"
	"slices"
	"time"
)

// maxLevelingMoves bounds the time that one rebalancing step takes at the leader.
const maxLevelingMoves = 256

// rebalance moves groups between available nodes and returns the number of
// moves. No move reduces a group's zone count.
func (l *layout) rebalance(now time.Duration) int {
	zones := map[string]bool{}
	for _, member := range l.receivers {
		zones[member.zone] = true
	}
	var movable []*group
	moveCount := 0
	for index := range l.groups {
		if g := &l.groups[index]; !g.isFrozen && g.countHolders((*node).isHealthy) == replicaCount {
			movable = append(movable, g)
			if l.restoreFormer(g) {
				moveCount++
			}
		}
	}
	for _, g := range movable {
		if countZones(g.slots) < min(replicaCount, len(zones)) {
			l.spreadZones(g)
			moveCount++
		}
	}
	if slices.ContainsFunc(l.groups, func(g group) bool { return g.isFrozen }) {
		// The nodes that these groups wait for will be selected again when they return.
		return moveCount
	}
	if l.tripleCount > 0 {
		if moveCount > 0 {
			return moveCount // These moves may change the selection.
		}
		return l.levelTriples(movable, now)
	}
	moveCount += l.retireSurplus(movable, now)
	return moveCount + l.levelLoads(movable)
}

// restoreFormer returns a slot to the node that still has its data.
func (l *layout) restoreFormer(g *group) bool {
	if !g.former.canReceive() {
		return false
	}
	gain := g.computeZoneGain(g.formerSlot, g.former)
	if gain < 0 || gain == 0 && g.former.load >= g.slots[g.formerSlot].load {
		return false
	}
	l.assignSlot(g, g.formerSlot, g.former)
	return true
}

// spreadZones replaces the most loaded node that shares its zone with another (R10).
func (l *layout) spreadZones(g *group) {
	conflictingSlot := -1
	for slot, holder := range g.slots {
		if g.countZoneConflicts(slot, holder) > 0 && (conflictingSlot < 0 || holder.load > g.slots[conflictingSlot].load) {
			conflictingSlot = slot
		}
	}
	l.assignSlot(g, conflictingSlot, l.chooseNode(g, conflictingSlot))
}

// levelLoads moves groups from the most to the least loaded nodes. Each move
// narrows the gap between two nodes, so repeated calls reach zero moves.
func (l *layout) levelLoads(movable []*group) int {
	groupsOf := map[*node][]*group{}
	for _, g := range movable {
		for _, holder := range g.slots {
			groupsOf[holder] = append(groupsOf[holder], g)
		}
	}
	byLoad := slices.Clone(l.receivers)
	sortByLoad := func() { slices.SortStableFunc(byLoad, func(a, b *node) int { return cmp.Compare(a.load, b.load) }) }
	sortByLoad()
	moveCount := 0
	isZoneFull := map[string]bool{}
	for len(byLoad) > 1 && moveCount < maxLevelingMoves {
		receiver := byLoad[0]
		if isZoneFull[receiver.zone] {
			byLoad = byLoad[1:]
			continue
		}
		g, slot := l.findLevelingMove(receiver, byLoad, groupsOf)
		if g == nil {
			// The more loaded nodes of this zone would find no move either.
			isZoneFull[receiver.zone] = true
			continue
		}
		l.assignSlot(g, slot, receiver)
		groupsOf[receiver] = append(groupsOf[receiver], g)
		sortByLoad()
		moveCount++
	}
	return moveCount
}

// findLevelingMove returns a slot that receiver should take from the most
// loaded node that has one, or a nil group. groupsOf may list groups that a
// node has since given away.
func (l *layout) findLevelingMove(receiver *node, byLoad []*node, groupsOf map[*node][]*group) (*group, int) {
	for _, source := range slices.Backward(byLoad) {
		if source.load-receiver.load <= l.groupSize {
			break
		}
		for _, g := range groupsOf[source] {
			slot := slices.Index(g.slots[:], source)
			if slot >= 0 && !slices.Contains(g.slots[:], receiver) && g.computeZoneGain(slot, receiver) >= 0 {
				return g, slot
			}
		}
	}
	return nil, 0
}

// computeZoneGain returns the change in the zone count of a if candidate takes the slot.
func (a *assignment) computeZoneGain(slot int, candidate *node) int {
	changed := a.slots
	changed[slot] = candidate
	return countZones(changed) - countZones(a.slots)
}

func countZones(nodes [replicaCount]*node) int {
	count := 0
	for index, holder := range nodes {
		if !slices.ContainsFunc(nodes[:index], func(earlier *node) bool { return earlier.zone == holder.zone }) {
			count++
		}
	}
	return count
}
