package placement

import (
	"fmt"
	"slices"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// This file keeps slow voters out of quorums (R17). See journal/design/slow-voter.md.

func isSlow(member *clustermap.Member) bool {
	return member.Demotion.Has(clustermap.Slow|clustermap.SlowDisk) && !hasFailedDisk(member)
}

// chooseHealthyPair returns two healthy replicas that should be the next voters, because
// the partition's quorums need a slow voter or that voter is being replaced. Otherwise,
// or if there is no such pair, it returns nil. A reconfiguration waits for all of its next
// voters, so the third is added afterwards.
func (l *layout) chooseHealthyPair(draft *clustermap.Map, id int, partition *clustermap.Partition) []clustermap.Replica {
	voters := partition.Voters
	if !hasReplicaWhere(draft, voters, isSlow) || needsRecovery(draft, partition) || hasReplicaWhere(draft, voters, isDecommissioning) {
		return nil
	}
	candidates := listHealthyReplicas(draft, voters)
	if findPairAcrossZones(candidates) != nil && !l.hasReplacedReplica(id, voters) {
		return nil
	}
	for _, holder := range l.assignments[id].slots {
		if holder.isHealthy() {
			candidates = append(candidates, holder.makeReplica())
		}
	}
	return findPairAcrossZones(candidates)
}

// listHealthyReplicas returns those of replicas on which quorums can go on depending.
func listHealthyReplicas(m *clustermap.Map, replicas []clustermap.Replica) []clustermap.Replica {
	return slices.DeleteFunc(slices.Clone(replicas), func(replica clustermap.Replica) bool {
		return !m.IsHealthyVoter(replica.Incarnation) || m.FindMember(replica.Incarnation).Draining
	})
}

// findPairAcrossZones returns the first of replicas and the next one in another zone, or nil.
func findPairAcrossZones(replicas []clustermap.Replica) []clustermap.Replica {
	for _, second := range replicas {
		if second.Zone != replicas[0].Zone {
			return []clustermap.Replica{replicas[0], second}
		}
	}
	return nil
}

// CheckHealthyQuorums returns an error if the writes of a partition would wait for a
// demoted voter without the named members.
func CheckHealthyQuorums(m *clustermap.Map, names []string) error {
	isStopping := func(replica clustermap.Replica) bool { return slices.Contains(names, replica.Name) }
	for id, partition := range m.Partitions {
		for _, replicas := range [][]clustermap.Replica{partition.Voters, partition.Next} {
			if !slices.ContainsFunc(replicas, isStopping) {
				continue
			}
			// At most two voters remain, and a write needs both.
			for _, replica := range replicas {
				if member := m.FindMember(replica.Incarnation); member != nil && member.Demotion.DelaysQuorums() && !isStopping(replica) {
					return fmt.Errorf("without %q, every write to partition %d would wait for node %q, which is demoted as %v; repair it, or wait until its replicas have moved",
						names, id, member.Name, member.Demotion)
				}
			}
		}
	}
	return nil
}
