package placement

import (
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// This file opens, copies and removes the replica sets of partitions (R5, R20).

// maxOptionalSetCount is the number of closed sets from which a partition copies at once, and opens only
// the sets that its writes need. The list itself has no limit, or a failure could block writes for ever.
const maxOptionalSetCount = 4

// A node returns even then if that saves a full copy, unless the list has more than maxListedIncarnations of it.
const maxListedIncarnations = 2

// hasTooManySets allows twice as many while no copy is missing, so that three voters that are late
// in any order, each with one substitute, cause no full copy.
func hasTooManySets(draft *clustermap.Map, partition *clustermap.Partition) bool {
	count := len(partition.ClosedSets)
	return count >= 2*maxOptionalSetCount || count >= maxOptionalSetCount && !hasAllCopies(draft, partition)
}

// hasAllCopies reports whether every set of partition has three members that stay, in as many zones as the open set.
// Only a demotion or a move has then replaced a voter, and the copy adds no redundancy.
func hasAllCopies(draft *clustermap.Map, partition *clustermap.Partition) bool {
	for _, set := range partition.ListSets() {
		if set.IsMajority || countWritableReplicas(draft, set.Members) < replicaCount || hasReplicaWhere(draft, set.Members, isDraining) ||
			clustermap.CountZones(set.Members) < clustermap.CountZones(partition.Voters) {
			return false
		}
	}
	return true
}

// recordFacts applies the members' reports and the operator's declarations to a partition.
func recordFacts(draft *clustermap.Map, partition *clustermap.Partition, report syncReport, lostDisks []string) *clustermap.Partition {
	if !draft.HasReplicaSets() {
		return recordMajorityFacts(draft, partition, report, lostDisks)
	}
	if !partition.HasSets {
		return recordFacts(draft, convertToSets(draft, partition), syncReport{}, lostDisks)
	}
	if partition.IsCopying && report.isComplete(partition.Voters) {
		partition = partition.FinishCopy()
	}
	// The leader has assessed the declarations without the reports.
	partition = draft.MarkLostDisks(partition, lostDisks)
	for _, incarnation := range report.blocked {
		partition = draft.MarkEmptyDisk(partition, incarnation)
	}
	return draft.DiscontinueExpelled(partition)
}

// recordLosses follows recordFacts, so the map that lets readers do without some writes also says so (R23).
func recordLosses(draft *clustermap.Map, accepted clustermap.PartitionSet, emptyStarts map[clustermap.Incarnation]bool) {
	loss := &draft.Settings.DataLoss
	accepted = accepted.Union(loss.Partitions)
	var lost []clustermap.PartitionID
	for index, partition := range draft.Partitions {
		id, needsAcknowledgement := clustermap.PartitionID(index), false
		if draft.Partitions[id], needsAcknowledgement = draft.RecordLoss(draft.ResolveLostMajority(partition, accepted.Contains(id)), emptyStarts); needsAcknowledgement {
			lost = append(lost, id)
		}
	}
	if lost != nil {
		loss.Partitions, loss.Epoch = loss.Partitions.Union(clustermap.MakePartitionSet(lost)), draft.Epoch
	}
}

// reviseSets makes the changes to a partition that cannot wait for their turn. While it lacks
// sources it makes none, because each node that starts after an outage would add a set.
func (l *layout) reviseSets(draft *clustermap.Map, id int, input *Input) *clustermap.Partition {
	partition, assigned, now := draft.Partitions[id], &l.assignments[id], input.Now
	if !partition.HasSets {
		return l.reviseMajorityConfiguration(draft, assigned, partition, now)
	}
	if assigned.isFrozen {
		return partition
	}
	members := l.replaceMembersWithoutRoom(draft, id, l.chooseMarkedMembers(draft, assigned.getMembers(), partition))
	if members != nil && !haveSameMembers(members, partition.Voters) && l.needsNewSet(draft, partition, members) {
		if mayHaveStopped(draft, members, input) || replacesLastRunningVoter(draft, partition, members, input) || shrinksDuringShutdown(draft, partition, members, input) {
			l.hasPostponedSet = true
			return partition
		}
		partition = l.disks.openSet(draft, partition, members)
	}
	if isCopyDeferred(partition) && !awaitsConversion(draft, partition) && !hasAllCopies(draft, partition) && !mayDeferCopy(draft, assigned, partition, now) {
		partition = partition.StartCopy()
	}
	return partition
}

// chooseMembers returns the tolerable nodes of preferred, completed from the other members. It takes a slow
// or draining one only if the others are too few or in one zone, and returns nil if they all are (R19).
// isExcluded may be nil.
func (l *layout) chooseMembers(draft *clustermap.Map, preferred [replicaCount]*node, partition *clustermap.Partition, isExcluded func(clustermap.Incarnation) bool) []clustermap.Replica {
	isAllowed := func(candidate *node) bool { return isExcluded == nil || !isExcluded(candidate.incarnation) }
	members := make([]clustermap.Replica, 0, replicaCount)
	for _, candidate := range preferred {
		if candidate.isTolerable() && isAllowed(candidate) {
			members = append(members, candidate.makeReplica())
		}
	}
	minCount := computeMinVoterCount(draft, partition)
	canCommit := func() bool { return len(members) >= minCount && l.zoneRule.SurvivesZoneLoss(members) }
	// In format 5, a third voter would copy at once.
	if canCommit() && (len(members) == replicaCount || !partition.HasSets) {
		return members
	}
	candidates := slices.Clone(preferred[:])
	for _, voter := range partition.Voters {
		candidates = append(candidates, l.nodes[voter.Name])
	}
	for member := range draft.ListStableMembers() {
		candidates = append(candidates, l.nodes[member.Name])
	}
	for rank, isEligible := range []func(*node) bool{(*node).isHealthy, (*node).isTolerable, (*node).canHoldReplicas, (*node).isWritable} {
		for _, candidate := range candidates {
			if !isEligible(candidate) || !isAllowed(candidate) || clustermap.HasReplica(members, candidate.incarnation) {
				continue
			}
			if len(members) < replicaCount {
				members = append(members, candidate.makeReplica())
			} else if !canCommit() && candidate.zone != members[0].Zone {
				members[replicaCount-1] = candidate.makeReplica()
			}
		}
		if canCommit() && (rank > 0 || len(members) == replicaCount) {
			return members
		}
	}
	return nil
}

// computeMinVoterCount returns minVoterCount, or 1 for a partition of a development
// cluster that has never had a second voter and has no second member.
func computeMinVoterCount(m *clustermap.Map, partition *clustermap.Partition) int {
	if m.Settings.InitialNodeCount <= 1 && m.CountStableMembers() <= 1 && len(partition.Voters) <= 1 {
		return 1
	}
	return minVoterCount
}

// mayHaveStopped reports whether members are a set of fewer than three that may be dying in a power cut,
// or dead since one. Afterwards it would need every one of its disks, although it never took a write.
func mayHaveStopped(draft *clustermap.Map, members []clustermap.Replica, input *Input) bool {
	isUnconfirmed := func(replica clustermap.Replica) bool { return slices.Contains(input.Unconfirmed, replica.Incarnation) }
	return len(members) < replicaCount && (draft.CountStableMembers() < input.RaftQuorumSize || input.RemovesLeader || slices.ContainsFunc(members, isUnconfirmed))
}

// replacesLastRunningVoter reports whether none of members is known to run, and they would replace a voter that
// is only late. Such a set might never take a write, and yet every reader would need its disks.
func replacesLastRunningVoter(draft *clustermap.Map, partition *clustermap.Partition, members []clustermap.Replica, input *Input) bool {
	isConfirmed := func(replica clustermap.Replica) bool { return !slices.Contains(input.Unconfirmed, replica.Incarnation) }
	isUnfit := func(voter clustermap.Replica) bool {
		member := draft.FindMember(voter.Incarnation)
		return member == nil || member.Draining || isSlow(member.Demotion) || member.Demotion.Has(clustermap.FailedDisk)
	}
	return !slices.ContainsFunc(members, isConfirmed) && len(partition.Voters) == replicaCount &&
		slices.ContainsFunc(partition.Voters, isConfirmed) && !slices.ContainsFunc(partition.Voters, isUnfit)
}

// shrinksDuringShutdown reports whether members are two that would replace a working set of three, only for a drain
// that follows many others. They are probably about to stop too, and the restart would need both of their disks.
func shrinksDuringShutdown(draft *clustermap.Map, partition *clustermap.Partition, members []clustermap.Replica, input *Input) bool {
	isFaulty := func(voter clustermap.Replica) bool {
		member := draft.FindMember(voter.Incarnation)
		return member == nil || member.Demotion != 0
	}
	return input.FollowsManyDepartures && len(members) < replicaCount && len(partition.Voters) == replicaCount && !slices.ContainsFunc(partition.Voters, isFaulty)
}

// needsNewSet reports whether members must replace the open set now. Otherwise that is a move, which is paced.
func (l *layout) needsNewSet(draft *clustermap.Map, partition *clustermap.Partition, members []clustermap.Replica) bool {
	replacesFaultyVoter := slices.ContainsFunc(partition.Voters, func(voter clustermap.Replica) bool {
		member := draft.FindMember(voter.Incarnation)
		return !clustermap.HasReplica(members, voter.Incarnation) && (!canJoinSet(member) || l.nodes[member.Name].mustLeaveAtOnce(partition))
	})
	if replacesFaultyVoter || len(members) > len(partition.Voters) || !l.zoneRule.SurvivesZoneLoss(partition.Voters) {
		return true
	}
	if len(partition.ClosedSets) == 0 {
		return false
	}
	// A node that returns has only the differences to copy, and its substitute everything.
	savesFullCopy := countNewcomers(partition, members) < countNewcomers(partition, partition.Voters)
	if hasTooManySets(draft, partition) {
		return savesFullCopy && !slices.ContainsFunc(members, func(member clustermap.Replica) bool {
			return !hasNode(partition.Voters, member.Name) && countIncarnations(partition, member.Name) > maxListedIncarnations
		})
	}
	return savesFullCopy || isCopyDeferred(partition) && !awaitsConversion(draft, partition)
}

// countIncarnations returns how many incarnations of the named node the sets of partition list.
func countIncarnations(partition *clustermap.Partition, name string) int {
	incarnations := map[clustermap.Incarnation]bool{}
	for replica := range partition.ListReplicas() {
		if replica.Name == name {
			incarnations[replica.Incarnation] = true
		}
	}
	return len(incarnations)
}

// countNewcomers returns how many of replicas are on nodes that did not take part in the last copy of partition.
func countNewcomers(partition *clustermap.Partition, replicas []clustermap.Replica) (count int) {
	for _, replica := range replicas {
		if !hasNode(partition.GetCopiedSet(), replica.Name) {
			count++
		}
	}
	return count
}

func isCopyDeferred(partition *clustermap.Partition) bool {
	return len(partition.ClosedSets) > 0 && !partition.IsCopying
}

// mayDeferCopy reports whether the open set should not copy the partition yet, because a node
// that it lacks may return. That leaves every write on at least two running nodes.
func mayDeferCopy(draft *clustermap.Map, assigned *assignment, partition *clustermap.Partition, now time.Duration) bool {
	isReplaced := func(replica clustermap.Replica) bool { return !hasNode(partition.Voters, replica.Name) }
	if !assigned.awaitsReturn(now) || !slices.ContainsFunc(partition.GetCopiedSet(), isReplaced) || hasTooManySets(draft, partition) {
		return false
	}
	// The reservation of a node that is only late is long, so it must not postpone a third copy of any write.
	isOnlyLate := assigned.countAvailable() == replicaCount
	return !slices.ContainsFunc(partition.ClosedSets, func(set clustermap.ReplicaSet) bool {
		return set.IsMajority || countRunningNodes(draft, set.Members) < minVoterCount || isOnlyLate && countWritableReplicas(draft, set.Members) < replicaCount ||
			hasReplicaWhere(draft, set.Members, func(member *clustermap.Member) bool { return member.Draining && isNeededAsSource(draft, set, member) })
	})
}

// isNeededAsSource reports whether a draining member must stay until set, which names it, has been copied (M9).
func isNeededAsSource(m *clustermap.Map, set clustermap.ReplicaSet, member *clustermap.Member) bool {
	otherCount := 0
	for index := range set.Members {
		replica := &set.Members[index]
		if other := m.FindNode(replica); other != nil && other != member && replica.IsContinuous(other) && canKeepReplicas(other) {
			otherCount++
		}
	}
	return member.Decommissioning || set.IsMajority || otherCount < minVoterCount
}
