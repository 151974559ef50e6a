package mutation

import "slices"

// placementMutations remove the rules by which the leader chooses replica sets.
var placementMutations = []mutation{
	{
		"R2 a sync report under another number counts", "placement.TestClosedSetStaysUntilEveryVoterHasCopied",
		replaceText("protocol/placement", "if number != state.ConfigNumber ||", "if number = state.ConfigNumber;"),
	},
	{
		"R5 closed sets go after one member has copied them", "placement.TestClosedSetStaysUntilEveryVoterHasCopied",
		replaceText("protocol/placement", "len(copying) > 0 && !slices.ContainsFunc(copying,", "len(copying) > 0 && len(r.synced) > 0 || false && !slices.ContainsFunc(copying,"),
	},
	{
		"R20 a new set replaces an unfinished one", "placement.TestNewSetReplacesNoOther",
		replaceText("protocol/placement", "partition = l.disks.openSet(draft, partition, members)", "partition = l.disks.openSet(draft, partition, members); partition.ClosedSets = partition.ClosedSets[:min(1, len(partition.ClosedSets))]"),
	},
	{
		"R20 a new set with a continuous member replaces the others", "placement.TestNewSetReplacesNoOther",
		replaceText("protocol/placement", "partition = l.disks.openSet(draft, partition, members)", "isShared := len(listReceivers(partition.Voters, members)) < len(members); partition = l.disks.openSet(draft, partition, members); if isShared { partition.ClosedSets = nil }"),
	},
	{
		"R20 an expelled voter stays in the open set", "placement.TestExpulsionOpensFullSetAndDefersItsCopy",
		forceFalse("protocol/placement", "replacesFaultyVoter || len(members) > len(partition.Voters)"),
	},
	{
		"R20 a set of two is not completed", "placement.TestRandomFaultsKeepRulesAndConverge",
		forceFalse("protocol/placement", "len(members) > len(partition.Voters)"),
	},
	{
		"R20 a partition falls to one voter", "placement.TestPartitionInOneZoneKeepsTwoVoters",
		replaceText("protocol/placement", "\treturn minVoterCount", "\treturn 1"),
	},
	{
		"R20 a power cut opens a set of two", "placement.TestPowerCutOpensNoSetOfTwo",
		forceFalse("protocol/placement", "draft.CountStableMembers() < input.RaftQuorumSize"),
	},
	{
		"R20 a new leader opens a set of two that may be dead", "placement.TestPowerCutOpensNoSetOfTwo",
		forceFalse("protocol/placement", "slices.ContainsFunc(members, isUnconfirmed)"),
	},
	{
		"R20 sets open while a partition lacks sources", "placement.TestRestartOfAllNeedsTwoDisks",
		forceFalse("protocol/placement#reviseSets", "assigned.isFrozen"),
	},
	{
		"R20 a slow member stays in the sets of a cluster of three", "placement.TestOnlySlowMemberIsWorthCopyOrZone",
		forceTrue("protocol/placement", "!isSlow(n.demotion)"),
	},
	{
		"R20 a late member is worth a zone", "placement.TestOnlySlowMemberIsWorthCopyOrZone",
		forceFalse("protocol/placement", "holder.isTolerable()"),
	},
	{
		"R20 a renewal of an earlier term confirms a member", "leader.TestReelectedLeaderConfirmsMembersAnew",
		skipStatement("protocol/membership/leader", "former.detector.BeginTerm()"),
	},
	{
		"R20 a substitute stays although another would add a zone", "placement.TestJoinerOfMissingZoneReplacesSubstitute",
		forceFalse("protocol/placement", "l.canGainZone(&g.assignment, slot)"),
	},
	{
		"R21 a substitute copies at once", "placement.TestExpulsionOpensFullSetAndDefersItsCopy",
		forceFalse("protocol/placement", "mayDeferCopy(draft, assigned, partition, now)"),
	},
	{
		"R21 the copy of a single running disk is deferred", "placement.TestLastCopyIsCopiedAtOnce",
		forceFalse("protocol/placement", "countRunningNodes(draft, set.Members) < minVoterCount"),
	},
	{
		"R21 a late voter defers the copy that a failure needs", "placement.TestFailedSubstituteOfLateVoterEndsDeferral",
		forceFalse("protocol/placement", "assigned.countAvailable() == replicaCount"),
	},
	{
		"R21 a late voter defers the copy of a set of two", "placement.TestLateVoterDefersNoCopyOfSetOfTwo",
		replaceText("protocol/placement", "Late && countWritableReplicas(draft, set.Members) < replicaCount", "Late && countWritableReplicas(draft, set.Members) < len(set.Members)"),
	},
	{
		"R21 a returning node waits for the copy to its substitute", "placement.TestLastCopyIsCopiedAtOnce",
		forceFalse("protocol/placement", "countNewcomers(partition, members) < countNewcomers(partition, partition.Voters)"),
	},
	{
		"R21 a node that restarts after its reservation waits for its substitute", "simulator.TestNodeThatRestartsAfterItsReservationIsReadyWithoutFullCopy",
		forceFalse("protocol/placement", "l.restoreRestartedNodes(draft)"),
	},
	{
		"R21 a restarted node takes a slot at the cost of a zone", "placement.TestNodeThatRestartsInAnotherZoneCostsNoZone",
		replaceText("protocol/placement#findNewcomerSlot", " && a.computeZoneGain(slot, candidate) >= 0", ""),
	},
	{
		"R21 a restarted node waits for the substitute of a running member", "simulator.TestOldDisksInTurnBesideReplacedVoterLoseNoWrite",
		replaceText("protocol/replication#hasReplacedSource", " || !namesNode(configuration.Voters, replica.Name)", ""),
	},
	{
		"R21 each return adds a set", "placement.TestRepeatedFaultsOfOneNodeKeepListShort",
		forceFalse("protocol/placement", "countIncarnations(partition, member.Name) > maxListedIncarnations"),
	},
	{
		"R21 the faults of other nodes prevent a return", "placement.TestVoterReturnsToLongListOfSets",
		forceTrue("protocol/placement", "countIncarnations(partition, member.Name) > maxListedIncarnations"),
	},
	{
		"R21 each leader restarts the replacement delay", "membership.TestNewLeaderContinuesReplacementDelay",
		replaceText("protocol/placement", " - input.ElapsedReplacementDelay", ""),
	},
	{
		"R21 the replacement delay passes without a leader", "membership.TestReplacementDelayExcludesTimeWithoutLeader",
		replaceText("protocol/placement", " && hasLeader {", " {"),
	},
	{
		"R21 moves begin in an overload", "placement.TestOverloadPostponesMoves",
		replaceText("protocol/placement", "if current.isOverloaded &&", "if false &&"),
	},
	{
		"R21 an overload keeps partitions in two zones", "placement.TestOverloadPostponesNoMoveThatAddsZone",
		forceTrue("protocol/placement", "clustermap.CountZones(members) <= clustermap.CountZones(partition.Voters)"),
	},
	{
		"R7 all partitions leave format 5 at once", "placement.TestConversionIsPacedAndPrecedesNewGuarantee",
		skipStatement("protocol/placement", "converted.IsCopying = converted.IsNew"),
	},
	{
		"R7 a majority set counts as three copies", "placement.TestConversionIsPacedAndPrecedesNewGuarantee",
		forceFalse("protocol/placement#countToleratedFailures", "set.IsMajority"),
	},
	{
		"R7 the copy of a majority set is deferred after a failure", "placement.TestFailureDuringConversionIsCopiedAtOnce",
		forceFalse("protocol/placement#mayDeferCopy", "set.IsMajority"),
	},
	{
		"R7 next voters with an expelled member are kept", "placement.TestRandomFaultsKeepRulesAndConverge",
		forceTrue("protocol/placement", "countWritableReplicas(m, next) == len(next)"),
	},
	{
		"R7 a recovery starts before every disk is back", "placement.TestFormat5RecoveryWaitsForEveryDisk",
		forceFalse("protocol/placement#listRecoverySources", "!voter.DiskLost"),
	},
	{
		"R7 a restarted voter counts as continuous", "placement.TestFormat5RecoveryWaitsForEveryDisk",
		forceTrue("protocol/placement", "known.process <= voter.Incarnation"),
	},
	{
		"R7 a blocked recovery ignores a voter that returns", "placement.TestFormat5BlockedRecoveryTakesFurtherSource",
		forceTrue("protocol/placement", "len(sources) <= len(partition.RecoverySources)"),
	},
	{
		"M9 a draining member leaves although a closed set needs it", "placement.TestDrainLeavesWithoutCopyUnlessItIsNeededAsSource",
		forceFalse("protocol/placement", "otherCount < minVoterCount"),
	},
	{
		"M9 the replicas of a decommissioning member stay reserved", "placement.TestDecommissionKeepsThreeCopies",
		slices.Concat(
			replaceText("protocol/placement", "return member.Decommissioning || set.IsMajority", "return set.IsMajority"),
			replaceText("protocol/placement#updateNodes", " || member.Decommissioning", ""),
		),
	},
	{
		"D1 a stop beside a slow voter is safe", "placement.TestStopBesideDemotedVoterIsNotSafe",
		replaceText("protocol/placement", "err := CheckHealthyQuorums(m, names)", "err := error(nil)"),
	},
	{
		"D1 brief slowness causes a copy", "membership.TestOnlyLastingSlownessCausesCopy",
		forceTrue("protocol/membership/leader", "r.slowTime >= maxSlowTime"),
	},
	{
		"D3 an overload prolongs a demotion that costs a copy or a zone", "health.TestOverloadProlongsNoDemotionThatCostsCopyOrZone",
		forceTrue("protocol/health#CompareReports", "d.canSpareDemotedMembers"),
	},
	{
		"R19 the only node of the second zone seems dispensable", "placement.TestGuardsKeepSecondZone",
		forceFalse("protocol/placement", "zoneSizes[successor.Zone] == 1"),
	},
	{
		"R21 a restarted node is not ready while another is absent", "simulator.TestRestartedNodeIsReadyWithoutAbsentVoter",
		replaceText("protocol/replication#mayServeBeforeCopy", "v.hasReplacedSource(configuration)", "false"),
	},
	{
		"R21 a node with an empty disk is ready while another is absent", "simulator.TestEmptiedNodeIsNotReadyWhileItsPartitionsWait",
		replaceText("protocol/replication", "v.partitions[partition].syncedNumber != 0", "v.getMarks(partition).SyncMark < configuration.CopiedConfigNumber || v.partitions[partition].syncedNumber != 0"),
	},
	{
		"D6 an overdue sync waits for the comparison of reports", "simulator.TestSlowDiskLeavesItsSetsDuringItsFirstSync",
		forceFalse("protocol/health", "current.overdueSince != 0"),
	},
	{
		"D6 syncs that stall together make members late", "health.TestOverdueSyncMakesMemberLateUnlessOthersStallToo",
		forceTrue("protocol/health", "overdueCount <= max(1, len(d.stableMembers)/overdueSyncDivisor)"),
	},
	{
		"D6 a pause counts as an overdue sync", "health.TestPauseIsNoOverdueSync",
		forceFalse("protocol/health", "now-time.Duration(state.tickedAt.Swap(int64(now))) > limit/2"),
	},
	{
		"D6 a late member stays in its sets", "placement.TestDemotedMemberLosesOnlyAffectedRoles",
		replaceText("model/clustermap", "d.Has(Saturated|Late)", "d.Has(Saturated)"),
	},
	{
		"D6 one fault signal makes a member late", "health.TestOnlyLastingFaultSignalMakesMemberLate",
		forceTrue("protocol/health", "current.comparedAt >= current.signalSince+d.config.LatenessDelay"),
	},
	{
		"D6 an excused silence delays writes", "health.TestExcusedSilenceMakesMemberLate",
		forceFalse("protocol/health#showsLateness", "state.excusedUntil >= state.confirmedAt+lease/2"),
	},
	{
		"D6 the hold does not grow", "health.TestLatenessLastsLongerAfterEachRelapse",
		replaceText("protocol/health", "holdRelapseFactor*h.duration", "h.duration"),
	},
	{
		"D6 any number of members is late", "health.TestAtMostOneThirdOfMembersIsLate",
		replaceText("protocol/health", "len(d.stableMembers)/latenessDivisor", "len(d.members)"),
	},
}
