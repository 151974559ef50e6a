package placement

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// Health summarizes a map for operators.
type Health struct {
	// IsPlaced is set once every partition has had voters.
	IsPlaced bool `json:"placed"`
	// IsSettled is set if no partition or owner log is degraded, unavailable, reconfiguring, on a draining
	// member, or in fewer zones than the members allow. Rebalancing may still follow.
	IsSettled bool `json:"settled"`
	// ToleratedFailures is how many nodes can now fail at once, with their disks, without the loss of an acknowledged write.
	ToleratedFailures int `json:"tolerated_failures"`
	// DegradedPartitions have a set with a member that was expelled or whose disk has
	// failed, or with fewer members than both three and the cluster.
	DegradedPartitions int `json:"degraded_partitions"`
	// UnavailablePartitions cannot be read, or cannot commit a write.
	UnavailablePartitions int `json:"unavailable_partitions"`
	// ZoneDependentPartitions have a set in too few zones, so that the loss of one would leave a single
	// copy in a cluster of three zones, or none in a cluster of two (R19).
	ZoneDependentPartitions int `json:"zone_dependent_partitions"`
	// Logs counts the owner logs. SealedLogs belong to expelled owners, and BlockedLogs
	// are those of them that wait for a node.
	Logs        int `json:"logs"`
	SealedLogs  int `json:"sealed_logs"`
	BlockedLogs int `json:"blocked_logs"`
	// DegradedLogs and ZoneDependentLogs count the logs of members, by the rules for partitions.
	DegradedLogs      int `json:"degraded_logs"`
	ZoneDependentLogs int `json:"zone_dependent_logs"`
	// ReconfiguringPartitions are copied to new voters, or have yet to leave format 5. Periodic repairs do not count.
	ReconfiguringPartitions int `json:"reconfiguring_partitions"`
	// IndispensableNodes names the members of a cluster of three or more without any one of which no write could commit.
	IndispensableNodes []string `json:"indispensable_nodes,omitempty"`
	// Waiting is sorted by node name.
	Waiting  []Waiting `json:"waiting,omitempty"`
	Warnings []string  `json:"warnings,omitempty"`
}

// Diagnose summarizes m.
func Diagnose(m *clustermap.Map) Health {
	health := CountPartitions(m)
	if isPlaced(m) {
		health.Waiting, health.Warnings = listWaiting(m, m), listWarnings(m, m)
	} else {
		health.Warnings = []string{fmt.Sprintf("%d of the initial %d nodes have joined; start the others", m.CountStableMembers(), max(1, m.Settings.InitialNodeCount))}
	}
	return health
}

// DiagnoseReachable is Diagnose for a map m that has members which do not answer. reachable is m without them.
// The advice is for the waits in m, since no command acts on the others yet, but its risks count on no silent member.
func DiagnoseReachable(m, reachable *clustermap.Map, diagnosed Health) Health {
	health := CountPartitions(reachable)
	health.Waiting, health.Warnings = diagnosed.Waiting, diagnosed.Warnings
	if isPlaced(m) && len(reachable.Members) < len(m.Members) {
		health.Waiting, health.Warnings = listWaiting(m, reachable), listWarnings(m, reachable)
	}
	return health
}

// CountPartitions is Diagnose without Waiting and Warnings.
func CountPartitions(m *clustermap.Map) Health {
	if !isPlaced(m) {
		return Health{UnavailablePartitions: len(m.Partitions)}
	}
	health := Health{IsPlaced: true, ToleratedFailures: replicaCount - 1, IndispensableNodes: listIndispensableMembers(m)}
	health.Logs, health.SealedLogs, health.BlockedLogs = len(m.Logs), len(m.ListSealedLogs()), m.CountBlockedLogs()
	hasDrainingVoter, canUseMoreZones, zoneRule, stableCount := false, false, m.GetZoneRule(), m.CountStableMembers()
	usableZoneCount := len(collectZones(m, func(member *clustermap.Member) bool {
		return !member.Draining && !member.Demotion.ExcludesReplicas() && !isSlow(member.Demotion)
	}))
	// Each acknowledged write is in the sets of a partition or in a log, so one judgement covers both.
	assessSet := func(set clustermap.ReplicaSet) (isDegraded, dependsOnZone bool) {
		health.ToleratedFailures = min(health.ToleratedFailures, countToleratedFailures(m, set))
		isDegraded = countWritableReplicas(m, set.Members) < max(1, len(set.Members), min(replicaCount, stableCount))
		hasDrainingVoter = hasDrainingVoter || !isDegraded && hasReplicaWhere(m, set.Members, isDraining)
		dependsOnZone = !zoneRule.SurvivesZoneLoss(set.Members) || !zoneRule.KeepsMajorityAfterZoneLoss(set.Members)
		canUseMoreZones = canUseMoreZones || dependsOnZone && clustermap.CountZones(set.Members) < usableZoneCount
		return isDegraded, dependsOnZone
	}
	for index := range m.Logs {
		if isDegraded, dependsOnZone := assessSet(m.Logs[index].GetSet()); !m.IsSealed(&m.Logs[index]) {
			health.DegradedLogs += countIf(isDegraded)
			health.ZoneDependentLogs += countIf(dependsOnZone)
		}
	}
	for _, partition := range m.Partitions {
		health.IsPlaced = health.IsPlaced && partition.IsPlaced()
		isDegraded, dependsOnZone := !partition.IsPlaced(), false
		for _, set := range partition.ListSets() {
			isSetDegraded, setDependsOnZone := assessSet(set)
			isDegraded, dependsOnZone = isDegraded || isSetDegraded, dependsOnZone || setDependsOnZone
		}
		health.DegradedPartitions += countIf(isDegraded)
		health.ZoneDependentPartitions += countIf(dependsOnZone)
		health.UnavailablePartitions += countIf(!m.CanCommit(zoneRule, partition, m.IsWritable))
		health.ReconfiguringPartitions += countIf(isMoving(partition) || awaitsConversion(m, partition) || m.HasReplicaSets() && !partition.HasSets)
	}
	health.IsSettled = !hasDrainingVoter && !canUseMoreZones && health.DegradedPartitions+health.ReconfiguringPartitions+health.SealedLogs+health.DegradedLogs == 0
	return health
}

