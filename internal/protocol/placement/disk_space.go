package placement

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// This file keeps partitions from the nodes that have no room for them (R27). The layout ignores disk space,
// so a partition returns to its slots when their nodes have room again.

// markReturningNodes finds the nodes with low space that are the voter of no more partitions than another node has copied, which is at least as full.
// Such a node has probably returned with its data, and would otherwise get back less than it had.
func (l *layout) markReturningNodes(draft *clustermap.Map) {
	if !l.hasNodeWithLowSpace {
		return
	}
	voterCounts, copiedCounts := map[string]int{}, map[string]int{}
	for _, partition := range draft.Partitions {
		for _, voter := range partition.Voters {
			if voterCounts[voter.Name]++; hasNode(partition.GetCopiedSet(), voter.Name) {
				copiedCounts[voter.Name]++
			}
		}
	}
	var maxCopiedCounts [clustermap.SpaceExhausted + 1]int
	for _, known := range l.nodes {
		for space := range min(known.diskSpace, clustermap.SpaceFull) + 1 {
			maxCopiedCounts[space] = max(maxCopiedCounts[space], copiedCounts[known.name])
		}
	}
	for _, known := range l.nodes {
		known.isReturning = voterCounts[known.name] <= maxCopiedCounts[min(known.diskSpace, clustermap.SpaceExhausted)]
	}
}

// isNewcomer reports whether partition would add to the data of n. Its copy would take the
// reserve, and so would its writes, of which n has no earlier versions.
func (n *node) isNewcomer(partition *clustermap.Partition) bool {
	return !hasNode(partition.GetCopiedSet(), n.name) && (!n.isReturning || !clustermap.HasReplica(partition.Voters, n.incarnation))
}

func (n *node) hasRoomFor(partition *clustermap.Partition) bool {
	return n.diskSpace == clustermap.SpaceAmple || n.diskSpace == clustermap.SpaceLow && !n.isNewcomer(partition)
}

// mustLeaveAtOnce reports whether a voter's lack of room cannot wait for a paced move.
func (n *node) mustLeaveAtOnce(partition *clustermap.Partition) bool {
	return n.diskSpace >= clustermap.SpaceExhausted || n.diskSpace != clustermap.SpaceAmple && n.isNewcomer(partition)
}

// replaceMembersWithoutRoom edits members, the next voters of partition id, and returns them.
func (l *layout) replaceMembersWithoutRoom(draft *clustermap.Map, id int, members []clustermap.Replica) []clustermap.Replica {
	partition := draft.Partitions[id]
	for index := len(members) - 1; index >= 0 && l.hasNodeWithLowSpace && partition.IsPlaced(); index-- {
		current := l.nodes[members[index].Name]
		if current.hasRoomFor(partition) {
			continue
		}
		others := slices.Delete(slices.Clone(members), index, index+1)
		if replacement := l.chooseNodeWithRoom(partition, id, current, others); replacement != nil {
			members[index] = replacement.makeReplica()
		} else if l.canDoWithout(partition, current, others) {
			members = others
		}
	}
	return members
}

// canDoWithout reports whether two copies on others are better than a third on current. If all three disks are
// filling, current keeps the copy that it has, since the writes would be refused without it too.
func (l *layout) canDoWithout(partition *clustermap.Partition, current *node, others []clustermap.Replica) bool {
	isFilling := func(other clustermap.Replica) bool { return l.nodes[other.Name].diskSpace != clustermap.SpaceAmple }
	return len(others) >= minVoterCount && l.zoneRule.SurvivesZoneLoss(others) && current.mustLeaveAtOnce(partition) &&
		(current.isNewcomer(partition) || !slices.ContainsFunc(others, isFilling))
}

// chooseNodeWithRoom returns the best node to join others in place of current, or nil. It prefers a
// further zone, then a node that saves a copy, and otherwise spreads the groups evenly.
func (l *layout) chooseNodeWithRoom(partition *clustermap.Partition, id int, current *node, others []clustermap.Replica) (best *node) {
	var bestRank [5]uint64
	isNewcomer := current.isNewcomer(partition)
	for _, candidate := range l.nodes {
		hasCopy, hasRoom := hasNode(partition.GetCopiedSet(), candidate.name), candidate.hasRoomFor(partition)
		isEligible := hasRoom && candidate.isHealthy() || isNewcomer && !candidate.isNewcomer(partition) && candidate.isTolerable() && candidate.diskSpace < clustermap.SpaceExhausted
		if !isEligible || hasNode(others, candidate.name) {
			continue
		}
		members := append(slices.Clip(others), candidate.makeReplica())
		rank := [...]uint64{
			countTrue(hasRoom, candidate.isHealthy()), uint64(clustermap.CountZones(members)), countTrue(hasCopy),
			countTrue(clustermap.HasReplica(partition.Voters, candidate.incarnation)), rand.NewPCG(candidate.nameHash, uint64(id/l.groupSize)).Uint64(),
		}
		if l.zoneRule.SurvivesZoneLoss(members) && (best == nil || cmp.Or(slices.Compare(rank[:], bestRank[:]), cmp.Compare(candidate.name, best.name)) > 0) {
			best, bestRank = candidate, rank
		}
	}
	return best
}

func countTrue(conditions ...bool) (count uint64) {
	for _, condition := range conditions {
		if condition {
			count++
		}
	}
	return count
}
