package placement

import (
	"slices"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// maxMovingFraction limits optional moves to 1/8 of the partitions at a time.
const maxMovingFraction = 8

// reconfigurePartitions commits, replaces and starts reconfigurations (R5).
func reconfigurePartitions(draft *clustermap.Map, l *layout, reports syncReports) {
	var misplaced []int
	for id := range draft.Partitions {
		partition := *draft.Partitions[id]
		number := partition.ConfigNumber
		if reports.isComplete(clustermap.PartitionID(id), &partition) && areAllLive(draft, partition.Next) && l.zoneRule.SurvivesZoneLoss(partition.Next) {
			partition.Voters, partition.CopiedConfigNumber = partition.Next, number
			partition.Next, partition.RecoverySources, partition.BlockingSources = nil, nil, nil
			partition.ConfigNumber = number + 1
		}
		if blocking := reports.listBlockingSources(clustermap.PartitionID(id), &partition); len(blocking) > len(partition.BlockingSources) {
			partition.BlockingSources, partition.ConfigNumber = blocking, number+1
		}
		if pair := l.chooseHealthyPair(draft, id, &partition); pair != nil {
			if !haveSameMembers(pair, partition.Next) {
				partition.Next, partition.ConfigNumber = pair, number+1
			}
		} else if isValid := isNextValid(draft, l.zoneRule, &partition) && !l.hasFurtherSource(&partition); !isValid || l.hasReplacedReplica(id, partition.Next) {
			next, sources := chooseRequiredNext(draft, l, id, &partition)
			if len(next)+len(partition.Next) > 0 && (!isValid || !haveSameMembers(next, partition.Next)) {
				partition.Next, partition.RecoverySources, partition.BlockingSources, partition.ConfigNumber = next, sources, nil, number+1
			}
		}
		if partition.ConfigNumber != number {
			changed := partition
			draft.Partitions[id] = &changed
		}
		if isHealthy(draft, &partition) && l.assignments[id].isDifferentFrom(partition.Voters) {
			misplaced = append(misplaced, id)
		}
	}
	startMoves(draft, l, misplaced)
}

// isNextValid reports whether a reconfiguration is in progress and should continue.
func isNextValid(draft *clustermap.Map, zoneRule clustermap.ZoneRule, partition *clustermap.Partition) bool {
	switch {
	case len(partition.Next) == 0 || !areAllLive(draft, partition.Next) || hasFailedReplica(draft, partition.Next) || !zoneRule.SurvivesZoneLoss(partition.Next):
		return false
	case needsRecovery(draft, partition):
		return len(partition.RecoverySources) > 0 &&
			!slices.ContainsFunc(partition.RecoverySources, func(source clustermap.Incarnation) bool { return !draft.IsMember(source) })
	case needsShrink(draft, partition):
		survivors := listWritableReplicas(draft, partition.Voters)
		lacksSecondZone := len(survivors) == minVoterCount && !zoneRule.SurvivesZoneLoss(survivors)
		return (len(partition.Next) == minVoterCount || lacksSecondZone) && len(listReceivers(partition.Next, survivors)) == 0
	default:
		return true
	}
}

// hasFurtherSource reports whether a voter's node has returned since a recovery that is now
// blocked began without it. A process seems continuous even if another ran in its place (R8).
func (l *layout) hasFurtherSource(partition *clustermap.Partition) bool {
	return len(partition.BlockingSources) > 0 && len(l.listRecoverySources(partition)) > len(partition.RecoverySources)
}

// hasReplacedReplica reports whether live replicas include a demoted node whose slot
// has gone to another. Its copy could take long, and would be of no use.
func (l *layout) hasReplacedReplica(id int, replicas []clustermap.Replica) bool {
	return slices.ContainsFunc(replicas, func(replica clustermap.Replica) bool {
		holder := l.nodes[replica.Name]
		return holder.demotion.ExcludesReplicas() && !slices.Contains(l.assignments[id].slots[:], holder)
	})
}

// chooseRequiredNext returns the reconfiguration that availability, redundancy,
// a drain or a demotion requires. next is nil if none is required or possible.
func chooseRequiredNext(draft *clustermap.Map, l *layout, id int, partition *clustermap.Partition) (next []clustermap.Replica, sources []clustermap.Incarnation) {
	switch {
	case needsRecovery(draft, partition):
		for _, source := range l.listRecoverySources(partition) {
			next, sources = append(next, source.makeReplica()), append(sources, source.incarnation)
		}
		if sources == nil {
			return nil, nil
		}
		if next = extendToMinimum(draft, l, id, partition, listWritableReplicas(draft, next)); next == nil {
			return nil, nil
		}
		return next, sources
	case !areAllLive(draft, partition.Voters):
		// The survivors first become the voters (R7). If they are in one zone or only one
		// is left, writes wait, and copying to one other node ends that soonest.
		return extendToMinimum(draft, l, id, partition, listWritableReplicas(draft, partition.Voters)), nil
	case len(partition.Voters) == replicaCount && !hasReplicaWhere(draft, partition.Voters, isGivingUpReplicas) && l.zoneRule.SurvivesZoneLoss(partition.Voters):
		return nil, nil
	}
	// The partition is new, lacks a voter or a second zone, or has a draining (M9) or demoted one (D1).
	next = l.assignments[id].appendReplicas(nil, replicaCount)
	for _, replica := range partition.Voters {
		if l.nodes[replica.Name].canHoldReplicas() {
			next = appendReplica(next, replica, replicaCount)
		}
	}
	blocksWrites := hasFailedReplica(draft, partition.Voters) || len(partition.Voters) > 0 && !l.zoneRule.SurvivesZoneLoss(partition.Voters)
	if len(next) < computeMinVoterCount(draft, partition) && blocksWrites {
		return extendToMinimum(draft, l, id, partition, listWritableReplicas(draft, partition.Voters)), nil
	}
	if len(next) < computeMinVoterCount(draft, partition) {
		return nil, nil
	}
	if next = l.addSecondZone(draft, id, partition, next); haveSameMembers(next, partition.Voters) {
		return nil, nil
	}
	return next, nil
}

// extendToMinimum adds replicas until there are enough, in enough zones, to be voters, or
// returns nil. It takes a draining or flapping member only if the layout has no other.
func extendToMinimum(draft *clustermap.Map, l *layout, id int, partition *clustermap.Partition, replicas []clustermap.Replica) []clustermap.Replica {
	minCount := computeMinVoterCount(draft, partition)
	if len(replicas) > 0 && !l.zoneRule.SurvivesZoneLoss(replicas) {
		return l.addSecondZone(draft, id, partition, replicas)
	}
	replicas = l.assignments[id].appendReplicas(replicas, minCount)
	for _, member := range draft.Members {
		if len(replicas) >= minCount {
			break
		}
		if !hasFailedDisk(&member) {
			replicas = appendReplica(replicas, l.nodes[member.Name].makeReplica(), minCount)
		}
	}
	if len(replicas) < minCount {
		return nil
	}
	return l.addSecondZone(draft, id, partition, replicas)
}

// computeMinVoterCount returns minVoterCount, or 1 for a partition of a development
// cluster that has never had a second voter and has no second member.
func computeMinVoterCount(m *clustermap.Map, partition *clustermap.Partition) int {
	if m.Settings.InitialNodeCount <= 1 && len(m.Members) <= 1 && len(partition.Voters) <= 1 {
		return 1
	}
	return minVoterCount
}

// startMoves begins optional reconfigurations of healthy partitions. A node
// receives at most one group's worth of partitions at a time.
func startMoves(draft *clustermap.Map, l *layout, misplaced []int) {
	if len(misplaced) == 0 {
		return
	}
	incomingCounts := map[clustermap.Incarnation]int{}
	movingCount := 0
	countMove := func(partition *clustermap.Partition) {
		receivers := listReceivers(partition.Voters, partition.Next)
		for _, receiver := range receivers {
			incomingCounts[receiver]++
		}
		movingCount += min(1, len(receivers))
	}
	for _, partition := range draft.Partitions {
		countMove(partition)
	}
	isBusy := func(receiver clustermap.Incarnation) bool { return incomingCounts[receiver] >= l.groupSize }
	for _, id := range misplaced {
		if movingCount >= max(1, len(draft.Partitions)/maxMovingFraction) {
			return
		}
		next := l.assignments[id].appendReplicas(nil, replicaCount)
		if l.zoneRule.SurvivesZoneLoss(next) && !slices.ContainsFunc(listReceivers(draft.Partitions[id].Voters, next), isBusy) {
			setNext(draft, id, next)
			countMove(draft.Partitions[id])
		}
	}
}

// startRepairs begins the periodic reconfiguration (R9) of one batch of
// partitions. The stride spreads a batch over all groups, and so over all nodes.
func startRepairs(draft *clustermap.Map, step int) {
	for id := step; id < len(draft.Partitions); id += repairStepCount {
		if partition := draft.Partitions[id]; isHealthy(draft, partition) && !hasFailedReplica(draft, partition.Voters) {
			setNext(draft, id, partition.Voters)
		}
	}
}

func setNext(draft *clustermap.Map, id int, next []clustermap.Replica) {
	partition := *draft.Partitions[id]
	partition.Next = next
	partition.ConfigNumber++
	draft.Partitions[id] = &partition
}

// markLostDisks marks the expelled voters with the given names (R8).
func markLostDisks(draft *clustermap.Map, names []string) {
	if len(names) == 0 {
		return
	}
	for id := range draft.Partitions {
		for index, replica := range draft.Partitions[id].Voters {
			if replica.DiskLost || !slices.Contains(names, replica.Name) || draft.IsMember(replica.Incarnation) {
				continue
			}
			partition := *draft.Partitions[id]
			partition.Voters = slices.Clone(partition.Voters)
			partition.Voters[index].DiskLost = true
			partition.ConfigNumber++
			draft.Partitions[id] = &partition
		}
	}
}

func (n *node) makeReplica() clustermap.Replica {
	return clustermap.Replica{Incarnation: n.incarnation, Name: n.name, Zone: n.zone}
}

// appendReplicas adds the available nodes of a, and then the slow ones, until replicas
// has maxCount entries.
func (a *assignment) appendReplicas(replicas []clustermap.Replica, maxCount int) []clustermap.Replica {
	for _, isEligible := range []func(*node) bool{(*node).isAvailable, (*node).canHoldReplicas} {
		for _, holder := range a.slots {
			if isEligible(holder) {
				replicas = appendReplica(replicas, holder.makeReplica(), maxCount)
			}
		}
	}
	return replicas
}

// isDifferentFrom reports whether a is complete and names a node outside voters.
func (a *assignment) isDifferentFrom(voters []clustermap.Replica) bool {
	return a.countAvailable() == replicaCount &&
		slices.ContainsFunc(a.slots[:], func(holder *node) bool { return !clustermap.HasReplica(voters, holder.incarnation) })
}
