package mutation

import "slices"

// replicationMutations remove rules R1 to R11.
var replicationMutations = []mutation{
	{
		"R1 a lower sequence is not refused", "replication.TestLowerSequenceIsSuperseded",
		forceFalse("protocol/replication", "held.Version.Sequence > claim.Sequence"),
	},
	{
		"R1 a lower counter replaces a higher one", "replication.TestDelayedLowerCounterIsNotStored",
		forceFalse("protocol/replication", "held.Version.Compare(version) > 0"),
	},
	{
		"R1 a voter accepts an expelled owner's write", "replication.TestRaceExpelledOwnersWriteArrivesAfterLoad",
		forceFalse("protocol/replication", "!v.clusterMap.IsMember(from)"),
	},
	{
		"R1 an acknowledgement precedes the fsync", "replication.TestWriteCommitsAfterTwoSyncs simulator.TestRacePowerLossBeforeAnyReconfiguration",
		forceTrue("protocol/replication", "position <= q.syncedPosition"),
	},
	{
		"R3 a set of two acknowledges from memory", "replication.TestMemoryDurabilitySyncsInSetOfTwo",
		forceFalse("protocol/replication", "len(configuration.Voters) < clustermap.ReplicaCount"),
	},
	{
		"R1 any fsync releases every acknowledgement", "replication.TestAcknowledgementWaitsForItsOwnSync",
		forceTrue("protocol/replication", "q.pending[index].position <= position"),
	},
	{
		"R1 a load misses unsynced writes", "replication.TestRaceLoadWhileExpelledOwnersWriteAwaitsSync",
		replaceText("protocol/replication#handleLoad", "v.getHeader(partition, message.Key)", "v.getHeader(partition, message.Key); if v.store.Position() > v.syncedPosition { held, found = versioned.Header{}, false }"),
	},
	{
		"R1 an acknowledgement of another version counts", "replication.TestAcknowledgementOfReplacedWriteDoesNotCount",
		forceTrue("protocol/replication", "write.copied.Version == written.Version"),
	},
	{
		"R1 an acknowledgement counts for a later write at its index", "replication.TestAcknowledgementOfReplacedWriteDoesNotCount replication.TestAcknowledgementOfAnotherKeyDoesNotCount",
		forceTrue("protocol/replication", "write.serial == acknowledgement.ID.Serial"),
	},
	{
		"R1 the log does not sync its writes", "storage.TestCrashKeepsPrefixThatCoversLastSync",
		replaceText("runtime/storage#writeAndSync", "return file.Sync()", "return nil"),
	},
	{
		"R1 the log does not sync its files at start", "storage.TestCrashKeepsPrefixThatCoversLastSync",
		replaceText("runtime/storage", "syncRecoveredFiles() error {", "syncRecoveredFiles() error { if true { return nil };"),
	},
	{
		"R1 the log retires a segment before it syncs", "storage.TestCrashKeepsPrefixThatCoversLastSync",
		replaceText("runtime/storage", "durable first.\n\tif _, err := l.commitPending();", "durable first.\n\tif err := error(nil);"),
	},
	{
		"R1 the log does not sync a new segment's name", "storage.TestCrashKeepsPrefixThatCoversLastSync",
		replaceText("runtime/storage#appendSegment", "l.syncNames()", "error(nil)"),
	},
	{
		"R1 the log keeps the header of a torn batch", "storage.TestTruncatedBatchCannotBeCompletedLater",
		replaceText("runtime/storage", "min(batchHeaderBytes, size-end)", "0"),
	},
	{
		"R1 the log takes corruption for a torn tail", "storage.TestOnlyLastBatchCanBeTorn",
		forceFalse("runtime/storage", "bytes.Contains(window, tag)"),
	},
	{
		"R1 the log accepts missing batches", "storage.TestDamageIsDetectedOrHarmless",
		forceFalse("runtime/storage", "previousEnd != l.getDurableEnd()"),
	},
	{
		"R2 a voter accepts any number", "replication.TestRaceWriteDelayedPastPurge",
		forceFalse("protocol/replication#checkConfigNumber", "number != configuration.ConfigNumber"),
	},
	{
		"R2 a reply under another number counts", "replication.TestRaceAcknowledgementsUnderDifferentNumbers",
		forceFalse("protocol/replication#countReply", "number != outstanding.number"),
	},
	{
		"R2 replies outlive a change of number", "replication.TestRaceAcknowledgementsUnderDifferentNumbers",
		replaceText("protocol/replication#beginAttempt", "configuration.ConfigNumber, tally{},", "configuration.ConfigNumber, outstanding.replied,"),
	},
	{
		"R2 copy data of an earlier exchange is applied", "replication.TestRaceCopyDataDelayedPastCommitAndPurge",
		slices.Concat(
			forceFalse("protocol/replication#findCopyTask", "task.configuration.ConfigNumber != exchange.ConfigNumber"),
			forceFalse("protocol/replication", "task.exchangeID != exchange.ID"),
		),
	},
	{
		"R2 a former owner keeps retransmitting", "owner.TestReleaseCancelsQuorumRequests",
		skipStatement("protocol/owner", "shard.replicator.Cancel(e.key)"),
	},
	{
		"R7 one next voter is a majority", "replication.TestWriteNeedsMajorityOfNext",
		replaceText("model/clustermap", "len(subset) >= WriteQuorumSize(len(replicas)) && (CountZones(subset) >= 2 || CountZones(replicas) < 2)", "len(subset) >= 1"),
	},
	{
		"R7 a write needs no majority of next", "replication.TestWriteNeedsMajorityOfNext",
		forceTrue("model/clustermap", "len(p.Next) == 0"),
	},
	{
		"R3 a write commits in one zone", "replication.TestMemoryDurabilityNeedsTwoZones replication.TestDiskDurabilityNeedsTwoZones",
		replaceText("protocol/replication", "hasWriteQuorum(c.getConfiguration(write), c.zoneRule)", "isComplete(c.getConfiguration(write))"),
	},
	{
		"R7 two unsynced copies commit a write", "replication.TestMajorityOfFormat5SyncsDespiteMemoryDurability",
		forceFalse("protocol/replication", "needsSyncedMajority(c.clusterMap, configuration)"),
	},
	{
		"R3 an earlier acknowledgement stands for a sync", "replication.TestRequireSyncDiscardsUnsyncedAcknowledgements",
		forceFalse("protocol/replication", "!acknowledgement.IsSynced"),
	},
	{
		"R9 a new leader restarts the round of repairs", "placement.TestElectionsPostponeNoRepair",
		forceTrue("protocol/placement#resumeRepairs", "!isPlaced(draft)"),
	},
	{
		"R19 voters in one zone commit a write", "replication.TestWriteWaitsWhileVotersAreInOneOfSeveralZones",
		forceTrue("model/clustermap", "r.SurvivesZoneLoss(voters)"),
	},
	{
		"R19 a partition shrinks onto one zone", "placement.TestPartitionNeverShrinksOntoOneZone",
		replaceText("protocol/placement", "l.zoneRule = draft.GetZoneRule()", "l.zoneRule = 1"),
	},
	{
		"R19 a zone that is down does not count", "placement.TestHealthCountsPartitionsThatDependOnOneZone",
		forceFalse("model/clustermap", "isNew(absent.Zone)"),
	},
	{
		"R3 a write is acknowledged before it commits", "owner.TestHandoverWaitsForWritesAndReadsSeeOnlyCommittedState",
		replaceText("protocol/owner", "p.uncommitted = append(p.uncommitted, j)", "shard.finishJob(e, j)"),
	},
	{
		"R3 a read returns state that is still committing", "owner.TestHandoverWaitsForWritesAndReadsSeeOnlyCommittedState",
		replaceText("protocol/owner", "p.committing = append(p.committing, j)", "shard.finishJob(e, j)"),
	},
	{
		"R3 a local read sees an uncommitted write", "owner.TestHandoverWaitsForWritesAndReadsSeeOnlyCommittedState",
		replaceText("protocol/owner", "shard.stats.Commits++", "shard.stats.Commits++; e.readable.store(p.latest.record, true)"),
	},
	{
		"R3 a write that was sent is reported as rejected", "owner.TestCloseKeepsHandlesAndReturnsUnappliedRequests",
		replaceText("protocol/owner#failTask", "if t.inDoubt || t.hasEndedHandle {", "if false {"),
	},
	{
		"R7 one voter of a majority set is a read quorum", "replication.TestLoadReturnsHighestVersionOfReadQuorum replication.TestConvertedVotersAreReadAsMajority",
		replaceText("model/clustermap", "continuousCount >= quorumSize", "continuousCount >= 1"),
	},
	{
		"R4 a load takes the first copy", "replication.TestLoadReturnsHighestVersionOfReadQuorum",
		forceFalse("protocol/replication", "reply.Copy.Version.Compare(load.copied.Version) > 0"),
	},
	{
		"R4 a load returns a header without its value", "replication.TestRaceReloadReplyArrivesDuringLoad",
		forceFalse("protocol/replication#handleCopy", "reply.OmitsValue"),
	},
	{
		"R4 a reply to an earlier load counts", "replication.TestLoadIgnoresRepliesToEarlierSequenceAndBadDisks",
		forceFalse("protocol/replication", "load.sequence != reply.Sequence"),
	},
	{
		"R4 a loaded copy is not written back", "owner.TestLoadedCopyIsWrittenBack",
		replaceText("protocol/owner#writeBackLoad", "p.markChanged()", "if found { shard.setCommitted(p.entry, copied) } else { p.markChanged() }"),
	},
	{
		"R4 an absent key is not written back", "owner.TestRaceLoadFindsNothingWhileReleasedWriteIsInFlight",
		replaceText("protocol/owner#writeBackLoad", "p.markChanged()", "if found { p.markChanged() } else { shard.setCommitted(p.entry, copied) }"),
	},
	{
		"R2 a scan needs only a read quorum", "replication.TestRaceLaggingFormerVotersAnswerScan replication.TestScanNeedsEveryMemberOfOpenSet",
		forceTrue("protocol/replication", "outstanding.replied.isComplete(c.getConfiguration(outstanding))"),
	},
	{
		"R16 a scan trusts the copy of one voter", "simulator.TestScanOmitsWriteThatNeverCommits replication.TestScanDoubtsCopyThatOneMemberLacks",
		replaceText("protocol/replication", "settledOn&set.members == set.members", "settledOn&set.members != 0"),
	},
	{
		"R16 a scan trusts a copy that was replaced during its read", "simulator.TestRaceWriteBackArrivesWhilePageIsRead",
		forceFalse("protocol/replication", "held.Version.Sequence > sequence"),
	},
	{
		"R16 a scan trusts unsynced copies", "replication.TestScanDoubtsUnsyncedCopyOfMajority",
		forceFalse("protocol/replication", "unsynced[key]"),
	},
	{
		"R16 a scan trusts copies that the open set may lack", "replication.TestRaceWriteReachesOnlyClosedMembersAfterCopy",
		forceFalse("protocol/replication", "reconfigured.mayContain(key)"),
	},
	{
		"R16 a scan trusts copies that a load has missed", "replication.TestRaceAbandonedWriteReachesMajorityAfterLoad",
		forceFalse("protocol/replication", "loads.sequences[key] > sequence"),
	},
	{
		"R16 a voter forgets an evicted miss", "replication.TestRaceAbandonedCreationFollowsForgottenMiss",
		skipStatement("protocol/replication", "highestLoad = max(highestLoad, loads.evictedSequence)"),
	},
	{
		"R16 a scan trusts a quorum", "replication.TestScanDoubtsAllKeysWithoutThirdVoter replication.TestScanDoubtsAllKeysWithoutContinuousMemberOfClosedSet",
		skipStatement("protocol/replication#listSettlingSets", "isComplete = false"),
	},
	{
		"R18 a write-back outlasts the number of its load", "replication.TestRaceWriteBackOutlastsConfigurationOfItsLoad",
		forceFalse("protocol/replication", "c.needsReload(outstanding)"),
	},
	{
		"R18 a reload accepts any copy", "replication.TestRaceWriteBackOutlastsConfigurationOfItsLoad",
		forceFalse("protocol/replication", "!isUnchanged"),
	},
	{
		"R16 a scan trusts a deadline that has passed", "simulator.TestScanReturnsRecordWhoseScannedDeadlineHasPassed",
		forceFalse("protocol/core", "mayHaveExpired(entry.Copy.Deadline, now)"),
	},
	{
		"R16 a scan moves a doubtful record", "simulator.TestScanReadsDoubtfulKeyWithoutMovingIt",
		replaceText("protocol/core", "KeepsOwner: true", "KeepsOwner: false"),
	},
	{
		"R7 a copy reads one source", "replication.TestCopyNeedsReadQuorumOfDistinctSources",
		replaceText("protocol/replication", "= clustermap.ReadQuorumSize(len(sources))", "= 1"),
	},
	{
		"R5 a comparison is repeated into a slow source's queue", "replication.TestComparisonIsNotRepeatedWhileQueuedAtDemotedSource",
		forceFalse("protocol/replication", "v.isComparisonQueued(page, peer)"),
	},
	{
		"R5 one source counts twice", "replication.TestCopyNeedsReadQuorumOfDistinctSources",
		replaceText("protocol/replication", "if isDuplicate ||", "if false && isDuplicate ||"),
	},
	{
		"R5 a sync is reported before it is durable", "replication.TestSyncIsReportedOnlyWhenDurableAndCurrent",
		forceTrue("protocol/replication", "v.copies.unsynced[0].position <= v.syncedPosition"),
	},
	{
		"R7 a key that no source holds is kept", "replication.TestRaceAbandonedMemberReturnsAfterDeleteAndPurge",
		skipStatement("protocol/replication", "v.removeUnlistedKeys(task, highest, keepsLocal)"),
	},
	{
		"R7 an old local copy above the sources' is kept", "replication.TestCopyRepairsLaggingVoterAndLowersUncommittedCopy",
		replaceText("protocol/replication", "candidate.Version != local.Version", "candidate.Version.Compare(local.Version) > 0"),
	},
	{
		"R7 a copy undoes an accepted write", "replication.TestRaceWriteAcceptedDuringCopy",
		skipStatement("protocol/replication", "task.recordAcceptedWrite(message.Key)"),
	},
	{
		"R7 a write equal to the old copy does not count", "replication.TestRaceWriteAcceptedDuringCopy",
		replaceText("protocol/replication", ".copy; task != nil", ".copy; task != nil && held.Version != version"),
	},
	{
		"R7 a next voter clears its disk first", "replication.TestRacePowerLossDuringCopyWithOneOldDisk",
		replaceText("protocol/replication#newCopyTask", "v.planMajorityCopy(task)", "if v.planMajorityCopy(task); task.distrustsLocal { v.discardBatch(partition, new(workBudget(1 << 30))) }"),
	},
	{
		"R7 a recovery reads only a read quorum", "replication.TestRaceRecoveryWhileOnlyGoodCopyIsSlow",
		forceTrue("protocol/replication", "isServing(task.configuration)"),
	},
	{
		"R7 a disk below the copied number is a source", "replication.TestRaceRecoveryWithDiskFromBeforePurge",
		forceTrue("protocol/replication", "syncMark >= configuration.CopiedConfigNumber"),
	},
	{
		"R8 a copy writes no sync mark", "replication.TestRaceFirstFullRestartBeforeAnyReconfiguration simulator.TestRacePowerLossBeforeAnyReconfiguration",
		skipStatement("protocol/replication#writeSyncMark", "v.store.SetSyncMark(uint32(task.partition), number)"),
	},
	{
		"R7 a recovery without a qualified disk starts empty", "replication.TestRecoveryIsBlockedWithoutQualifiedDisk",
		forceFalse("protocol/replication", "!v.hasEnoughSources(task, replies)"),
	},
	{
		"R7 quorums exist during a recovery", "replication.TestNoQuorumBeforePlacementOrDuringRecovery",
		forceTrue("protocol/replication#isServing", "!isRecovering(configuration)"),
	},
	{
		"R8 a partly discarded disk keeps its sync mark", "replication.TestDiscardRemovesMarkFirstAfterDelay",
		skipStatement("protocol/replication", "v.store.SetSyncMark(uint32(partition), 0)"),
	},
	{
		"R8 a restarted voter discards its former incarnation's data", "replication.TestDataIsKeptWhileNameHasReplica",
		replaceText("protocol/replication#mustKeepData", "configuration.NamesNode(v.member.Name)", "v.servesWrites(configuration)"),
	},
	{
		"R9 an abandoned reconfiguration purges", "replication.TestPurgeWaitsForCommitAndDeadline",
		forceFalse("protocol/replication", "configuration.CopiedConfigNumber != task.number"),
	},
	{
		"R9 a purge does not wait for every list", "replication.TestLostTombstoneListPostponesPurge",
		forceFalse("protocol/replication", "task.listers[task.visitedCount].count() < len(voters)"),
	},
	{
		"R9 lists match by key alone", "replication.TestPurgeNeedsExactVersionInEveryList",
		forceTrue("protocol/replication", "t.tombstones[index].Version == listed.Version"),
	},
	{
		"R9 a list has one page", "replication.TestOneReconfigurationPurgesListOfManyPages",
		replaceText("protocol/replication", "slices.SortFunc(tombstones, compareKeys)", "slices.SortFunc(tombstones, compareKeys); tombstones = v.getFirstTombstonePage(tombstones)"),
	},
	{
		"R9 pages do not wait for the other voters", "replication.TestTombstonePagesWaitForSlowestVoter",
		forceFalse("protocol/replication", "list.pageCount < t.sentPageCount"),
	},
	{
		"R5 a page compares all remaining keys", "replication.TestCopyVisitsEachKeyConstantlyOften",
		replaceText("protocol/replication", "uint64(page.lastHash)+2*hashCount", "hashCount+math.MaxUint32"),
	},
	{
		"R9 a purge removes a later write", "replication.TestPurgeNeedsExactVersionInEveryList",
		forceTrue("protocol/replication", "held.Version == tombstone.Version"),
	},
	{
		"R9 a purge ignores the retry window", "replication.TestPurgeWaitsForCommitAndDeadline",
		forceTrue("protocol/replication", "header.Deadline <= maxDeadline"),
	},
	{
		"R10 voters share a zone", "placement.TestBalanceThroughJoinAndLoss",
		replaceText("protocol/placement", "registered.zone = zone", "registered.zone = zone[:0]"),
	},
	{
		"R10 the selection ignores zones", "placement.TestSelectionSize",
		replaceText("protocol/placement", "entry.zoneRank = zoneCounts[entry.zone]", "entry.zoneRank = 0"),
	},
	{
		"R11 a patch is stored on another version", "storage.TestPatchNeedsItsExactBase",
		forceTrue("runtime/storage", "row.header.Version == patch.Base"),
	},
	{
		"R11 a patch is stored on a value with another checksum", "storage.TestPatchNeedsItsExactBase",
		forceTrue("runtime/storage", "row.valueChecksum == uint16(patch.BaseChecksum)"),
	},
	{
		"R11 a refused patch counts as accepted", "replication.TestReplicaWithoutBaseAcknowledgesOnlyWholeValue replication.TestRaceRefusedPatchDoesNotCountAsAcceptedWrite",
		replaceText("protocol/replication", "refused})\n\t\treturn false", "refused})\n\t\treturn true"),
	},
	{
		"R11 a chain has no limit", "storage.TestChainLimitSurvivesRestart",
		replaceText("runtime/storage", "> versioned.MaxChainCost*", "> 1<<30*"),
	},
	{
		"R11 compaction drops the base of a chain", "storage.TestCompactionFlattensChainBeforeRetiringItsBase storage.TestCrashKeepsPrefixThatCoversLastSync",
		forceFalse("runtime/storage", "row.chain.baseSegment == at.getSegment()"),
	},
	{
		"R11 compaction undoes a concurrent patch", "storage.TestRaceMutationWhileCompactionReadsChain",
		forceTrue("runtime/storage", "row.location == read.location"),
	},
	{
		"R11 the log accepts a patch without its base at start", "storage.TestPatchWithoutBaseIsCorruption",
		replaceText("runtime/storage", "count > 0 {", "count < 0 {"),
	},
}
