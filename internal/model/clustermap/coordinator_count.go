package clustermap

import "slices"

const (
	// BaseCoordinatorCount is the number of Raft voters of a cluster that can have no more.
	BaseCoordinatorCount = 3
	// UsualCoordinatorCount survives any two nodes, and in five zones also a zone and a node.
	UsualCoordinatorCount = 5
)

// coordinatorLayout is a number of Raft voters, of which one zone has at most zoneLimit.
type coordinatorLayout struct{ count, zoneLimit, minMemberCount int }

// zoneAndNodeLayouts has the layouts for the loss of a zone and one more node, best first (M17). The first
// three keep a majority, and leave half of the members as witnesses (M21). The last regains its majority
// with the return of any one, even on an old disk (M6).
var zoneAndNodeLayouts = []coordinatorLayout{{5, 1, 5}, {7, 2, 14}, {9, 3, 18}, {6, 2, 8}}

// HasZoneAndNodeLayouts reports whether every leader keeps more than UsualCoordinatorCount Raft voters.
func (m *Map) HasZoneAndNodeLayouts() bool { return m.GetFormatVersion() >= 6 }

// CountCoordinators returns how many Raft voters the members should have (M17). More than three let the
// others recover while one is down (M6), but are used only if the loss of any zone leaves a majority.
func (m *Map) CountCoordinators() int {
	eligibleCounts := countEligibleMembers(m.Members)
	canPlace := func(count, zoneLimit int) bool {
		for _, eligibleCount := range eligibleCounts {
			count -= min(eligibleCount, zoneLimit)
		}
		return count <= 0
	}
	for _, layout := range zoneAndNodeLayouts {
		if m.HasZoneAndNodeLayouts() && m.CountStableMembers() >= layout.minMemberCount && canPlace(layout.count, layout.zoneLimit) {
			return layout.count
		}
	}
	for count := UsualCoordinatorCount; count > BaseCoordinatorCount; count-- {
		if canPlace(count, getZoneLimit(count, len(eligibleCounts))) {
			return count
		}
	}
	return BaseCoordinatorCount
}

// GetCoordinatorZoneLimit returns how many of coordinatorCount Raft voters one zone of members may have.
func GetCoordinatorZoneLimit(members []Member, coordinatorCount int) int {
	return getZoneLimit(coordinatorCount, len(countEligibleMembers(members)))
}

// CountExpectedCoordinators returns how many Raft voters the cluster has once it has settled.
func (m *Map) CountExpectedCoordinators() int {
	return min(m.CountCoordinators(), m.CountStableMembers())
}

// ListDemotedCoordinatorZones returns the zones that need a Raft voter although all their
// members are demoted, because fewer than three zones have another (D1).
func ListDemotedCoordinatorZones(members []Member) (zones []string) {
	healthyCounts := countHealthyMembers(members)
	healthyZoneCount := 0
	for _, count := range healthyCounts {
		healthyZoneCount += min(count, 1)
	}
	if healthyZoneCount >= BaseCoordinatorCount || len(healthyCounts) < BaseCoordinatorCount {
		return nil
	}
	for _, member := range members {
		if member.IsStable() && !member.Draining && !member.Demotion.Has(FailedDisk) && healthyCounts[member.Zone] == 0 && !slices.Contains(zones, member.Zone) {
			zones = append(zones, member.Zone)
		}
	}
	return zones
}

// countEligibleMembers returns how many Raft voters each zone can supply.
func countEligibleMembers(members []Member) map[string]int {
	counts := countHealthyMembers(members)
	for _, zone := range ListDemotedCoordinatorZones(members) {
		counts[zone] = 1
	}
	return counts
}

// countHealthyMembers counts the stable members that are not demoted, for each zone that has
// one that is not draining.
func countHealthyMembers(members []Member) map[string]int {
	counts := map[string]int{}
	for _, member := range members {
		switch {
		case member.Draining || !member.IsStable():
		case member.Demotion.DelaysQuorums():
			counts[member.Zone] += 0
		default:
			counts[member.Zone]++
		}
	}
	return counts
}

// getZoneLimit has no effect below three zones, where no placement survives the loss of each.
func getZoneLimit(coordinatorCount, zoneCount int) int {
	if zoneCount < BaseCoordinatorCount {
		return coordinatorCount
	}
	return coordinatorCount - WriteQuorumSize(coordinatorCount)
}
