package mutation

// replicaSetMutations break the rules by which replica sets are written, read and changed.
var replicaSetMutations = []mutation{
	{
		"R3 a write commits on a majority", "replication.TestWriteNeedsEveryMemberOfOpenSet",
		replaceText("protocol/replication#hasWriteQuorum", "t.voters.count() >= configuration.CountRequiredVoters() &&", "t.voters.count() >= 2 ||"),
	},
	{
		"O7 a majority confirms a read", "replication.TestConfirmationNeedsEveryMemberOfOpenSet",
		forceTrue("model/clustermap#CountRequiredVoters", "!p.HasSets"),
	},
	{
		"R4 one restarted disk is a source", "replication.TestOneRestartedDiskIsNoSource",
		forceTrue("model/clustermap", "len(current) >= 2"),
	},
	{
		"R4 one disk suffices before the others have answered", "replication.TestLastCurrentDiskSufficesOnceOthersHaveAnsweredOrAreLost",
		replaceText("model/clustermap", "awaitsMember, awaitsContinuousMember = true,", "awaitsMember, awaitsContinuousMember = awaitsMember,"),
	},
	{
		"R4 restarted disks replace a continuous member", "replication.TestRestartedDisksDoNotReplaceContinuousMember",
		forceTrue("model/clustermap", "!awaitsContinuousMember"),
	},
	{
		"R4 restarted disks replace a process that has rejoined", "replication.TestRejoinedProcessIsAwaitedBeforeRestartedDisks",
		replaceText("model/clustermap", "m.hasWorkingProcess(replica)", "m.IsWritable(*replica)"),
	},
	{
		"R8 a disk that has returned stays declared lost", "simulator.TestDeclaredDiskThatHasReturnedIsAwaitedAgain",
		replaceText("model/clustermap", "replica.DiskLost && !isRevoked", "replica.DiskLost || isRevoked"),
	},
	{
		"R8 an empty disk counts as current", "replication.TestRecentOldDiskBesideEmptyOneLosesNoWrite",
		forceTrue("model/clustermap", "source.Marks.SyncMark > 0 && source.Marks.SyncMark >= p.CopiedConfigNumber"),
	},
	{
		"R8 a disk from before the last copy counts as current", "replication.TestDiskFromBeforeLastCopyIsNotCurrent",
		forceTrue("model/clustermap", "source.Marks.SyncMark >= p.CopiedConfigNumber"),
	},
	{
		"R8 the empty disk of a new member counts as current", "replication.TestEmptyDiskOfMemberThatHasNotCopiedIsNotCurrent",
		forceTrue("model/clustermap", "source.Marks.FirstProcess <= replica.Incarnation"),
	},
	{
		"R8 the old disk of a new member counts as current", "replication.TestOldDiskOfMemberThatHasNotCopiedIsNotCurrent",
		forceFalse("protocol/replication", "max(replica.SyncMark, replica.ReportedEpoch) > v.diskEpoch.stored"),
	},
	{
		"R8 a partition without repairs records no epochs", "simulator.TestDiskFromDeferredCopyIsDetectedAsOld",
		skipStatement("protocol/placement", "draft.Partitions[id] = draft.RecordDiskEpochs(partition, disks.epochs)"),
	},
	{
		"R8 a sync mark outweighs a missing reported epoch", "simulator.TestDiskFromDeferredCopyIsDetectedAsOld",
		skipStatement("protocol/replication", "v.store.SetSyncMark(uint32(partition), v.store.GetSyncMark(uint32(partition))|erasedFlag)"),
	},
	{
		"R8 a set expects an epoch that may not be durable", "replication.TestSetIsReadableAfterPowerLossThatDropsLatestDiskEpochs",
		replaceText("model/clustermap", "return m.Epoch - diskEpochLag", "return m.Epoch"),
	},
	{
		"R21 a node is ready beside an absent member before it has caught up", "simulator.TestOldDisksInTurnBesideAbsentVoterLoseNoWrite",
		forceTrue("protocol/replication", "v.partitions[partition].syncedNumber != 0"),
	},
	{
		"R21 a restarted node waits for the deferred copy", "simulator.TestRestartedNodeIsReadyWithoutAbsentVoter",
		forceFalse("protocol/replication", "v.needsCatchUp(partition)"),
	},
	{
		"R8 a disk does not store its first process", "replication.TestSetThatNoMemberHasSeenIsReadable",
		skipStatement("protocol/replication", "v.store.SetSyncMark(v.getFirstProcessIndex(), uint64(first))"),
	},
	{
		"R8 an empty disk is not reported", "replication.TestRecentOldDiskBesideEmptyOneLosesNoWrite",
		skipStatement("protocol/replication", "v.reportEmptyDisk(partition)"),
	},
	{
		"R4 a restarted process counts as continuous", "replication.TestOneRestartedDiskIsNoSource",
		replaceText("model/clustermap", "member.GetProcess() == r.Process", "member.Name == r.Name"),
	},
	{
		"R5 the source of a copy still accepts the closed set's writes", "replication.TestRaceWriteOfClosedSetArrivesAfterCopy",
		replaceText("protocol/replication#acceptWrite", "if configuration == nil || !v.servesWrites(configuration) {", "if configuration = v.clusterMap.Partitions[partition]; !v.servesReads(configuration) {"),
	},
	{
		"R5 a new set replaces an unfinished one", "replication.TestEverySetIsReadUntilItIsCopied",
		replaceText("model/clustermap#OpenSet", "!isListed", "!isListed && len(p.ClosedSets) == 0"),
	},
	{
		"R5 a new set replaces those of which it has a continuous member", "replication.TestSetIsKeptAlthoughNextOneHasItsMember",
		replaceText("model/clustermap#OpenSet", "!isListed", "!isListed && !HasReplica(p.Voters, replicas[0].Incarnation)"),
	},
	{
		"R5 a copy without sources takes a slot", "replication.TestCopyResumesWhenSourceReturns",
		forceTrue("protocol/replication#updateCopy", "v.clusterMap.CanRead(configuration)"),
	},
	{
		"R5 a load ignores a source that returns", "replication.TestCopyResumesWhenSourceReturns",
		replaceText("protocol/replication", "|| mayHaveSources", "|| mayHaveSources && false"),
	},
	{
		"R2 a write of a disjoint set needs no fence", "replication.TestRaceScanUnderEarlierNumberFollowsWriteOfDisjointSet",
		forceFalse("protocol/replication", "c.needsFence(outstanding)"),
	},
	{
		"R6 a member that has missed a purge keeps its data", "replication.TestMemberThatHasMissedPurgeRevivesNoRecord",
		skipStatement("protocol/replication#eraseStaleData", "v.store.RemoveAll(uint32(partition))"),
	},
	{
		"R6 a member that has missed a purge serves its data", "replication.TestMemberThatHasMissedPurgeRevivesNoRecord",
		forceFalse("protocol/replication#getHeader", "v.partitions[partition].isStale"),
	},
	{
		"R6 an erasure leaves no mark", "replication.TestWriteAfterMissedPurgeSurvivesRestart",
		skipStatement("protocol/replication", "v.store.SetSyncMark(uint32(partition), v.clusterMap.Partitions[partition].ConfigNumber|erasedFlag)"),
	},
	{
		"R6 every returning member copies everything", "replication.TestReturningMemberCopiesOnlyDifferences",
		forceTrue("model/clustermap#FinishCopy", "p.IsRepairing()"),
	},
	{
		"R9 a repair compares nothing", "replication.TestRepairSpreadsUncommittedCopy",
		forceTrue("protocol/replication", "len(replies) == len(task.peers)"),
	},
	{
		"R11 a refusal of a replaced patch is ignored", "replication.TestNewMemberGetsOneWholeValueAlthoughEachRefusalIsLate",
		replaceText("protocol/replication#handleBaseMissing", "write.patch.IsZero()", "write.copied.Version != refusal.Version"),
	},
	{
		"R16 a discontinued member is a source by itself", "replication.TestScanTrustsClosedSetWithoutExpelledMember",
		forceTrue("model/clustermap", "!r.IsDiscontinued"),
	},
	{
		"R7 two restarted disks of a majority set suffice", "replication.TestConvertedVotersAreReadAsMajority",
		forceTrue("model/clustermap#canReadMajority", "!awaitsMember"),
	},
	{
		"L2 a direct write waits for a late voter", "simulator.TestLateVoterDelaysNoWriteOfOwnerWithLog",
		skipStatement("protocol/commit", "client.OnLateWrite = r.logLateWrite"),
	},
	{
		"L2 a record at its limit waits for a late voter", "simulator.TestLateVoterDelaysNoWriteOfOwnerWithLog",
		forceFalse("protocol/commit#logLateWrite", "copied.Version.Compare(record.GetLogged().Version) > 0"),
	},
	{
		"H12 a closed set sends no hints", "replication.TestClosedSetHintsOnlyIfNoVoterHasItsKeys",
		forceFalse("protocol/replication", "!slices.ContainsFunc(set.Members, isVoter)"),
	},
}
