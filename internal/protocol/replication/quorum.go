package replication

import (
	"math/bits"
	"slices"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// replicaMask is a set of indexes into a slice of replicas.
type replicaMask uint64

const maskBitCount = 64

// findReplica returns the set that holds only the replica of incarnation, if any.
func findReplica(replicas []clustermap.Replica, incarnation clustermap.Incarnation) replicaMask {
	for index := range replicas {
		if replicas[index].Incarnation == incarnation {
			return 1 << index
		}
	}
	return 0
}

func (s replicaMask) contains(index int) bool { return s&(1<<index) != 0 }

func (s replicaMask) count() int { return bits.OnesCount64(uint64(s)) }

// tally records the replicas that replied under one configuration number (R2).
type tally struct {
	voters, next replicaMask
}

func (t *tally) add(configuration *clustermap.Partition, from clustermap.Incarnation) {
	t.voters |= findReplica(configuration.Voters, from)
	t.next |= findReplica(configuration.Next, from)
}

// isComplete reports whether as many replicas have replied as a write needs. That suffices for a request that stores nothing.
func (t *tally) isComplete(configuration *clustermap.Partition) bool {
	return t.voters.count() >= configuration.CountRequiredVoters() && t.hasNextMajority(configuration)
}

func (t *tally) hasWriteQuorum(configuration *clustermap.Partition, zoneRule clustermap.ZoneRule) bool {
	return t.voters.count() >= configuration.CountRequiredVoters() &&
		zoneRule.IsWriteQuorum(configuration, func(replica clustermap.Replica) bool { return t.contains(configuration, replica.Incarnation) })
}

func (t *tally) contains(configuration *clustermap.Partition, replica clustermap.Incarnation) bool {
	return t.voters&findReplica(configuration.Voters, replica) != 0 || t.next&findReplica(configuration.Next, replica) != 0
}

// isServing is false before the first copy has finished, and during a recovery of format 5.
func isServing(configuration *clustermap.Partition) bool {
	return configuration.IsPlaced() && !isRecovering(configuration)
}

// listSources returns the members that answer a reader of configuration: the nodes of all its sets, newest set first (R4).
func listSources(clusterMap *clustermap.Map, configuration *clustermap.Partition) (sources []*clustermap.Member) {
	if !configuration.HasSets {
		return listMajoritySources(clusterMap, configuration)
	}
	for replica := range configuration.ListReplicas() {
		if member := clusterMap.FindNode(replica); member != nil && !slices.Contains(sources, member) {
			sources = append(sources, member)
		}
	}
	slices.Reverse(sources)
	return sources
}

// findSource returns the index of incarnation in sources, or -1.
func findSource(sources []clustermap.Source, incarnation clustermap.Incarnation) int {
	return slices.IndexFunc(sources, func(source clustermap.Source) bool { return source.Member.Incarnation == incarnation })
}
