package placement

import (
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// While the cluster is in format 5, its members may run a release that knows only voters and next
// voters. This file expresses the layout in those, and converts them once the format has risen (R7).

// convertToSets leaves the copy to startMoves, so that the partitions do not all begin theirs at once.
func convertToSets(draft *clustermap.Map, partition *clustermap.Partition) *clustermap.Partition {
	converted := draft.ConvertToSets(partition)
	converted.IsCopying = converted.IsNew
	return converted
}

// awaitsConversion reports whether the only closed set of partition is that of format 5, and no failure makes its copy urgent.
func awaitsConversion(m *clustermap.Map, partition *clustermap.Partition) bool {
	return isCopyDeferred(partition) && len(partition.ClosedSets) == 1 && partition.ClosedSets[0].IsMajority &&
		haveSameMembers(partition.ClosedSets[0].Members, partition.Voters) && countWritableReplicas(m, partition.Voters) == len(partition.Voters)
}

// recordMajorityFacts is recordFacts in format 5.
func recordMajorityFacts(draft *clustermap.Map, partition *clustermap.Partition, report syncReport, lostDisks []string) *clustermap.Partition {
	blocking := slices.Compact(slices.Sorted(slices.Values(slices.Concat(partition.BlockingSources, report.blocked))))
	if report.isComplete(partition.Next) && areUsableNextVoters(draft, partition.Next) && draft.GetZoneRule().SurvivesZoneLoss(partition.Next) {
		committed := setNextVoters(partition, nil, nil)
		committed.Voters, committed.CopiedConfigNumber = partition.Next, partition.ConfigNumber
		partition = committed
	} else if len(partition.RecoverySources) > 0 && len(blocking) > len(partition.BlockingSources) {
		partition = setNextVoters(partition, partition.Next, partition.RecoverySources)
		partition.BlockingSources = blocking
	}
	return draft.MarkLostDisks(partition, lostDisks)
}

func setNextVoters(partition *clustermap.Partition, next []clustermap.Replica, sources []clustermap.Incarnation) *clustermap.Partition {
	changed := *partition
	changed.MajorityConfiguration = clustermap.MajorityConfiguration{Next: next, RecoverySources: sources}
	changed.ConfigNumber++
	return &changed
}

func areUsableNextVoters(m *clustermap.Map, next []clustermap.Replica) bool {
	return len(next) > 0 && countWritableReplicas(m, next) == len(next)
}

// reviseMajorityConfiguration is reviseSets in format 5. A next voter copies at once, so
// substitutes are left out while their reservations last, and two voters remain.
func (l *layout) reviseMajorityConfiguration(draft *clustermap.Map, assigned *assignment, partition *clustermap.Partition, now time.Duration) *clustermap.Partition {
	var sources []clustermap.Incarnation
	preferred := assigned.getMembers()
	if assigned.awaitsReturn(now) && !hasReplicaWhere(draft, partition.Voters, isDecommissioning) {
		preferred = assigned.slots
	}
	if needsRecovery(draft, partition) {
		// Only next voters report that their disks are empty or old.
		preferred = [replicaCount]*node{}
		for index, source := range l.listRecoverySources(partition) {
			preferred[index], sources = source, append(sources, source.incarnation)
		}
	}
	isValid := areUsableNextVoters(draft, partition.Next) && l.zoneRule.SurvivesZoneLoss(partition.Next)
	if isValid && l.hasValidSources(draft, partition, sources) {
		return partition
	}
	next := l.chooseMembers(draft, preferred, partition, nil)
	for _, slow := range preferred {
		// A third voter delays no majority.
		if next != nil && len(next) < replicaCount && slow.canHoldReplicas() && !clustermap.HasReplica(next, slow.incarnation) {
			next = append(next, slow.makeReplica())
		}
	}
	if next == nil || assigned.isFrozen || haveSameMembers(next, partition.Voters) || !l.needsNewSet(draft, partition, next) {
		next, sources = nil, nil
	}
	if len(next)+len(partition.Next) == 0 {
		return partition
	}
	return setNextVoters(partition, next, sources)
}

// hasValidSources reports whether a reconfiguration can go on, now that its recovery would have sources.
// A blocked one starts again with a further source, since a process seems continuous even if another ran in its place.
func (l *layout) hasValidSources(draft *clustermap.Map, partition *clustermap.Partition, sources []clustermap.Incarnation) bool {
	if !needsRecovery(draft, partition) {
		return true
	}
	return len(partition.RecoverySources) > 0 && (len(partition.BlockingSources) == 0 || len(sources) <= len(partition.RecoverySources)) &&
		!slices.ContainsFunc(partition.RecoverySources, func(source clustermap.Incarnation) bool { return !draft.IsMember(source) })
}

// needsRecovery reports whether no read quorum of the voters is alive.
func needsRecovery(m *clustermap.Map, partition *clustermap.Partition) bool {
	liveCount := 0
	for _, voter := range partition.Voters {
		if m.IsMember(voter.Incarnation) {
			liveCount++
		}
	}
	return len(partition.Voters) > 0 && liveCount < clustermap.ReadQuorumSize(len(partition.Voters))
}

// listRecoverySources returns the nodes of the partition's voters. While one whose disk is not declared
// lost is absent, only a read quorum of continuous voters can do without it, and otherwise it returns nil.
func (l *layout) listRecoverySources(partition *clustermap.Partition) []*node {
	var sources, continuous []*node
	awaitsDisk := false
	for _, voter := range partition.Voters {
		known := l.nodes[voter.Name]
		if known == nil || known.incarnation == 0 {
			awaitsDisk = awaitsDisk || !voter.DiskLost
			continue
		}
		if sources = append(sources, known); known.process <= voter.Incarnation {
			continuous = append(continuous, known)
		}
	}
	switch {
	case !awaitsDisk:
		return sources
	case len(continuous) >= clustermap.ReadQuorumSize(len(partition.Voters)):
		return continuous
	default:
		return nil
	}
}

// listAwaitedVoters is Map.ListAwaitedReplicas in format 5.
func listAwaitedVoters(m *clustermap.Map, partition *clustermap.Partition) []clustermap.Replica {
	if !needsRecovery(m, partition) || len(partition.Next) > 0 && len(partition.BlockingSources) == 0 {
		return nil
	}
	set := clustermap.ReplicaSet{Members: slices.Clone(partition.Voters), IsMajority: true}
	for index := range set.Members {
		if member := m.FindNode(&set.Members[index]); member != nil && slices.Contains(partition.BlockingSources, member.Incarnation) {
			set.Members[index].EmptyIncarnation = member.Incarnation
		}
	}
	return m.ListAwaited(set, nil)
}

// losesMajority reports whether the voters or the next voters include a stopping node, and have no live
// majority in two zones without it. It matches names, because a restarted node is still needed as a recovery source.
func losesMajority(m *clustermap.Map, zoneRule clustermap.ZoneRule, partition *clustermap.Partition, names []string) bool {
	return slices.ContainsFunc(names, partition.NamesNode) &&
		!m.CanCommit(zoneRule, partition, func(voter clustermap.Replica) bool { return m.IsWritable(voter) && !slices.Contains(names, voter.Name) })
}

// checkMajorityIsHealthy returns an error if a majority without the named members needs a demoted voter.
func checkMajorityIsHealthy(m *clustermap.Map, names []string) error {
	for _, partition := range m.Partitions {
		if partition.HasSets || !slices.ContainsFunc(names, partition.NamesNode) {
			continue
		}
		for replica := range partition.ListReplicas() {
			if member := m.FindMember(replica.Incarnation); member != nil && member.Demotion.DelaysQuorums() && !slices.Contains(names, member.Name) {
				return describeSlowQuorum(names, member)
			}
		}
	}
	return nil
}
