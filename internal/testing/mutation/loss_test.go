package mutation

// lossMutations remove the parts of R23 and R24.
var lossMutations = []mutation{
	{
		"R23 one restarted disk is no possible loss",
		"simulator.TestDeclarationBesideOneRestartedDiskIsRecordedAsPossibleLoss simulator.TestEmptyAndOldDiskInSetOfTwoAreRecordedAsPossibleLoss",
		forceFalse("model/clustermap", "m.reliesOnOneDisk(set, emptyStarts)"),
	},
	{
		"R23 one restarted disk beside two empty ones is no possible loss", "simulator.TestOneRestartedDiskBesideTwoEmptyOnesIsRecordedAsPossibleLoss",
		forceFalse("model/clustermap", "hasOnlyEmptyOthers && len(current) == 1"),
	},
	{
		"M22 only the leader's own view of a loss in format 5 counts", "simulator.TestPartitionThatLostItsDisksInFormat5ServesAgain",
		skipStatement("protocol/membership/leader", "l.recordFormat5Loss(request.Format5Loss)"),
	},
	{
		"R23 readers do not wait for the record", "replication.TestLastCurrentDiskSufficesOnceOthersHaveAnsweredOrAreLost",
		forceFalse("model/clustermap", "m.awaitsLossRecord(replica, sources[index].Member)"),
	},
	{
		"R23 a declared disk that returns before the copy keeps its data", "simulator.TestDeclaredDiskThatReturnsRevivesNoRecord",
		forceFalse("model/clustermap", "hasAbandonedSet && replica.DiskLost"),
	},
	{
		"R23 a declared disk that returns after the copy keeps its data", "simulator.TestDeclaredDiskThatReturnsRevivesNoRecord",
		forceFalse("model/clustermap", "p.excludesEarlierDisks()"),
	},
	{
		"R23 readers omit a disk that has data from before the loss", "replication.TestLoadAfterLossAwaitsEveryDiskThatKeepsItsData",
		forceFalse("model/clustermap", "m.lacksSurvivor(p, sources)"),
	},
	{
		"R23 a majority set is never skipped", "simulator.TestPartitionThatLostItsDisksInFormat5ServesAgain",
		forceTrue("model/clustermap", "len(p.ClosedSets) == 0 || !p.ClosedSets[0].IsMajority"),
	},
	{
		"R25 a long time without a leader goes unnoticed", "simulator.TestOldDisksAfterLongTimeWithoutLeaderAwaitThird",
		skipStatement("protocol/membership/member#addWitness", "m.recordLeaderlessTime()"),
	},
	{
		"R25 holders are never overdue", "simulator.TestOldHolderDisksAfterLongTimeWithoutLeaderAreNoTail",
		replaceText("protocol/placement", "IsOverdue || areMarksOverdue", "IsOverdue && areMarksOverdue"),
	},
	{
		"R25 a node joins before the first renewals", "membership.TestNewLeaderAdmitsNoNodeUntilMostMembersHaveRenewed",
		forceFalse("protocol/membership/leader#listJoiners", "l.awaitsFirstRenewals()"),
	},
	{
		"R24 an entry follows those of a lost log as a patch", "commit.TestFirstEntryOfDirtyRecordAfterLossIsWhole",
		forceTrue("protocol/commit", "!record.mayLackBase"),
	},
	{
		"R25 a restart forgets it", "simulator.TestOldDisksAfterLongTimeWithoutLeaderAwaitThird",
		skipStatement("protocol/membership", "l.RestoreLeaderlessEpoch(stored.LeaderlessEpoch)"),
	},
	{
		"R25 a node without a map joins in the oldest format", "simulator.TestReplicasAreOverdueBeforeRestartedNodeJoins",
		forceFalse("protocol/core", "message.Kind() == membership.JoinRequestKind"),
	},
	{
		"R8 a long repair drops the epochs that it has recorded", "simulator.TestDiskFromLongRepairIsDetectedAsOld",
		forceTrue("model/clustermap#FinishCopy", "voter.SyncMark == 0"),
	},
	{
		"R8 an unmarked disk is as good a substitute as any", "simulator.TestPartitionRecoversFromPowerLossBeforeFirstSyncOfNewVoter",
		forceFalse("protocol/placement", "l.disks.isUnmarked(draft.FindMember(incarnation), partition)"),
	},
	{
		"R8 a set expects an epoch that its member has not reported", "placement.TestSetNamesNoEpochAboveReportOfItsMember",
		replaceText("protocol/placement", "min(voter.SyncMark, r.getDurableEpoch(", "max(voter.SyncMark, r.getDurableEpoch("),
	},
	{
		"R20 silent members replace a late voter", "placement.TestLateVoterStaysUntilMemberOfNextSetHasRenewed",
		forceFalse("protocol/placement", "replacesLastRunningVoter(draft, partition, members, input)"),
	},
	{
		"R20 a leader that expels itself opens a set of two", "simulator.TestLeaderKeepsOnlyIntactVoterBesideDeadMembers",
		forceFalse("protocol/placement#mayHaveStopped", "input.RemovesLeader"),
	},
	{
		"R20 the last drain of a shutdown opens a set of two", "membership.TestLastOfManyDrainsKeepsSetsOfThree",
		forceFalse("protocol/placement#shrinksDuringShutdown", "input.FollowsManyDepartures"),
	},
	{
		"M17 the fourth coordinator goes amid failures", "membership.TestClusterRecoversFromStaggeredPowerLossWithoutOneNode",
		forceFalse("protocol/membership/leader#keepsFourth", "!l.isBeingRemoved(entry)"),
	},
	{
		"R24 owners ignore a loss",
		"simulator.TestLoggedWriteAfterAcceptedLossNeedsNoLostBase simulator.TestLoggedWriteAfterLossOfUnsyncedWritesNeedsNoLostBase simulator.TestRecordIsNotReadUntilItIsStoredAgain",
		skipStatement("protocol/owner", "shard.rewrites.markUnstoredEntries(previous)"),
	},
	{
		"R24 idle records are not rewritten", "simulator.TestOwnerStoresItsRecordsAgainAfterLoss",
		skipStatement("protocol/owner", "shard.rewrites.startRewrites()"),
	},
	{
		"R24 a handover from before the loss counts as stored", "simulator.TestRaceHandoverCrossesLoss",
		forceFalse("protocol/owner", "shard.rewrites.predatesLoss(e.partition, message.Attempt.ID)"),
	},
	{
		"R24 a record is reclaimed across a loss", "simulator.TestRecordIsNotReclaimedAcrossLoss",
		forceTrue("protocol/owner", "r.clusterMap.GetLossEpoch() <= page.former.clusterMap.Epoch"),
	},
}
