package clustermap

import "slices"

const (
	// BaseCoordinatorCount is the number of Raft voters of a cluster that can have no more.
	BaseCoordinatorCount = 3
	// MaxCoordinatorCount is exceeded only while a Raft voter is being replaced.
	MaxCoordinatorCount = 5
)

// CountCoordinators returns how many Raft voters members should have (M17). Four or five let the
// others recover while one is down (M6), but are used only if the loss of any zone leaves a majority.
func CountCoordinators(members []Member) int {
	eligibleCounts := countEligibleMembers(members)
	for count := MaxCoordinatorCount; count > BaseCoordinatorCount; count-- {
		placeableCount := 0
		for _, eligibleCount := range eligibleCounts {
			placeableCount += min(eligibleCount, getZoneLimit(count, len(eligibleCounts)))
		}
		if placeableCount >= count {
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
	return min(CountCoordinators(m.Members), len(m.Members))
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
		if !member.Draining && !member.Demotion.Has(FailedDisk) && healthyCounts[member.Zone] == 0 && !slices.Contains(zones, member.Zone) {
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

// countHealthyMembers counts the members that are not demoted, for each zone that has
// a member that is not draining.
func countHealthyMembers(members []Member) map[string]int {
	counts := map[string]int{}
	for _, member := range members {
		switch {
		case member.Draining:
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
