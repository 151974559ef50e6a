package placement

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// Health summarizes a map for operators.
type Health struct {
	// IsPlaced is set once every partition has had voters.
	IsPlaced bool `json:"placed"`
	// IsSettled is set if no partition is degraded, unavailable, reconfiguring, on a draining
	// member, or in fewer zones than the members allow. Rebalancing may still follow.
	IsSettled bool `json:"settled"`
	// DegradedPartitions have a voter that was expelled or whose disk has failed,
	// or fewer voters than both three and the number of members.
	DegradedPartitions int `json:"degraded_partitions"`
	// UnavailablePartitions have no live write quorum.
	UnavailablePartitions int `json:"unavailable_partitions"`
	// ZoneDependentPartitions have voters in too few zones, so that the loss of one would stop
	// them in a cluster of three zones, or destroy them in a cluster of two (R19).
	ZoneDependentPartitions int `json:"zone_dependent_partitions"`
	// Logs counts the owner logs. SealedLogs belong to expelled owners, and BlockedLogs
	// are those of them that wait for a node.
	Logs        int `json:"logs"`
	SealedLogs  int `json:"sealed_logs"`
	BlockedLogs int `json:"blocked_logs"`
	// ReconfiguringPartitions are changing their voters. Periodic repairs do not count.
	ReconfiguringPartitions int `json:"reconfiguring_partitions"`
	// Waiting is sorted by node name.
	Waiting  []Waiting `json:"waiting,omitempty"`
	Warnings []string  `json:"warnings,omitempty"`
}

// Waiting describes the partitions that are unavailable for lack of one node.
type Waiting struct {
	Node       string                   `json:"node"`
	Partitions []clustermap.PartitionID `json:"partitions"`
	// Logs counts the sealed owner logs that have no tail without the node (L8).
	Logs   int    `json:"logs,omitempty"`
	Advice string `json:"advice"`
}

// AdvisesDeclaration reports whether Advice names 'roamkv remove --disk-lost', so that a plain removal would not end the wait.
func (w Waiting) AdvisesDeclaration() bool {
	return strings.Contains(w.Advice, formatDeclarations(w.Node))
}

// Diagnose summarizes m.
func Diagnose(m *clustermap.Map) Health {
	health := CountPartitions(m)
	if isPlaced(m) {
		health.Waiting, health.Warnings = listWaiting(m), listWarnings(m)
	} else {
		health.Warnings = []string{fmt.Sprintf("%d of the initial %d nodes have joined; start the others", len(m.Members), max(1, m.Settings.InitialNodeCount))}
	}
	return health
}

// CountPartitions is Diagnose without Waiting and Warnings.
func CountPartitions(m *clustermap.Map) Health {
	if !isPlaced(m) {
		return Health{UnavailablePartitions: len(m.Partitions)}
	}
	health := Health{IsPlaced: true}
	health.Logs, health.SealedLogs, health.BlockedLogs = len(m.Logs), len(m.ListSealedLogs()), m.CountBlockedLogs()
	hasDrainingVoter, canUseMoreZones, zoneRule := false, false, m.GetZoneRule()
	usableZoneCount := len(collectZones(m, func(member *clustermap.Member) bool { return !isGivingUpReplicas(member) }))
	for _, partition := range m.Partitions {
		health.IsPlaced = health.IsPlaced && len(partition.Voters) > 0
		hasDrainingVoter = hasDrainingVoter || hasReplicaWhere(m, partition.Voters, isDraining)
		liveCount := len(listWritableReplicas(m, partition.Voters))
		if liveCount < max(1, len(partition.Voters), min(replicaCount, len(m.Members))) {
			health.DegradedPartitions++
		}
		if !m.CanCommit(zoneRule, partition, m.IsWritable) {
			health.UnavailablePartitions++
		}
		if !zoneRule.SurvivesZoneLoss(partition.Voters) || !zoneRule.KeepsMajorityAfterZoneLoss(partition.Voters) {
			health.ZoneDependentPartitions++
			canUseMoreZones = canUseMoreZones || clustermap.CountZones(partition.Voters) < usableZoneCount
		}
		if len(partition.Next) > 0 && !haveSameMembers(partition.Next, partition.Voters) {
			health.ReconfiguringPartitions++
		}
	}
	health.IsSettled = !hasDrainingVoter && !canUseMoreZones && health.DegradedPartitions+health.ReconfiguringPartitions+health.SealedLogs == 0
	return health
}