func countIf(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

// countToleratedFailures returns one less than the fewest current disks that a write of set is on.
func countToleratedFailures(m *clustermap.Map, set clustermap.ReplicaSet) int {
	copyCount := countWritableReplicas(m, set.Members)
	if set.IsMajority {
		copyCount -= len(set.Members) - clustermap.WriteQuorumSize(len(set.Members))
	}
	return max(copyCount-1, 0)
}

// listIndispensableMembers names the members without any one of which the others could commit no write,
// because they would be too few or in one zone (R19). A smaller cluster than three has its own warning.
func listIndispensableMembers(m *clustermap.Map) (names []string) {
	zoneRule, successors := m.GetZoneRule(), listSuccessors(m)
	if m.CountStableMembers() < replicaCount || len(successors) < minVoterCount || !zoneRule.SurvivesZoneLoss(successors) {
		return nil
	}
	zoneSizes := map[string]int{}
	for _, successor := range successors {
		zoneSizes[successor.Zone]++
	}
	for _, successor := range successors {
		if len(successors) == minVoterCount || len(zoneSizes) == 2 && zoneSizes[successor.Zone] == 1 {
			names = append(names, successor.Name)
		}
	}
	return names
}

func listWarnings(m, reachable *clustermap.Map) (warnings []string) {
	var singleCount, sharedZoneCount, recoveringCount, lostCount int
	for id, awaited := range iterateAwaitedSources(m) {
		partition := m.Partitions[id]
		singleCount += countIf(len(partition.Voters) == 1)
		sharedZoneCount += countIf(hasSharedZone(partition.Voters))
		if slices.ContainsFunc(awaited, func(replica clustermap.Replica) bool { return replica.DiskLost }) {
			lostCount++
		} else if len(partition.RecoverySources) > 0 {
			recoveringCount++
		}
	}
	addWarning := func(count int, text string) {
		if count > 0 {
			warnings = append(warnings, fmt.Sprint(count, " partitions ", text))
		}
	}
	addWarning(singleCount, "have one copy, which suits only development; for more, restore a backup into a larger cluster")
	if m.CountStableMembers() == 2 {
		warnings = append(warnings, "the cluster has 2 members, so writes stop while either is down; add a node")
	}
	if names := listIndispensableMembers(m); len(names) > 0 {
		warnings = append(warnings, fmt.Sprintf("no write can commit without %s, because a write needs two working disks, in two zones if the cluster has several; "+
			"add a node, in another zone than that of most members, before such a stop", strings.Join(names, " or without ")))
	}
	addWarning(sharedZoneCount, "have two voters in one zone, so the loss of that zone leaves at most one copy; keep nodes in at least 3 zones")
	// A further zone changes no rule, so it needs no repair.
	if len(collectZones(m, func(member *clustermap.Member) bool { return !member.Decommissioning })) < clustermap.MaxZoneCount {
		namesByZone := m.ListAbsentZoneNodes()
		// The risk is that of all declarations together, as in the advice for awaited nodes.
		allNames := slices.Concat(append(slices.Collect(maps.Values(namesByZone)), slices.Collect(maps.Keys(collectAwaitedSources(m).waits)))...)
		for _, zone := range slices.Sorted(maps.Keys(namesByZone)) {
			warnings = append(warnings, fmt.Sprintf("zone %s has no running node; start one, or if the zone is permanently gone, run %s%s",
				zone, formatDeclarations(namesByZone[zone]...), describeDeclarationRisk(reachable, slices.Compact(slices.Sorted(slices.Values(allNames))))))
		}
	}
	addWarning(lostCount, "cannot recover, because all their disks are lost, empty or old; restart their voters with the latest data directories, or restore a backup into a new cluster")
	addWarning(recoveringCount, "are recovering from their voters' disks")
	return warnings
}

func hasSharedZone(replicas []clustermap.Replica) bool {
	return clustermap.CountZones(replicas) < len(replicas)
}
