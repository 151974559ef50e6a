package placement

import (
	"slices"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// usableMembers has what the rules need to know about the members of a map.
type usableMembers struct {
	zoneRule     clustermap.ZoneRule
	canFormSet   bool
	healthyCount int
}

func findUsableMembers(m *clustermap.Map, input Input) usableMembers {
	successors, usable := listSuccessors(m), usableMembers{zoneRule: m.GetZoneRule()}
	usable.canFormSet = len(successors) >= max(minVoterCount, input.RaftQuorumSize) && usable.zoneRule.SurvivesZoneLoss(successors) && len(input.Unconfirmed) == 0
	for index := range m.Members {
		usable.healthyCount += countIf(canJoinSet(&m.Members[index]) && m.Members[index].DiskSpace == clustermap.SpaceAmple)
	}
	return usable
}

// findBrokenRule checks the change of one partition from c.current to next.
func (c *testCluster) findBrokenRule(next *clustermap.Map, id int, usable usableMembers) string {
	before, after := c.current.Partitions[id], next.Partitions[id]
	isUnchanged := slices.Equal(before.Voters, after.Voters) && slices.Equal(before.Next, after.Next) && slices.Equal(before.RecoverySources, after.RecoverySources) &&
		slices.EqualFunc(before.ClosedSets, after.ClosedSets, func(a, b clustermap.ReplicaSet) bool { return slices.Equal(a.Members, b.Members) })
	isUnsynced := func(replica clustermap.Replica) bool {
		return !c.synced[syncKey{id, before.ConfigNumber, replica.Incarnation}]
	}
	switch copying := listCopyingReplicas(before); {
	case after.HomeTerm == 0:
		return ""
	case !next.IsMember(after.Home) && (after.Home != 0 || len(next.Members) > 0):
		return "M4: the home is not a member"
	case after.Home != before.Home && (after.HomeTerm <= before.HomeTerm || after.HomeEpoch != next.Epoch):
		return "M4: the home changed within a term"
	case after.HomeTerm < max(before.HomeTerm, next.Settings.FirstHomeTerm):
		return "M4: the home term is too low"
	case after.ConfigNumber < before.ConfigNumber || !isUnchanged && after.ConfigNumber == before.ConfigNumber:
		return "R2: the configuration changed within a number"
	case after.CopiedConfigNumber != before.CopiedConfigNumber &&
		(after.CopiedConfigNumber != before.ConfigNumber || len(copying) == 0 || slices.ContainsFunc(copying, isUnsynced)):
		return "R5: a copy finished without every report"
	case after.HasSets != next.HasReplicaSets() && after != before:
		return "R7: the partition is not in the format of the map"
	case after.HasSets:
		return c.findBrokenSetRule(next, before, after, usable)
	default:
		return findBrokenMajorityRule(next, before, after)
	}
}

func (c *testCluster) findBrokenSetRule(next *clustermap.Map, before, after *clustermap.Partition, usable usableMembers) string {
	for index, set := range before.ListSets() {
		isListed := false
		for _, later := range after.ListSets() {
			isListed = isListed || haveSameMembers(set.Members, later.Members) && (later.IsMajority || !set.IsMajority)
		}
		isCopied := index < len(before.ClosedSets) && after.CopiedConfigNumber != before.CopiedConfigNumber
		if before.IsPlaced() && !isListed && !isCopied {
			return "R5: a set went before it was copied"
		}
	}
	isOpened := !haveSameMembers(before.Voters, after.Voters)
	switch mustCommit := usable.canFormSet && after.IsPlaced() && next.CanRead(after); {
	case len(after.Voters) > replicaCount || len(slices.Compact(listReplicaNames(after.Voters))) != len(after.Voters):
		return "R20: the open set has duplicate or surplus members"
	case isOpened && countWritableReplicas(next, after.Voters) < len(after.Voters):
		return "R20: a new set has an expelled member or a failed disk"
	case isOpened && len(after.Voters) == 1 && (len(before.Voters) > 1 || next.Settings.InitialNodeCount > 1):
		return "R20: fewer than two voters"
	case isOpened && !usable.zoneRule.SurvivesZoneLoss(after.Voters) && !c.current.GetZoneRule().SurvivesZoneLoss(after.Voters):
		return "R19: a new set is in one zone"
	case mustCommit && !next.CanCommit(usable.zoneRule, after, next.IsWritable):
		return "R20: writes wait, although the members can form a set"
	case mustCommit && len(after.Voters) < min(replicaCount, usable.healthyCount):
		return "R20: the open set is not full"
	}
	return ""
}

func findBrokenMajorityRule(next *clustermap.Map, before, after *clustermap.Partition) string {
	isCommitted := after.CopiedConfigNumber != before.CopiedConfigNumber
	isContinuous := func(source clustermap.Incarnation) bool {
		return next.IsMember(source) && next.FindMember(source).Process != 0
	}
	lacksSource := func(replica clustermap.Replica) bool {
		member := next.FindMemberByName(replica.Name)
		return !replica.DiskLost && (member == nil || !slices.Contains(after.RecoverySources, member.Incarnation))
	}
	needsTwoZones := next.GetZoneRule() > 1
	writableZones := collectZones(next, func(member *clustermap.Member) bool { return !hasFailedDisk(member) })
	switch {
	case !isCommitted && !haveSameMembers(before.Voters, after.Voters) || isCommitted && !haveSameMembers(before.Next, after.Voters):
		return "R7: the voters changed without a commit"
	case countWritableReplicas(next, after.Next) < len(after.Next):
		return "R7: next has an expelled member or a failed disk"
	case len(after.Next) > replicaCount || len(slices.Compact(listReplicaNames(after.Next))) != len(after.Next):
		return "R7: next has duplicate or surplus replicas"
	case len(after.Next) == 1 && (len(after.Voters) > 1 || next.Settings.InitialNodeCount > 1):
		return "R7: fewer than two voters"
	case needsTwoZones && (clustermap.CountZones(after.Next) == 1 || isCommitted && clustermap.CountZones(after.Voters) == 1):
		return "R19: next is in one zone"
	case len(after.Next) == 0 && len(after.Voters) > 0 && !next.CanCommit(next.GetZoneRule(), after, next.IsWritable) && !needsRecovery(next, after) && len(writableZones) > 1:
		return "R19: writes wait, although another zone can store a copy"
	case (len(after.RecoverySources) > 0) != (len(after.Next) > 0 && needsRecovery(next, after)):
		return "R7: sources do not match the need for recovery"
	case len(after.RecoverySources) > 0 && slices.ContainsFunc(after.Voters, lacksSource) && !slices.ContainsFunc(after.RecoverySources, isContinuous):
		return "R7: recovery without a voter's disk"
	case slices.ContainsFunc(after.RecoverySources, func(source clustermap.Incarnation) bool { return !next.IsMember(source) }):
		return "R7: expelled source"
	}
	return ""
}