func listWaiting(m *clustermap.Map) []Waiting {
	isPresent := map[string]bool{}
	for _, member := range m.Members {
		isPresent[member.Name] = true
	}
	byNode, hasDecisiveAdvice, zoneRule := map[string]Waiting{}, map[string]bool{}, m.GetZoneRule()
	zoneDeclarations := listZoneDeclarations(m)
	for id, partition := range m.Partitions {
		addWaiting := func(name string, isDecisive bool, formatAdvice func(name string) string) {
			waiting := byNode[name]
			waiting.Node, waiting.Partitions = name, append(waiting.Partitions, clustermap.PartitionID(id))
			if waiting.Advice == "" || isDecisive && !hasDecisiveAdvice[name] {
				waiting.Advice, hasDecisiveAdvice[name] = formatAdvice(name), isDecisive
			}
			byNode[name] = waiting
		}
		isLost := hasOnlyLostDisks(m, partition)
		for _, replica := range partition.Voters {
			if !replica.DiskLost && isBlockingSource(m, partition, replica.Name) {
				addWaiting(replica.Name, true, DescribeEmptyDisk)
			} else if isLost {
				addWaiting(replica.Name, false, func(name string) string { return chooseAdvice(name, false, false) })
			}
		}
		if len(partition.Next) > 0 || m.CanCommit(zoneRule, partition, func(replica clustermap.Replica) bool { return m.IsMember(replica.Incarnation) }) {
			continue
		}
		// If a disk that is not declared lost is absent, only such disks hold up recovery.
		isAwaited := func(replica clustermap.Replica) bool { return !isPresent[replica.Name] && !replica.DiskLost }
		awaitsDisk := needsRecovery(m, partition) && slices.ContainsFunc(partition.Voters, isAwaited)
		hasSource := slices.ContainsFunc(partition.Voters, func(replica clustermap.Replica) bool { return isPresent[replica.Name] })
		if !awaitsDisk && hasSource && len(zoneDeclarations) > 0 {
			for _, name := range zoneDeclarations {
				addWaiting(name, false, describeMissingZone)
			}
			continue
		}
		for _, replica := range partition.Voters {
			if !isPresent[replica.Name] && (!awaitsDisk || !replica.DiskLost) {
				addWaiting(replica.Name, awaitsDisk, func(name string) string { return chooseAdvice(name, awaitsDisk, hasSource) })
			}
		}
	}
	addAwaitedHolders(m, byNode)
	var list []Waiting
	for _, name := range slices.Sorted(maps.Keys(byNode)) {
		list = append(list, byNode[name])
	}
	return list
}

// listZoneDeclarations returns the nodes whose removal with lost disks would let the members, which
// are all in one zone, commit writes by themselves (R19). It returns nil if that would not suffice.
func listZoneDeclarations(m *clustermap.Map) []string {
	if len(listSuccessors(m)) < minVoterCount || len(collectZones(m, func(*clustermap.Member) bool { return true })) > 1 {
		return nil
	}
	return slices.Concat(slices.Collect(maps.Values(m.ListAbsentZoneNodes()))...)
}

func describeMissingZone(name string) string {
	return fmt.Sprintf("start %s or add a node in another zone, because a write needs two zones; if its zone is gone for good, run %s", name, formatDeclarations(name))
}

// formatDeclarations returns the commands that declare the disks of the named nodes lost.
func formatDeclarations(names ...string) string {
	commands := make([]string, len(names))
	for index, name := range names {
		commands[index] = fmt.Sprintf("'roamkv remove %s --disk-lost'", escapeArgument(name))
	}
	return strings.Join(commands, " and ")
}

// BlocksRecovery reports whether a recovery has found too few current disks, and
// the named member's is one of the others (R8).
func BlocksRecovery(m *clustermap.Map, name string) bool {
	return blocksLogRecovery(m, name) ||
		slices.ContainsFunc(m.Partitions, func(partition *clustermap.Partition) bool { return isBlockingSource(m, partition, name) })
}

