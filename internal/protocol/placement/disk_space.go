package placement

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// This file keeps partitions from the nodes that have no room for them (R27). The layout ignores disk space,
// so a partition returns to its slots when their nodes have room again.

// hasRoomFor reports whether a member with that space should be a voter of partition. The copy
// of a further partition would take the reserve, and so would its writes, of which it has no earlier versions.
func hasRoomFor(partition *clustermap.Partition, name string, space clustermap.DiskSpace) bool {
	return space == clustermap.SpaceAmple || space == clustermap.SpaceLow && hasNode(partition.GetCopiedSet(), name)
}

// mustLeaveAtOnce reports whether a voter's lack of room cannot wait for a paced move.
func mustLeaveAtOnce(partition *clustermap.Partition, name string, space clustermap.DiskSpace) bool {
	return space == clustermap.SpaceExhausted || space != clustermap.SpaceAmple && !hasNode(partition.GetCopiedSet(), name)
}

// replaceMembersWithoutRoom edits members, the next voters of partition id, and returns them.
func (l *layout) replaceMembersWithoutRoom(draft *clustermap.Map, id int, members []clustermap.Replica) []clustermap.Replica {
	partition := draft.Partitions[id]
	for index := len(members) - 1; index >= 0 && l.hasNodeWithLowSpace && partition.IsPlaced(); index-- {
		current := l.nodes[members[index].Name]
		if hasRoomFor(partition, current.name, current.diskSpace) {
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
	return len(others) >= minVoterCount && l.zoneRule.SurvivesZoneLoss(others) && mustLeaveAtOnce(partition, current.name, current.diskSpace) &&
		(!hasNode(partition.GetCopiedSet(), current.name) || !slices.ContainsFunc(others, isFilling))
}

// chooseNodeWithRoom returns the best node to join others in place of current, or nil. It prefers a
// further zone, then a node that saves a copy, and otherwise spreads the groups evenly.
func (l *layout) chooseNodeWithRoom(partition *clustermap.Partition, id int, current *node, others []clustermap.Replica) (best *node) {
	var bestRank [5]uint64
	isNewcomer := !hasNode(partition.GetCopiedSet(), current.name)
	for _, candidate := range l.nodes {
		hasCopy, hasRoom := hasNode(partition.GetCopiedSet(), candidate.name), hasRoomFor(partition, candidate.name, candidate.diskSpace)
		isEligible := hasRoom && candidate.isHealthy() || isNewcomer && hasCopy && candidate.isTolerable() && candidate.diskSpace < clustermap.SpaceExhausted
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
