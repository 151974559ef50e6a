package placement

import (
	"cmp"
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// A node that is absent, draining or late keeps its slots for a while, in case it returns. Meanwhile
// a substitute takes the new writes, so that each is on three disks and none waits for a copy (R20).

// getMembers returns the node that should take the writes of each slot, which may be unable to.
func (a *assignment) getMembers() (members [replicaCount]*node) {
	for slot, holder := range a.slots {
		members[slot] = cmp.Or(a.substitutes[slot], holder)
	}
	return members
}

// isReserved reports whether n takes no writes, but is expected to again.
func (n *node) isReserved(now time.Duration) bool {
	return n != nil && !n.isHealthy() && now < n.reservedUntil
}

// awaitsReturn reports whether a has reserved slots, and no other slot that lacks its node.
func (a *assignment) awaitsReturn(now time.Duration) bool {
	reservedCount := a.countHolders(func(holder *node) bool { return holder.isReserved(now) })
	return reservedCount > 0 && reservedCount+a.countHolders((*node).isHealthy) == replicaCount
}

// reviewSubstitutes dismisses the substitutes that are not needed or not healthy, and gives the
// others the slots whose reservations have ended. It reports whether a slot has changed.
func (l *layout) reviewSubstitutes(now time.Duration) (isChanged bool) {
	for id := range l.assignments {
		a := &l.assignments[id]
		for slot, substitute := range a.substitutes {
			switch holder := a.slots[slot]; {
			case substitute == nil:
			case holder.isHealthy() || !substitute.isHealthy():
				a.substitutes[slot] = nil
			case !a.isFrozen && !holder.isReserved(now) && l.mayReplace(a, slot, substitute):
				a.slots[slot], a.substitutes[slot], a.former, a.formerSlot, isChanged = substitute, nil, holder, slot, true
			}
		}
	}
	return isChanged
}

// restoreRestartedNodes returns its slots to a node that has restarted after its reservation, in the partitions that
// its replacement has yet to copy. It would not be ready before that full copy, and itself lacks only the differences (R21).
func (l *layout) restoreRestartedNodes(draft *clustermap.Map) (isChanged bool) {
	for id, partition := range draft.Partitions {
		a := &l.assignments[id]
		if len(partition.ClosedSets) == 0 || a.isFrozen {
			continue
		}
		copiedSet := partition.GetCopiedSet()
		for index := range copiedSet {
			restarted := l.nodes[copiedSet[index].Name]
			if !restarted.isHealthy() || slices.Contains(a.slots[:], restarted) ||
				!copiedSet[index].HasRestarted(draft.FindMember(restarted.incarnation)) || hasTooManySets(draft, partition) {
				continue
			}
			if slot := a.findNewcomerSlot(copiedSet, restarted); slot >= 0 {
				a.setHolder(slot, restarted)
				isChanged = true
			}
		}
	}
	return isChanged
}

// findNewcomerSlot returns a slot whose node is outside copiedSet, and which candidate can take without the loss of a zone, or -1.
func (a *assignment) findNewcomerSlot(copiedSet []clustermap.Replica, candidate *node) int {
	if slices.Contains(a.slots[:], nil) {
		return -1
	}
	for slot, holder := range a.slots {
		if !hasNode(copiedSet, holder.name) && a.computeZoneGain(slot, candidate) >= 0 {
			return slot
		}
	}
	return -1
}

// addSubstitutes finds one for each node of g that should take no writes. Only a slow node, which
// would delay every write, is worth the loss of a zone.
func (l *layout) addSubstitutes(g *group, now time.Duration) {
	for slot, holder := range g.slots {
		// A substitute that costs a zone cannot take a demoted node's slot, and rebalance skips its group (R10).
		if substitute := g.substitutes[slot]; substitute != nil && !g.isFrozen && !holder.isReserved(now) && l.canGainZone(&g.assignment, slot) {
			g.substitutes[slot] = nil
			substitute.substituteLoad -= g.size
		}
		if g.isFrozen || holder == nil || holder.isHealthy() || g.substitutes[slot] != nil {
			continue
		}
		members := assignment{slots: g.getMembers()}
		substitute := l.chooseSubstitute(&members, slot)
		if substitute == nil || holder.isTolerable() && members.countZoneConflicts(slot, substitute) > members.countZoneConflicts(slot, holder) {
			continue
		}
		if substitute.isIdle() && holder.successor == nil {
			holder.successor = substitute
		}
		g.substitutes[slot] = substitute
		substitute.substituteLoad += g.size
		l.storeAssignment(g)
	}
}

// canGainZone reports whether the substitute of slot shares its zone with another member of a,
// while a healthy node is in a zone that no member has.
func (l *layout) canGainZone(a *assignment, slot int) bool {
	members := assignment{slots: a.getMembers()}
	return members.countZoneConflicts(slot, a.substitutes[slot]) > 0 &&
		slices.ContainsFunc(l.healthyNodePerZone, func(candidate *node) bool { return members.countZoneConflicts(slot, candidate) == 0 })
}

// substituteRank orders the candidates that add equally many zones, best first.
type substituteRank int

const (
	// One idle node takes all slots of a holder, so that the triples stay disjoint (R15).
	isSuccessor substituteRank = iota
	isIdleInSameZone
	isIdleInOtherZone
	hasLoad
	// isFurtherIdleNode would enlarge the selection (R12).
	isFurtherIdleNode
)

func rankSubstitute(holder, candidate *node) substituteRank {
	switch {
	case candidate == holder.successor:
		return isSuccessor
	case !candidate.isIdle():
		return hasLoad
	case holder.successor != nil:
		return isFurtherIdleNode
	case candidate.zone == holder.zone:
		return isIdleInSameZone
	default:
		return isIdleInOtherZone
	}
}

// chooseSubstitute returns the best healthy node outside members for one of its slots, or nil.
func (l *layout) chooseSubstitute(members *assignment, slot int) (best *node) {
	holder, bestConflicts := members.slots[slot], 0
	if successor := holder.successor; successor != nil && members.countZoneConflicts(slot, successor) == 0 {
		return successor
	}
	for _, candidate := range l.healthyNodes {
		conflicts := members.countZoneConflicts(slot, candidate)
		if best != nil && conflicts > bestConflicts || slices.Contains(members.slots[:], candidate) {
			continue
		}
		if best == nil || cmp.Or(conflicts-bestConflicts, int(rankSubstitute(holder, candidate)-rankSubstitute(holder, best)),
			candidate.load+candidate.substituteLoad-best.load-best.substituteLoad,
			int(candidate.getPreference()-best.getPreference()), cmp.Compare(candidate.nameHash, best.nameHash)) < 0 {
			best, bestConflicts = candidate, conflicts
		}
	}
	return best
}