func isBlockingSource(m *clustermap.Map, partition *clustermap.Partition, name string) bool {
	return slices.ContainsFunc(partition.BlockingSources, func(source clustermap.Incarnation) bool {
		member := m.FindMember(source)
		return member != nil && member.Name == name
	})
}

// DescribeEmptyDisk tells an operator what to do about a running node whose disk
// blocks a recovery.
func DescribeEmptyDisk(name string) string {
	return fmt.Sprintf("%[1]s runs on an empty or old disk, and too few other disks are current; restart it with its latest data directory. "+
		"If that is gone for good, run %[2]s, which can lose acknowledged writes", name, formatDeclarations(name))
}

var shellSyntax = regexp.MustCompile(`[^\w.:/@-]`)

// escapeArgument keeps a name one word when an operator pastes it into a shell.
func escapeArgument(name string) string { return shellSyntax.ReplaceAllString(name, `\$0`) }

func chooseAdvice(name string, awaitsDisk, hasSource bool) string {
	switch {
	case awaitsDisk:
		return fmt.Sprintf("start %[1]s with its data directory; if that is gone for good, declare its disk lost with %[2]s", name, formatDeclarations(name))
	case hasSource:
		return fmt.Sprintf("start %s or add another node: a write needs two copies, in two zones if the cluster has several", name)
	default:
		return fmt.Sprintf("every disk of these partitions was declared lost; start %s with its data directory, or restore a backup into a new cluster", name)
	}
}

func listWarnings(m *clustermap.Map) []string {
	var singleCount, sharedZoneCount, recoveringCount, lostCount int
	for _, partition := range m.Partitions {
		if len(partition.Voters) == 1 {
			singleCount++
		}
		if hasSharedZone(partition.Voters) {
			sharedZoneCount++
		}
		if hasOnlyLostDisks(m, partition) {
			lostCount++
		} else if len(partition.RecoverySources) > 0 {
			recoveringCount++
		}
	}
	var warnings []string
	if singleCount > 0 {
		warnings = append(warnings, fmt.Sprintf("%d partitions have one copy, which suits only development; for more, restore a backup into a larger cluster", singleCount))
	}
	if len(m.Members) == 2 {
		warnings = append(warnings, "the cluster has 2 members, so writes stop while either is down; add a node")
	}
	if sharedZoneCount > 0 {
		warnings = append(warnings, fmt.Sprintf(
			"%d partitions have two voters in one zone, so the loss of that zone stops them; keep nodes in at least 3 zones", sharedZoneCount))
	}
	// A further zone changes no rule, so it needs no repair.
	if len(collectZones(m, func(member *clustermap.Member) bool { return !member.Decommissioning })) < clustermap.MaxZoneCount {
		namesByZone := m.ListAbsentZoneNodes()
		for _, zone := range slices.Sorted(maps.Keys(namesByZone)) {
			warnings = append(warnings, fmt.Sprintf("zone %s has no running node; start one, or if the zone is gone for good, run %s", zone, formatDeclarations(namesByZone[zone]...)))
		}
	}
	if lostCount > 0 {
		warnings = append(warnings, fmt.Sprintf(
			"%d partitions cannot recover, because all their disks are empty or old; restart their voters with the latest data directories, or restore a backup into a new cluster", lostCount))
	}
	if recoveringCount > 0 {
		warnings = append(warnings, fmt.Sprintf(
			"%d partitions are recovering from their voters' disks", recoveringCount))
	}
	return warnings
}

// hasOnlyLostDisks reports whether every voter's disk is declared lost, and no source of the recovery has a current one.
func hasOnlyLostDisks(m *clustermap.Map, partition *clustermap.Partition) bool {
	return len(partition.RecoverySources) > 0 && !slices.ContainsFunc(partition.Voters, func(voter clustermap.Replica) bool {
		return !voter.DiskLost || m.FindMemberByName(voter.Name) != nil && !isBlockingSource(m, partition, voter.Name)
	})
}

func hasSharedZone(replicas []clustermap.Replica) bool {
	return clustermap.CountZones(replicas) < len(replicas)
}
