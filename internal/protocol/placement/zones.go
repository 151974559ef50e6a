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
	if slices.ContainsFunc(current.Partitions, func(partition *clustermap.Partition) bool {
		return partition.IsPlaced() && clustermap.CountZones(partition.Voters) > 1
	}) {
		for _, incarnation := range delta.Removed {
			if member := current.FindMember(incarnation); member.IsStable() && !member.Decommissioning {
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
		if zones[zone] || len(zones) >= clustermap.MaxZoneCount {
			continue
		}
		if names := slices.DeleteFunc(slices.Clone(namesByZone[zone]), isObsolete); len(names) > 0 {
			planned[absentCount], zones[zone] = clustermap.NewAbsentZone(zone, names), true
			absentCount++
		}
	}
	return planned
}

// collectZones returns the zones of the stable members that match.
func collectZones(m *clustermap.Map, matches func(*clustermap.Member) bool) map[string]bool {
	zones := map[string]bool{}
	for member := range m.ListStableMembers() {
		if matches(member) {
			zones[member.Zone] = true
		}
	}
	return zones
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
