package replication

import (
	"math/bits"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// replicaSet is a set of indexes into a slice of replicas.
type replicaSet uint64

// findReplica returns the set that holds only the replica of incarnation, if any.
func findReplica(replicas []clustermap.Replica, incarnation clustermap.Incarnation) replicaSet {
	for index := range replicas {
		if replicas[index].Incarnation == incarnation {
			return 1 << index
		}
	}
	return 0
}

func (s replicaSet) contains(index int) bool { return s&(1<<index) != 0 }

func (s replicaSet) count() int { return bits.OnesCount64(uint64(s)) }

// appendReplicas appends those of replicas that are in s to subset.
func (s replicaSet) appendReplicas(subset, replicas []clustermap.Replica) []clustermap.Replica {
	for index := range replicas {
		if s.contains(index) {
			subset = append(subset, replicas[index])
		}
	}
	return subset
}

func (s replicaSet) isMajority(replicas []clustermap.Replica) bool {
	return s.count() >= clustermap.WriteQuorumSize(len(replicas))
}

// tally records the replicas that replied under one configuration number (R2).
type tally struct {
	voters, next replicaSet
}

func (t *tally) add(configuration *clustermap.Partition, from clustermap.Incarnation) {
	t.voters |= findReplica(configuration.Voters, from)
	t.next |= findReplica(configuration.Next, from)
}

func (t *tally) hasReadQuorum(configuration *clustermap.Partition) bool {
	return t.voters.count() >= clustermap.ReadQuorumSize(len(configuration.Voters))
}

// hasMajorities reports whether the replies intersect every write quorum and every
// read quorum. That suffices for a request that stores nothing.
func (t *tally) hasMajorities(configuration *clustermap.Partition) bool {
	return t.voters.isMajority(configuration.Voters) && (len(configuration.Next) == 0 || t.next.isMajority(configuration.Next))
}

func (t *tally) hasWriteQuorum(configuration *clustermap.Partition, zoneRule clustermap.ZoneRule) bool {
	return new(clustermap.Map).CanCommit(zoneRule, configuration, func(replica clustermap.Replica) bool {
		return t.voters&findReplica(configuration.Voters, replica.Incarnation) != 0 || t.next&findReplica(configuration.Next, replica.Incarnation) != 0
	})
}

// isServing reports whether quorums exist. They do not before the first
// reconfiguration commits, nor during a recovery (R8).
func isServing(configuration *clustermap.Partition) bool {
	return len(configuration.Voters) > 0 && !isRecovering(configuration)
}

func isRecovering(configuration *clustermap.Partition) bool {
	return len(configuration.RecoverySources) > 0
}
