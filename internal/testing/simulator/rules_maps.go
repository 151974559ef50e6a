package simulator

import (
	"maps"
	"slices"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// This file checks the rules that hold for each map, and between successive ones.

// configurationID names one configuration of a partition.
type configurationID struct {
	partition clustermap.PartitionID
	number    uint64
}

// logExclusionReasons are the demotions that end a member's part in logs, unless they need its zone.
const logExclusionReasons = clustermap.Slow | clustermap.SlowDisk | clustermap.FailedDisk | clustermap.Saturated | clustermap.Late

// checkMapRules runs once for each epoch, of which p has seen the first map.
func (v *invariants) checkMapRules(p *process, current *clustermap.Map) {
	v.checkTermCeiling(p, current)
	checkOpenSets(p, current)
	v.checkEphemeralMembers(p, current)
	hasPreferredHome := false
	for index, member := range current.Members {
		hasPreferredHome = hasPreferredHome || isPreferredHome(&member)
		if slices.ContainsFunc(current.Members[:index], func(other clustermap.Member) bool { return other.Address == member.Address }) {
			p.failRule("M7", "has a map with two members at %s", member.Address)
		}
		if member.MaxFormatVersion < current.GetFormatVersion() {
			p.failRule("M12", "has a map of format %d with the member %+v", current.GetFormatVersion(), member)
		}
	}
	if zones := findCountedZones(current); int(current.GetZoneRule()) != min(len(zones), clustermap.MaxZoneCount) {
		p.failRule("R19", "counts %d zones in a map with the zones %q", current.GetZoneRule(), slices.Sorted(maps.Keys(zones)))
	}
	checkOpenLogs(p, current)
	for id, partition := range current.Partitions {
		first := storeIfAbsent(v.configurations, configurationID{clustermap.PartitionID(id), partition.ConfigNumber}, partition)
		if !slices.EqualFunc(first.Voters, partition.Voters, isSameReplica) || !slices.Equal(first.Next, partition.Next) {
			p.failRule("R5", "has %+v, although that number was given to %+v", *partition, *first)
		}
		if home := current.FindMember(partition.Home); home != nil && hasPreferredHome && !isPreferredHome(home) {
			p.failRule("D1", "has a map in which %+v is a home", *home)
		}
	}
	if previous := v.newest; previous != nil && previous.Epoch < current.Epoch {
		v.checkMapChange(p, previous, current)
	}
}

// isSameReplica ignores the recorded epochs, which may change under a configuration number (R8).
func isSameReplica(a, b clustermap.Replica) bool {
	if a.ReportedEpoch = b.ReportedEpoch; b.SyncMark == b.ReportedEpoch && b.SyncMark != 0 {
		a.SyncMark = b.SyncMark
	}
	return a == b
}

func isPreferredHome(member *clustermap.Member) bool {
	return !member.Ephemeral && !member.Draining && !member.Demotion.Has(clustermap.Slow|clustermap.BrokenLink|clustermap.Flapping|clustermap.Saturated)
}

func (v *invariants) checkMapChange(p *process, previous, next *clustermap.Map) {
	v.checkExpulsionTimes(p, previous.Epoch)
	for id, partition := range next.Partitions {
		if previous.Partitions[id].IsPlaced() && len(partition.Voters) < min(2, len(previous.Partitions[id].Voters)) {
			p.failRule("R20", "has a map in which partition %d fell to %+v", id, partition.Voters)
		}
		if next.Epoch == previous.Epoch+1 && countZones(partition.Voters) == 1 && !isZoneDecommissioned(next, partition.Voters[0].Zone) && slices.ContainsFunc(previous.Partitions[id].Voters, func(voter clustermap.Replica) bool {
			return voter.Zone != partition.Voters[0].Zone && isExpectedInZone(previous, voter) && isExpectedInZone(next, voter)
		}) {
			p.failRule("R19", "has a map in which partition %d fell to the one zone of %+v", id, partition.Voters)
		}
	}
	minLogMemberCount := v.cluster.settings.config.Membership.Placement.MinLogMemberCount
	if previous.MayHaveLogs() && !next.MayHaveLogs() && next.Epoch == previous.Epoch+1 && 3*next.CountStableMembers() >= 2*minLogMemberCount {
		p.failRule("L1", "has a map in which logs end at %d stable members", next.CountStableMembers())
	}
	before, after := &previous.Settings, &next.Settings
	if after.GetParameters().MaxKeyBytes < before.GetParameters().MaxKeyBytes {
		p.failRule("M11", "has a map in which the key limit fell to %d", after.GetParameters().MaxKeyBytes)
	}
	if epoch, isKnown := v.settingsEpochs[after.Configured.MaxRecordBytes]; isKnown && after.ConfiguredEpoch != before.ConfiguredEpoch && epoch < before.ConfiguredEpoch {
		p.failRule("M11", "applied settings from epoch %d over those of epoch %d", epoch, before.ConfiguredEpoch)
	}
}

// isZoneDecommissioned reports whether the operator drains all members of zone permanently, and only one other counts (R19).
func isZoneDecommissioned(m *clustermap.Map, zone string) bool {
	zones := findCountedZones(m)
	isInZone := func(member clustermap.Member) bool { return member.Zone == zone && !member.Ephemeral }
	isKept := func(member clustermap.Member) bool { return isInZone(member) && !member.Decommissioning }
	return len(zones) == 1 && !slices.ContainsFunc(m.Members, isKept) && slices.ContainsFunc(m.Members, isInZone)
}

// findCountedZones returns the zones that count under R19. It calls no method of m, so that it can check GetZoneRule.
func findCountedZones(m *clustermap.Map) map[string]bool {
	zones, memberNames := map[string]bool{}, map[string]bool{}
	for _, member := range m.Members {
		if member.Ephemeral {
			continue
		}
		if memberNames[member.Name] = true; !member.Decommissioning {
			zones[member.Zone] = true
		}
	}
	for _, absent := range m.Settings.AbsentZones {
		if absent.LastNode != "" {
			zones[absent.Zone] = true
		}
	}
	for _, partition := range m.Partitions {
		for _, set := range partition.ListSets() {
			for _, voter := range set.Members {
				if !memberNames[voter.Name] && !voter.DiskLost {
					zones[voter.Zone] = true
				}
			}
		}
	}
	return zones
}

// isExpectedInZone is false if an operator has removed the node of voter, or has given it another zone.
func isExpectedInZone(m *clustermap.Map, voter clustermap.Replica) bool {
	if member := m.FindMemberByName(voter.Name); member != nil {
		return member.Zone == voter.Zone && !member.Decommissioning
	}
	// The change that declares a disk lost may also close its set.
	for _, partition := range m.Partitions {
		for replica := range partition.ListReplicas() {
			if replica.Incarnation == voter.Incarnation && replica.DiskLost {
				return false
			}
		}
	}
	return !voter.DiskLost
}

// checkReadiness asserts that a restarted node is not ready while its earlier process is a voter (R8).
func (p *process) checkReadiness() {
	state := &p.step.after
	isFormer := func(voter clustermap.Replica) bool {
		return voter.Name == p.node.name && voter.Incarnation != state.self
	}
	p.hasReplacedReplicas = p.hasReplacedReplicas ||
		!slices.ContainsFunc(state.installed.Partitions, func(partition *clustermap.Partition) bool { return slices.ContainsFunc(partition.Voters, isFormer) })
	if !p.hasReplacedReplicas && p.core.IsReady() {
		p.failRule("R8", "is ready, although its earlier process is a voter in epoch %d", state.installed.Epoch)
	}
}

// checkDepartures asserts that each process lists every departure since a random epoch, or else a gap (N10).
func (c *cluster) checkDepartures() {
	earlier := c.invariants.maps[drawOne(c.random, slices.Sorted(maps.Keys(c.invariants.maps))...)]
	for _, p := range c.listProcesses() {
		page := p.core.GetExpulsionPage(earlier.Epoch)
		for _, member := range earlier.Members {
			isListed := slices.ContainsFunc(page.Expulsions, func(listed clustermap.Expulsion) bool { return listed.Incarnation == member.Incarnation })
			if !isListed && !page.HasGap && !p.core.Map().IsMember(member.Incarnation) {
				p.failRule("N10", "lists neither a gap after epoch %d nor the departure of %+v", earlier.Epoch, member)
			}
		}
	}
}
