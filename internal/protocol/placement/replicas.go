package placement

import (
	"slices"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// needsRecovery reports whether no read quorum of the voters is alive (R8).
func needsRecovery(m *clustermap.Map, partition *clustermap.Partition) bool {
	voterCount := len(partition.Voters)
	return voterCount > 0 && countLiveReplicas(m, partition.Voters) < clustermap.ReadQuorumSize(voterCount)
}

// needsShrink reports whether exactly one of three voters was expelled (R7).
func needsShrink(m *clustermap.Map, partition *clustermap.Partition) bool {
	return len(partition.Voters) == replicaCount && countLiveReplicas(m, partition.Voters) == replicaCount-1
}

// isHealthy reports whether all voters are alive and no reconfiguration is in progress.
func isHealthy(m *clustermap.Map, partition *clustermap.Partition) bool {
	return len(partition.Next) == 0 && len(partition.Voters) > 0 && areAllLive(m, partition.Voters)
}

func countLiveReplicas(m *clustermap.Map, replicas []clustermap.Replica) int {
	count := 0
	for _, replica := range replicas {
		if m.IsMember(replica.Incarnation) {
			count++
		}
	}
	return count
}

func areAllLive(m *clustermap.Map, replicas []clustermap.Replica) bool {
	return countLiveReplicas(m, replicas) == len(replicas)
}

func listWritableReplicas(m *clustermap.Map, replicas []clustermap.Replica) []clustermap.Replica {
	return slices.DeleteFunc(slices.Clone(replicas), func(replica clustermap.Replica) bool { return !m.IsWritable(replica) })
}

func isDraining(member *clustermap.Member) bool        { return member.Draining }
func isDecommissioning(member *clustermap.Member) bool { return member.Decommissioning }
func hasFailedDisk(member *clustermap.Member) bool     { return member.Demotion.Has(clustermap.FailedDisk) }

func isGivingUpReplicas(member *clustermap.Member) bool {
	return member.Draining || member.Demotion.ExcludesReplicas()
}

func hasFailedReplica(m *clustermap.Map, replicas []clustermap.Replica) bool {
	return hasReplicaWhere(m, replicas, hasFailedDisk)
}

// hasReplicaWhere reports whether a member that matches holds one of replicas.
func hasReplicaWhere(m *clustermap.Map, replicas []clustermap.Replica, matches func(*clustermap.Member) bool) bool {
	return slices.ContainsFunc(replicas, func(replica clustermap.Replica) bool {
		member := m.FindMember(replica.Incarnation)
		return member != nil && matches(member)
	})
}

// listReceivers returns the members of next that are not voters.
func listReceivers(voters, next []clustermap.Replica) []clustermap.Incarnation {
	var receivers []clustermap.Incarnation
	for _, replica := range next {
		if !clustermap.HasReplica(voters, replica.Incarnation) {
			receivers = append(receivers, replica.Incarnation)
		}
	}
	return receivers
}

func haveSameMembers(a, b []clustermap.Replica) bool {
	return len(a) == len(b) && len(listReceivers(a, b)) == 0
}

// appendReplica adds replica unless replicas already has it or has maxCount entries.
func appendReplica(replicas []clustermap.Replica, replica clustermap.Replica, maxCount int) []clustermap.Replica {
	if len(replicas) >= maxCount || clustermap.HasReplica(replicas, replica.Incarnation) {
		return replicas
	}
	return append(replicas, replica)
}
