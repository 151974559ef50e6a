package placement

import (
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// This file paces the copies that no failure requires: moves, conversions, repairs, and those after a demotion.

// maxMovingFraction limits optional copies to 1/8 of the partitions at a time.
const maxMovingFraction = 8

// startMoves begins optional copies. A node receives at most one group's worth of partitions at a time.
// In an overload it begins only those that add redundancy: a zone, or the third copy of data from format 5.
func (l *layout) startMoves(draft *clustermap.Map, current conditions, now time.Duration) {
	incomingCounts := map[clustermap.Incarnation]int{}
	movingCount := 0
	countMove := func(partition *clustermap.Partition) {
		if isMoving(partition) {
			movingCount++
			for _, receiver := range listReceivers(partition.GetCopiedSet(), listCopyingReplicas(partition)) {
				incomingCounts[receiver]++
			}
		}
	}
	for _, partition := range draft.Partitions {
		countMove(partition)
	}
	isBusy := func(receiver clustermap.Incarnation) bool { return incomingCounts[receiver] >= l.groupSize }
	for id, partition := range draft.Partitions {
		if movingCount >= max(1, len(draft.Partitions)/maxMovingFraction) {
			return
		}
		if l.awaitsPacedCopy(draft, id, now) {
			if !current.postponesWork && !slices.ContainsFunc(listReceivers(partition.GetCopiedSet(), partition.Voters), isBusy) {
				draft.Partitions[id] = partition.StartCopy()
				countMove(draft.Partitions[id])
			}
			continue
		}
		members := l.findMove(draft, id)
		if current.isOverloaded && !awaitsConversion(draft, partition) && clustermap.CountZones(members) <= clustermap.CountZones(partition.Voters) {
			continue
		}
		if awaitsConversion(draft, partition) {
			draft.Partitions[id] = partition.StartCopy()
			countMove(draft.Partitions[id])
		} else if members != nil && !slices.ContainsFunc(listReceivers(partition.Voters, members), isBusy) {
			draft.Partitions[id] = beginCopy(draft, partition, members, l.disks)
			countMove(draft.Partitions[id])
		}
	}
}

// awaitsPacedCopy reports whether the open set of a partition should copy it, although that adds no redundancy (D8).
func (l *layout) awaitsPacedCopy(draft *clustermap.Map, id int, now time.Duration) bool {
	partition := draft.Partitions[id]
	return isCopyDeferred(partition) && hasAllCopies(draft, partition) && !mayDeferCopy(draft, &l.assignments[id], partition, now)
}

// findMove returns the nodes of a partition's slots if all are healthy, and are not yet its voters. Others replace those without room.
func (l *layout) findMove(draft *clustermap.Map, id int) (members []clustermap.Replica) {
	partition, slots := draft.Partitions[id], l.assignments[id].slots[:]
	isReceiver := func(holder *node) bool { return !clustermap.HasReplica(partition.Voters, holder.incarnation) }
	if l.assignments[id].countHolders((*node).isHealthy) < replicaCount || !l.hasNodeWithLowSpace && !slices.ContainsFunc(slots, isReceiver) || !isAtRest(draft, partition) {
		return nil
	}
	for _, holder := range slots {
		members = append(members, holder.makeReplica())
	}
	members = l.replaceMembersWithoutRoom(draft, id, members)
	if !l.zoneRule.SurvivesZoneLoss(members) || len(members) < replicaCount || haveSameMembers(members, partition.Voters) {
		return nil
	}
	return members
}

// startRepairs begins the periodic repair (R9) of one batch of partitions. The
// stride spreads a batch over all groups, and so over all nodes.
// A partition that cannot be repaired records the reported epochs instead, which show the age of its disks too (R8).
func startRepairs(draft *clustermap.Map, step int, disks *diskReports) {
	for id := step; id < len(draft.Partitions); id += repairStepCount {
		if partition := draft.Partitions[id]; isAtRest(draft, partition) {
			draft.Partitions[id] = beginCopy(draft, partition, partition.Voters, disks)
		} else {
			draft.Partitions[id] = draft.RecordDiskEpochs(partition, disks.epochs)
		}
	}
}

// beginCopy makes members copy a partition that is at rest.
func beginCopy(draft *clustermap.Map, partition *clustermap.Partition, members []clustermap.Replica, disks *diskReports) *clustermap.Partition {
	switch {
	case !partition.HasSets:
		return setNextVoters(partition, members, nil)
	case haveSameMembers(members, partition.Voters):
		return partition.StartCopy()
	default:
		return disks.openSet(draft, partition, members).StartCopy()
	}
}

// isAtRest reports whether partition has one set, whose members all store writes, and no copy.
func isAtRest(m *clustermap.Map, partition *clustermap.Partition) bool {
	return partition.IsPlaced() && len(partition.ClosedSets)+len(listCopyingReplicas(partition)) == 0 &&
		countWritableReplicas(m, partition.Voters) == len(partition.Voters)
}

// isMoving reports whether partition has a copy that is no repair.
func isMoving(partition *clustermap.Partition) bool {
	if !partition.HasSets {
		return len(partition.Next) > 0 && !haveSameMembers(partition.Next, partition.Voters)
	}
	return partition.IsCopying && !partition.IsRepairing()
}

// listCopyingReplicas returns those whose reports the leader awaits.
func listCopyingReplicas(partition *clustermap.Partition) []clustermap.Replica {
	if partition.IsCopying {
		return partition.Voters
	}
	return partition.Next
}
