package placement

import (
	"cmp"
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// Replicas go to a selection of the nodes, one in Settings.NodesPerVoter (R12). A
// voter then receives more writes for each wake-up and each fsync. The selection
// is a function of the layout and the members, so a new leader arrives at the
// same one. See journal/design/voter-subset.md.

// preference orders the candidates for replicas, best first.
type preference int

const (
	holdsReplicas preference = iota
	hasReservedReplicas
	hasFormerData
	hasNoData
	// isCoordinator is last, so that leases do not queue behind a voter's load.
	isCoordinator
)

type candidateNode struct {
	*node
	preference preference
	// zoneRank is the number of better candidates in the same zone.
	zoneRank int
}

// selectNodes sets l.receivers, l.tripleCount and each node's isSelected. A node
// whose replicas are reserved keeps its position, so a restart selects no other node.
func (l *layout) selectNodes(draft *clustermap.Map, now time.Duration) (isChanged bool) {
	candidates := l.listCandidates(now)
	count := l.computeSelectionSize(draft.Settings, len(candidates))
	// Triples need a node outside the selection, to replace a lost one.
	l.tripleCount = 0
	if count < len(candidates) {
		sortCandidates(candidates)
		if candidates = candidates[:min(count, len(candidates))]; canFormTriples(candidates) {
			l.tripleCount = count / replicaCount
		}
	}
	for _, known := range l.nodes {
		known.isSelected = false
	}
	for _, selected := range candidates {
		selected.isSelected = true
	}

	previous, hasSurplus := l.receivers, false
	l.healthyNodes, l.healthyNodePerZone, l.receivers = nil, nil, nil
	for member := range draft.ListStableMembers() {
		known := l.nodes[member.Name]
		if known.isHealthy() {
			l.healthyNodes = append(l.healthyNodes, known)
			if len(l.healthyNodePerZone) < replicaCount && !slices.ContainsFunc(l.healthyNodePerZone, func(other *node) bool { return other.zone == known.zone }) {
				l.healthyNodePerZone = append(l.healthyNodePerZone, known)
			}
		}
		if known.canReceive() {
			l.receivers = append(l.receivers, known)
		}
		hasSurplus = hasSurplus || known.isSurplus()
	}
	if hasSurplus {
		l.retireAt = min(l.retireAt, now+l.config.RetirementDelay)
	} else {
		l.retireAt = never
	}
	return !slices.Equal(previous, l.receivers) || now >= l.retireAt
}

func (l *layout) computeSelectionSize(settings clustermap.Settings, candidateCount int) int {
	nodesPerTriple := replicaCount * max(1, int(settings.NodesPerVoter))
	tripleCount := (candidateCount + nodesPerTriple - 1) / nodesPerTriple
	size := max(replicaCount, l.config.MinVoterNodeCount, tripleCount*replicaCount)
	// InitialNodeCount keeps an outage from concentrating the replicas on about half of the remaining nodes.
	if max(candidateCount, int(settings.InitialNodeCount)) >= computeKeptLogMemberCount(l.config.MinLogMemberCount) {
		return max(size, int(settings.MinVoterCount))
	}
	return size
}

// listCandidates returns the nodes that are available or have reserved replicas, in any order.
func (l *layout) listCandidates(now time.Duration) []candidateNode {
	candidates := make([]candidateNode, 0, len(l.nodes))
	for _, known := range l.nodes {
		if known.isAvailable() || known.load > 0 && known.isReserved(now) {
			candidates = append(candidates, candidateNode{node: known, preference: known.getPreference()})
		}
	}
	return candidates
}

func (n *node) getPreference() preference {
	switch {
	case !n.isAvailable():
		return hasReservedReplicas
	case n.load > 0:
		return holdsReplicas
	case n.isFormer:
		return hasFormerData
	case n.isCoordinator:
		return isCoordinator
	default:
		return hasNoData
	}
}

// sortCandidates puts the best node of every zone first, then every second best,
// and so on, so that each prefix is spread evenly over the zones (R10). The nodes
// of a triple sort together. Other ties go by a hash, because hosts with adjacent
// names tend to fail together.
func sortCandidates(candidates []candidateNode) {
	slices.SortFunc(candidates, func(a, b candidateNode) int {
		return cmp.Or(cmp.Compare(a.preference, b.preference), cmp.Compare(b.load, a.load), cmp.Compare(a.lastPartition, b.lastPartition),
			cmp.Compare(a.nameHash, b.nameHash), cmp.Compare(a.name, b.name))
	})
	zoneCounts := map[string]int{}
	for index := range candidates {
		entry := &candidates[index]
		entry.zoneRank = zoneCounts[entry.zone]
		zoneCounts[entry.zone]++
	}
	slices.SortStableFunc(candidates, func(a, b candidateNode) int { return cmp.Compare(a.zoneRank, b.zoneRank) })
}

// retireSurplus gives the slots of nodes outside the selection to nodes inside
// it, once RetirementDelay has passed, and returns the number of moves.
func (l *layout) retireSurplus(movable []*group, now time.Duration) (moveCount int) {
	if now < l.retireAt {
		return 0
	}
	for _, g := range movable {
		for slot := range g.slots {
			if !g.slots[slot].isSurplus() {
				continue
			}
			if receiver := l.chooseNode(g, slot); receiver != nil && g.computeZoneGain(slot, receiver) >= 0 {
				l.assignSlot(g, slot, receiver)
				moveCount++
			}
		}
	}
	return moveCount
}
