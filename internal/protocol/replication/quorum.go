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

// spansZones reports whether the replicas in s lie in more than one zone.
func (s replicaSet) spansZones(replicas []clustermap.Replica) bool {
	first := bits.TrailingZeros64(uint64(s))
	for index := first + 1; index < len(replicas); index++ {
		if s.contains(index) && replicas[index].Zone != replicas[first].Zone {
			return true
		}
	}
	return false
}

// isMajority reports whether s is a majority of replicas. With needsTwoZones it
// must also span two zones, unless all of replicas lie in one.
func (s replicaSet) isMajority(replicas []clustermap.Replica, needsTwoZones bool) bool {
	const allReplicas = ^replicaSet(0)
	return s.count() >= clustermap.WriteQuorumSize(len(replicas)) &&
		(!needsTwoZones || s.spansZones(replicas) || !allReplicas.spansZones(replicas))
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

func (t *tally) hasWriteQuorum(configuration *clustermap.Partition, needsTwoZones bool) bool {
	return t.voters.isMajority(configuration.Voters, needsTwoZones) &&
		(len(configuration.Next) == 0 || t.next.isMajority(configuration.Next, needsTwoZones))
}

// isServing reports whether quorums exist. They do not before the first
// reconfiguration commits, nor during a recovery (R8).
func isServing(configuration *clustermap.Partition) bool {
	return len(configuration.Voters) > 0 && !isRecovering(configuration)
}

func isRecovering(configuration *clustermap.Partition) bool {
	return len(configuration.RecoverySources) > 0
}
