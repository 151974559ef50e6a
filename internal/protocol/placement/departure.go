package placement

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// CheckSafeToStop returns an error if stopping the named members at once,
// without a drain, could stall or slow a partition, or prolong a stall. It does not
// consider the coordinators' quorum, which the map does not show.
func CheckSafeToStop(m *clustermap.Map, names []string) error {
	if err := CheckSafeToRestart(m, names); err != nil {
		return err
	}
	zoneRule := m.GetZoneRule()
	isStopping := func(replica clustermap.Replica) bool { return slices.Contains(names, replica.Name) }
	for id, partition := range m.Partitions {
		isAffected := slices.ContainsFunc(partition.Voters, isStopping) || slices.ContainsFunc(partition.Next, isStopping)
		if isAffected && len(partition.Voters) > 0 && !m.CanCommit(zoneRule, partition, func(replica clustermap.Replica) bool { return m.IsWritable(replica) && !isStopping(replica) }) {
			return fmt.Errorf("without %q, partition %d has copies in only one zone, so its writes would wait for a new copy; "+
				"keep nodes in at least 3 zones, or restart with 'roamkv roll' and a command that drains the node", names, id)
		}
	}
	return nil
}

// CheckSafeToRestart is CheckSafeToStop for members that drain first. A partition
// can then move its copy in the second zone to a member that stays (R19).
func CheckSafeToRestart(m *clustermap.Map, names []string) error {
	isStopping := map[string]bool{}
	for _, name := range names {
		if m.FindMemberByName(name) == nil {
			return fmt.Errorf("node %q is not a member", name)
		}
		isStopping[name] = true
	}
	if len(names) > 0 && !isPlaced(m) {
		return fmt.Errorf("the cluster is waiting for its initial %d nodes", m.Settings.InitialNodeCount)
	}
	var stalled []int
	for id, partition := range m.Partitions {
		if losesQuorum(m, partition.Voters, isStopping) || losesQuorum(m, partition.Next, isStopping) {
			stalled = append(stalled, id)
		}
	}
	if len(stalled) > 0 {
		return fmt.Errorf("stopping %q would leave %d partitions without a write quorum, among them partition %d", names, len(stalled), stalled[0])
	}
	if !m.GetZoneRule().SurvivesZoneLoss(listSuccessors(m, names...)) {
		return fmt.Errorf("without %q only one zone can store copies, and a write needs two; add a node in another zone", names)
	}
	return cmp.Or(checkLogsSurvive(m, isStopping), CheckHealthyQuorums(m, names))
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

// losesQuorum reports whether replicas include a stopping node and have no live
// majority without it. It matches names, because a restarted node is still
// needed as a recovery source (R8).
func losesQuorum(m *clustermap.Map, replicas []clustermap.Replica, isStopping map[string]bool) bool {
	isAffected, remainingCount := false, 0
	for _, replica := range replicas {
		if isStopping[replica.Name] {
			isAffected = true
		} else if m.IsWritable(replica) {
			remainingCount++
		}
	}
	return isAffected && remainingCount < clustermap.WriteQuorumSize(len(replicas))
}

// HasRoles reports whether an owner log or a partition depends on incarnation: as its home,
// a current or next voter, or a disk that its recovery needs (M9).
func HasRoles(m *clustermap.Map, incarnation clustermap.Incarnation) bool {
	member := m.FindMember(incarnation)
	if member == nil {
		return false
	}
	isOwnDisk := func(replica clustermap.Replica) bool { return replica.Name == member.Name }
	return holdsLog(m, member.Name) || slices.ContainsFunc(m.Partitions, func(partition *clustermap.Partition) bool {
		return partition.Home == incarnation || clustermap.HasReplica(partition.Next, incarnation) || slices.ContainsFunc(partition.Voters, isOwnDisk)
	})
}

// CanHandOver reports whether enough members remain for the named node to finish
// a drain. A partition never goes below two voters (R7) or two zones (R19).
func CanHandOver(m *clustermap.Map, name string) bool {
	successors := listSuccessors(m, name)
	return len(successors) >= minVoterCount && m.GetZoneRule().SurvivesZoneLoss(successors)
}

// CountSuccessors returns the number of other members that can store the named node's replicas.
func CountSuccessors(m *clustermap.Map, name string) int { return len(listSuccessors(m, name)) }

// listSuccessors returns a replica for each member that can store those of the named nodes.
func listSuccessors(m *clustermap.Map, names ...string) (successors []clustermap.Replica) {
	for _, member := range m.Members {
		if !slices.Contains(names, member.Name) && !member.Draining && !hasFailedDisk(&member) {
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
	return CountSuccessors(m, name) >= replicaCount && CountCopiesWithout(m, name) < replicaCount && CheckRecordsAvailable(m) == nil
}

// CountCopiesWithout returns the fewest copies that a partition has on the other members.
func CountCopiesWithout(m *clustermap.Map, name string) int {
	copyCount := replicaCount
	for _, partition := range m.Partitions {
		others := slices.DeleteFunc(listWritableReplicas(m, partition.Voters), func(voter clustermap.Replica) bool { return voter.Name == name })
		copyCount = min(copyCount, len(others))
	}
	return copyCount
}
