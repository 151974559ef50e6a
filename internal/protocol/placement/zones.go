package placement

import (
	"slices"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// This file keeps every partition in two zones, and records the zones that are down (R19).

// PlanAbsentZones returns Settings.AbsentZones for the map that follows current by delta. removedNames
// lists the nodes that an operator is removing, and absentNodes those that left before delta and may return.
// It keeps only as many zones as the members lack to MaxZoneCount, and none before a partition has had voters in two.
func PlanAbsentZones(current *clustermap.Map, delta *clustermap.Delta, removedNames []string, absentNodes []clustermap.Member) (planned clustermap.AbsentZones) {
	if len(delta.Removed)+len(delta.Members)+len(removedNames) == 0 {
		return current.Settings.AbsentZones
	}
	next := mustApply(current, &clustermap.Delta{BaseEpoch: current.Epoch, Removed: delta.Removed, Members: delta.Members})
	var candidates []string
	namesByZone := map[string][]string{}
	if slices.ContainsFunc(current.Partitions, func(partition *clustermap.Partition) bool { return clustermap.CountZones(partition.Voters) > 1 }) {
		for _, incarnation := range delta.Removed {
			if member := current.FindMember(incarnation); !member.Decommissioning {
				candidates, namesByZone[member.Zone] = append(candidates, member.Zone), append(namesByZone[member.Zone], member.Name)
			}
		}
	}
	for _, absent := range absentNodes {
		if names := namesByZone[absent.Zone]; len(names) > 0 {
			namesByZone[absent.Zone] = append(names, absent.Name)
		}
	}
	for _, absent := range current.Settings.AbsentZones.List() {
		candidates, namesByZone[absent.Zone] = append(candidates, absent.Zone), append(namesByZone[absent.Zone], absent.ListNodes()...)
	}
	zones, absentCount := collectZones(next, func(member *clustermap.Member) bool { return !member.Decommissioning }), 0
	isObsolete := func(name string) bool {
		return slices.Contains(removedNames, name) || next.FindMemberByName(name) != nil
	}
	for _, zone := range candidates {
		if names := slices.DeleteFunc(slices.Clone(namesByZone[zone]), isObsolete); len(names) > 0 && !zones[zone] && len(zones) < clustermap.MaxZoneCount {
			planned[absentCount], zones[zone] = clustermap.NewAbsentZone(zone, names), true
			absentCount++
		}
	}
	return planned
}

// collectZones returns the zones of the members that match.
func collectZones(m *clustermap.Map, matches func(*clustermap.Member) bool) map[string]bool {
	zones := map[string]bool{}
	for index := range m.Members {
		if matches(&m.Members[index]) {
			zones[m.Members[index].Zone] = true
		}
	}
	return zones
}

// addSecondZone returns replicas if they survive the loss of a zone. Otherwise it adds a
// replica of another zone, in place of the third, or returns nil if no member can hold one.
func (l *layout) addSecondZone(draft *clustermap.Map, id int, partition *clustermap.Partition, replicas []clustermap.Replica) []clustermap.Replica {
	if len(replicas) == 0 || l.zoneRule.SurvivesZoneLoss(replicas) {
		return replicas
	}
	candidates := slices.Clone(l.assignments[id].slots[:])
	for _, replica := range slices.Concat(partition.Voters, partition.Next) {
		candidates = append(candidates, l.nodes[replica.Name])
	}
	for index := range draft.Members {
		candidates = append(candidates, l.nodes[draft.Members[index].Name])
	}
	isWritable := func(n *node) bool { return n != nil && draft.IsWritable(n.makeReplica()) }
	for _, isEligible := range []func(*node) bool{(*node).isAvailable, (*node).canHoldReplicas, isWritable} {
		for _, candidate := range candidates {
			if isEligible(candidate) && candidate.zone != replicas[0].Zone {
				return append(slices.Clone(replicas[:min(len(replicas), replicaCount-1)]), candidate.makeReplica())
			}
		}
	}
	return nil
}

// hasHealthyQuorum reports whether the healthy nodes of a can commit writes by themselves.
func (l *layout) hasHealthyQuorum(a *assignment) bool {
	healthy := make([]clustermap.Replica, 0, replicaCount)
	for _, holder := range a.slots {
		if holder.isHealthy() {
			healthy = append(healthy, holder.makeReplica())
		}
	}
	return len(healthy) >= minVoterCount && l.zoneRule.SurvivesZoneLoss(healthy)
}

// losesSecondZone reports whether all slots of a would be in one zone, in a cluster
// of several, if candidate took the slot.
func (l *layout) losesSecondZone(a *assignment, slot int, candidate *node) bool {
	replicas := append(make([]clustermap.Replica, 0, replicaCount), candidate.makeReplica())
	for index, holder := range a.slots {
		if index != slot && holder.canHoldReplicas() {
			replicas = append(replicas, holder.makeReplica())
		}
	}
	return len(replicas) == replicaCount && !l.zoneRule.SurvivesZoneLoss(replicas)
}
