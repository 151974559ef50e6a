package placement

import (
	"slices"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// canJoinSet reports whether writes should wait for member, as a voter or as the holder of a log. member may be nil.
func canJoinSet(member *clustermap.Member) bool {
	return member != nil && !member.Draining && !member.Demotion.ExcludesSets()
}

// canKeepReplicas reports whether member stays, and has a disk that works.
func canKeepReplicas(member *clustermap.Member) bool {
	return !member.Draining && !hasFailedDisk(member)
}

func isDraining(member *clustermap.Member) bool        { return member.Draining }
func isDecommissioning(member *clustermap.Member) bool { return member.Decommissioning }
func hasFailedDisk(member *clustermap.Member) bool     { return member.Demotion.Has(clustermap.FailedDisk) }

func countWritableReplicas(m *clustermap.Map, replicas []clustermap.Replica) (count int) {
	for _, replica := range replicas {
		if m.IsWritable(replica) {
			count++
		}
	}
	return count
}

// CountCopies returns the fewest members of any set of partition whose disks are known to be current.
func CountCopies(m *clustermap.Map, partition *clustermap.Partition) int {
	count := replicaCount
	for _, set := range partition.ListSets() {
		count = min(count, countWritableReplicas(m, set.Members))
	}
	return count
}

// countRunningNodes also counts the replicas whose nodes have restarted, unless they have found their disks empty or old.
func countRunningNodes(m *clustermap.Map, replicas []clustermap.Replica) (count int) {
	for index := range replicas {
		if member := m.FindNode(&replicas[index]); member != nil && canKeepReplicas(member) && member.Incarnation != replicas[index].EmptyIncarnation {
			count++
		}
	}
	return count
}

// hasReplicaWhere reports whether a member that matches runs the node of one of replicas.
func hasReplicaWhere(m *clustermap.Map, replicas []clustermap.Replica, matches func(*clustermap.Member) bool) bool {
	return slices.ContainsFunc(replicas, func(replica clustermap.Replica) bool {
		member := m.FindNode(&replica)
		return member != nil && matches(member)
	})
}

func hasNode(replicas []clustermap.Replica, name string) bool {
	return slices.ContainsFunc(replicas, func(replica clustermap.Replica) bool { return replica.Name == name })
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

// isSlow reports whether a member would delay every write of its sets, and not just some.
func isSlow(demotion clustermap.Demotion) bool {
	return demotion.Has(clustermap.Slow | clustermap.SlowDisk)
}
