package simulator

import (
	"maps"
	"slices"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// This file checks the leader's choice of replica sets (R20, R21).

// checkOpenSets asserts that no write waits for a failed, draining or slow member while others could replace it.
func checkOpenSets(p *process, current *clustermap.Map) {
	var healthy []clustermap.Replica
	for _, member := range current.Members {
		if !member.Ephemeral && !member.Draining && member.Demotion == 0 && member.DiskSpace == clustermap.SpaceAmple {
			healthy = append(healthy, member.MakeReplica())
		}
	}
	// A smaller set waits for signs of life, which the map does not show.
	if len(healthy) < fullCopyCount || countZones(healthy) < min(2, len(findCountedZones(current))) {
		return
	}
	isUnfit := func(voter clustermap.Replica) bool {
		member := current.FindMember(voter.Incarnation)
		return member == nil || member.Draining || member.Demotion.Has(clustermap.Slow|clustermap.SlowDisk|clustermap.FailedDisk)
	}
	for id, partition := range current.Partitions {
		// The removal of a zone changes the sets only in the next map.
		if countZones(healthy) < min(2, countZones(partition.Voters)) {
			continue
		}
		if !partition.HasSets || !partition.IsPlaced() || !current.CanRead(partition) {
			continue
		}
		if slices.ContainsFunc(partition.Voters, isUnfit) || len(partition.Voters) < fullCopyCount {
			p.failRule("R20", "has a map in which partition %d has the open set %+v, although %+v are healthy", id, partition.Voters, healthy)
		}
	}
}

// checkOpenLogs checks L1. The map does not show who can hold logs, but each member that holds one can.
func checkOpenLogs(p *process, current *clustermap.Map) {
	const unfitReasons = clustermap.Slow | clustermap.SlowDisk | clustermap.FailedDisk
	usableZones, promptZones := map[string]bool{}, map[string]bool{}
	for _, log := range current.Logs {
		for _, holder := range log.Holders {
			if member := current.FindMember(holder.Incarnation); member != nil && !member.Draining && !member.Demotion.Has(unfitReasons) {
				if usableZones[member.Zone] = true; member.Demotion == 0 {
					promptZones[member.Zone] = true
				}
			}
		}
	}
	for _, log := range current.Logs {
		if log.IsClosed || current.IsSealed(&log) {
			continue
		}
		for _, holder := range log.Holders {
			member := current.FindMember(holder.Incarnation)
			isZoneNeeded := !promptZones[holder.Zone] && len(promptZones) < fullCopyCount
			if member == nil || member.Demotion.Has(unfitReasons) || member.Demotion.Has(logExclusionReasons) && !isZoneNeeded {
				p.failRule("L1", "has a map in which %s holds the open log %+v", holder.Name, log.ID)
			}
		}
		if countZones(log.Holders) < min(fullCopyCount, len(usableZones)) {
			p.failRule("L1", "has a map in which the open log %+v omits one of the zones %q", log, slices.Sorted(maps.Keys(usableZones)))
		}
	}
}

// hasAllCopies reports whether every set of every partition has three live members.
func (c *cluster) hasAllCopies() bool {
	newest := c.invariants.newest
	return !slices.ContainsFunc(newest.Partitions, func(partition *clustermap.Partition) bool { return countLiveCopies(newest, partition) < fullCopyCount })
}

// countLiveCopies returns the fewest members of m in any set of partition.
func countLiveCopies(m *clustermap.Map, partition *clustermap.Partition) int {
	count := fullCopyCount
	for _, set := range partition.ListSets() {
		count = min(count, len(slices.DeleteFunc(slices.Clone(set.Members), func(replica clustermap.Replica) bool { return !m.IsMember(replica.Incarnation) })))
	}
	return count
}

// hasReplicas reports whether n takes the writes of a partition.
func (c *cluster) hasReplicas(n *node) bool {
	return slices.ContainsFunc(c.invariants.newest.Partitions, func(partition *clustermap.Partition) bool {
		return clustermap.HasReplica(slices.Concat(partition.Voters, partition.Next), n.process.core.Self())
	})
}
