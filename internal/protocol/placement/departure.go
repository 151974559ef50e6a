package placement

import (
	"fmt"
	"slices"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

const stopAdvice = "wait until 'roamkv status --check' succeeds, and stop one zone at a time, or drain the nodes"

// CheckSafeToStop returns an error if stopping the named members at once, without a drain, could
// stall a partition beyond their expulsion, slow it, or prolong a stall. It does not consider the
// coordinators' quorum, which the map does not show.
func CheckSafeToStop(m *clustermap.Map, names []string) error {
	return checkDeparture(m, names, m.GetZoneRule())
}

// CheckSafeToRestart is CheckSafeToStop for members that drain first. In format 5, only
// that moves a partition's copy in the second zone before writes need it (R19).
func CheckSafeToRestart(m *clustermap.Map, names []string) error { return checkDeparture(m, names, 1) }

func checkDeparture(m *clustermap.Map, names []string, majorityZoneRule clustermap.ZoneRule) error {
	hasStableNode := false
	for _, name := range names {
		member := m.FindMemberByName(name)
		if member == nil {
			return fmt.Errorf("node %q is not a member", name)
		}
		hasStableNode = hasStableNode || member.IsStable()
	}
	if !hasStableNode {
		return checkLogsSurvive(m, names)
	}
	if !isPlaced(m) {
		return fmt.Errorf("the cluster is waiting for its initial %d nodes", m.Settings.InitialNodeCount)
	}
	successors := listSuccessors(m, names...)
	if len(successors) < minVoterCount {
		return fmt.Errorf("stopping %q would leave %d partitions without a write quorum, because a write needs two nodes", names, len(m.Partitions))
	}
	if !m.GetZoneRule().SurvivesZoneLoss(successors) {
		return fmt.Errorf("without %q only one zone can store copies, and a write needs two; add a node in another zone", names)
	}
	if err := CheckHealthyQuorums(m, names); err != nil {
		return err
	}
	var exposed []int
	for id, partition := range m.Partitions {
		isExposed := !partition.HasSets && losesMajority(m, majorityZoneRule, partition, names)
		for _, set := range partition.ListSets() {
			isExposed = isExposed || partition.HasSets && leavesOneCopy(m, set, names)
		}
		if isExposed {
			exposed = append(exposed, id)
		}
	}
	if len(exposed) > 0 {
		return fmt.Errorf("stopping %q would leave %d partitions with too few copies on running nodes, among them partition %d; %s",
			names, len(exposed), exposed[0], stopAdvice)
	}
	return checkLogsSurvive(m, names)
}

// leavesOneCopy reports whether the set of a partition or a log names a stopping node, and has too few current copies without
// those nodes. One would serve, but a planned stop must leave the data able to survive a failure meanwhile.
func leavesOneCopy(m *clustermap.Map, set clustermap.ReplicaSet, names []string) bool {
	others := slices.DeleteFunc(slices.Clone(set.Members), func(replica clustermap.Replica) bool { return slices.Contains(names, replica.Name) })
	return len(others) < len(set.Members) && countWritableReplicas(m, others) < minVoterCount
}

// CheckHealthyQuorums returns an error if writes would wait for a slow member without the named ones.
func CheckHealthyQuorums(m *clustermap.Map, names []string) error {
	isDemoted := func(replica clustermap.Replica) bool { return !m.IsHealthyVoter(replica.Incarnation) }
	successors := listSuccessors(m, names...)
	slowIndex := slices.IndexFunc(successors, isDemoted)
	if healthy := slices.DeleteFunc(slices.Clone(successors), isDemoted); slowIndex < 0 || len(healthy) >= minVoterCount && m.GetZoneRule().SurvivesZoneLoss(healthy) {
		return checkMajorityIsHealthy(m, names)
	}
	return describeSlowQuorum(names, m.FindMember(successors[slowIndex].Incarnation))
}

func describeSlowQuorum(names []string, slow *clustermap.Member) error {
	return fmt.Errorf("without %q, writes would wait for node %q, which is demoted as %v; repair it, add a node, or wait until its replicas have moved",
		names, slow.Name, slow.Demotion)
}

// CheckRecordsAvailable returns an error if a partition has no write quorum or an owner log no
// tail. A drain cannot copy them, and would stop a disk that their recovery may need.
func CheckRecordsAvailable(m *clustermap.Map) error {
	if health := CountPartitions(m); health.UnavailablePartitions+health.BlockedLogs > 0 {
		return fmt.Errorf("%d partitions and %d owner logs are unavailable, so they cannot be copied; make the repairs that 'roamkv status' names",
			health.UnavailablePartitions, health.BlockedLogs)
	}
	return nil
}

// HasRoles reports whether an owner log or a partition depends on incarnation: as its home,
// as a voter, or as a source that a closed set cannot spare (M9).
func HasRoles(m *clustermap.Map, incarnation clustermap.Incarnation) bool {
	member := m.FindMember(incarnation)
	if member == nil || !member.IsStable() {
		return false
	}
	isNeeded := func(set clustermap.ReplicaSet) bool {
		return hasNode(set.Members, member.Name) && isNeededAsSource(m, set, member)
	}
	return holdsLog(m, member.Name) || slices.ContainsFunc(m.Partitions, func(partition *clustermap.Partition) bool {
		return partition.Home == incarnation || hasNode(partition.Voters, member.Name) || hasNode(partition.Next, member.Name) ||
			slices.ContainsFunc(partition.ClosedSets, isNeeded)
	})
}

// CanHandOver reports whether enough members remain for the named node to finish
// a drain. A partition never goes below two voters (R20) or two zones (R19).
func CanHandOver(m *clustermap.Map, name string) bool {
	successors := listSuccessors(m, name)
	return len(successors) >= minVoterCount && m.GetZoneRule().SurvivesZoneLoss(successors)
}

// CountSuccessors returns the number of other members that can store the named node's replicas.
func CountSuccessors(m *clustermap.Map, name string) int { return len(listSuccessors(m, name)) }

// listSuccessors returns a replica for each member that can store those of the named nodes.
func listSuccessors(m *clustermap.Map, names ...string) (successors []clustermap.Replica) {
	for member := range m.ListStableMembers() {
		if !slices.Contains(names, member.Name) && canKeepReplicas(member) {
			successors = append(successors, member.MakeReplica())
		}
	}
	return successors
}

// CanDecommission is CanHandOver for a node that will not return, so that a zone
// of which it is the last member stops counting (R19).
func CanDecommission(m *clustermap.Map, name string) bool {
	draft := *m
	draft.Members = slices.Clone(m.Members)
	if member := draft.FindMemberByName(name); member != nil {
		member.Decommissioning = true
	}
	return CanHandOver(&draft, name)
}

// HasPendingCopies reports whether a partition has fewer than three copies without the
// named node, and the other members can restore them without an operator.
func HasPendingCopies(m *clustermap.Map, name string) bool {
	successors := slices.DeleteFunc(listSuccessors(m, name), func(successor clustermap.Replica) bool {
		return m.HasReplicaSets() && isSlow(m.FindMember(successor.Incarnation).Demotion)
	})
	return len(successors) >= replicaCount && CountCopiesWithout(m, name) < replicaCount && CheckRecordsAvailable(m) == nil
}

// CountCopiesWithout returns the fewest copies that a partition has on the other members.
func CountCopiesWithout(m *clustermap.Map, name string) int {
	others := *m
	others.Members = slices.DeleteFunc(slices.Clone(m.Members), func(member clustermap.Member) bool { return member.Name == name })
	copyCount := replicaCount
	for _, partition := range m.Partitions {
		copyCount = min(copyCount, CountCopies(&others, partition))
	}
	return copyCount
}

// checkLogsSurvive returns an error if the named nodes would leave too few copies of a log. That of a running
// owner counts too: it has the only disks of the latest writes, and an ephemeral owner may vanish at any time.
func checkLogsSurvive(m *clustermap.Map, names []string) error {
	for index := range m.Logs {
		log := &m.Logs[index]
		owner := m.FindMember(log.ID.Owner)
		stopsOwner := owner != nil && slices.Contains(names, owner.Name)
		if leavesOneCopy(m, log.GetSet(), names) || stopsOwner && countWritableReplicas(m, log.Holders) < minVoterCount {
			return fmt.Errorf("stopping %q would leave too few copies of an owner log, which has the latest writes of its owner; %s", names, stopAdvice)
		}
	}
	return nil
}

func holdsLog(m *clustermap.Map, name string) bool {
	return slices.ContainsFunc(m.Logs, func(log clustermap.Log) bool { return log.FindHolder(name) != nil })
}
