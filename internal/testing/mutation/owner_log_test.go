package mutation

// ownerLogMutations remove the rules of docs/protocol/owner-log.md.
var ownerLogMutations = []mutation{
	{
		"L1 a small zone is left out of logs", "placement.TestHoldersSpanZones",
		replaceText("protocol/placement", "const sharedZoneCost = 1 << 30", "const sharedZoneCost = replicaCount"),
	},
	{
		"L1 logs end at the size at which they begin", "simulator.TestLogsBeginAndEndWithClusterSize",
		skipStatement("protocol/placement", "minMemberCount = computeKeptLogMemberCount(minMemberCount)"),
	},
	{
		"L1 the nodes of a returning zone stay without groups", "placement.TestGroupsReturnAfterRoll",
		forceFalse("protocol/placement", "!hasZone(group, largestZone)"),
	},
	{
		"L1 an expulsion removes the owner's log", "simulator.TestSealedLogIsRemovedAfterWriteBack",
		forceTrue("protocol/placement", "!hasDisk"),
	},
	{
		"L2 an entry is a patch of a loaded version", "simulator.TestRaceWriteBackOfUncommittedVersionIsLogged",
		forceTrue("protocol/commit", "source == versioned.Committed"),
	},
	{
		"L2 an entry is a patch of a tombstone", "simulator.TestEntryAfterTombstoneIsWhole",
		forceTrue("protocol/commit", "!base.Tombstone"),
	},
	{
		"L2 a log has no size limit", "simulator.TestWritesBeyondLimitAreDirect",
		forceTrue("protocol/ownerlog", "a.current.countBytes() < a.config.MaxLogBytes"),
	},
	{
		"L2 a log has no reserve for failed voters", "commit.TestLogHasBoundedReserveWithoutVoters",
		replaceText("protocol/ownerlog", "blockedLogFactor*a.config.MaxLogBytes", "a.config.MaxLogBytes"),
	},
	{
		"L2 writes take the space for the entries of closed logs", "commit.TestWritesLeaveCapacityForEntriesOfClosedLog",
		skipStatement("protocol/ownerlog", "byteCount += batch.byteCount"),
	},
	{
		"L2 large records use the reserve", "commit.TestLogHasBoundedReserveWithoutVoters",
		replaceText("protocol/commit", "largeCopyDivisor && r.appender.HasCapacity()", "largeCopyDivisor && fits"),
	},
	{
		"L2 an unbatched write is logged", "simulator.TestUnbatchedWritesAreDirect",
		forceTrue("protocol/commit", "timeout == 0"),
	},
	{
		"L2 a write beside a direct one counts as unbatched", "simulator.TestUnbatchedWritesAreDirect",
		skipStatement("protocol/commit", "d.unbatchedKey = key"),
	},
	{
		"L2 an unbatched write needs the voters without a lease", "simulator.TestLogServesOwnerWithoutLeaseAndVoters",
		forceTrue("protocol/commit", "r.host.HasLease(startedAt)"),
	},
	{
		"L3 a confirmation needs the voters without a lease", "simulator.TestLogServesOwnerWithoutLeaseAndVoters",
		append(forceTrue("protocol/commit#Confirm", "r.host.HasLease(now)"), skipStatement("protocol/commit", "r.logBlockedConfirmations()")...),
	},
	{
		"L2 a record at its limit waits for failed voters", "simulator.TestHandleOutlastsFailureOfAllVoters",
		forceFalse("protocol/commit", "r.mayLogBeyondLimit(record.Key, copied)"),
	},
	{
		"L2 a direct write in flight waits for failed voters", "simulator.TestHandleOutlastsFailureOfAllVoters",
		replaceText("protocol/commit", "\tr.logBlockedWrites()\n", ""),
	},
	{
		"L2 a direct write of a clean record waits for failed voters", "simulator.TestWriteThatMeetsFullLogOutlastsFailureOfVoters",
		skipStatement("protocol/commit", "r.logBlockedCleanWrites()"),
	},
	{
		"L4 a direct write that becomes a flush needs no sync", "simulator.TestLoggedDirectWriteIsRetransmittedWithNeedsSync",
		skipStatement("protocol/commit", "r.client.RequireSync(key)"),
	},
	{
		"R3 unsynced acknowledgements count once a write needs a sync", "replication.TestRequireSyncDiscardsUnsyncedAcknowledgements",
		skipStatement("protocol/replication#RequireSync", "write.replied = tally{}"),
	},
	{
		"L2 a confirmation in flight waits for failed voters", "simulator.TestReadInFlightOutlastsFailureOfAllVoters",
		skipStatement("protocol/commit", "r.logBlockedConfirmations()"),
	},
	{
		"L2 only a map shows that voters have failed", "simulator.TestHandleWithoutLeaseOutlastsFailureOfVoters",
		forceFalse("protocol/commit", "!r.host.HasLease(r.host.Now())"),
	},
	{
		"L2 a large record waits for failed voters", "simulator.TestRequestIDsOutlastFailureOfAllVoters",
		forceFalse("protocol/commit", "copied.CountBytes() <= r.logConfig.MaxLogBytes/largeCopyDivisor"),
	},
	{
		"L2 a large record's patches have no size limit", "commit.TestEntriesOfRecordStayBoundedWithoutVoters",
		forceTrue("protocol/commit", "record.countBytes() <= copied.CountBytes()+r.config.MaxRecordBytes"),
	},
	{
		"L2 a record's entries have no size limit", "simulator.TestWritesBeyondLimitAreDirect",
		forceTrue("protocol/commit", "record.countBytes()+copied.CountBytes() <= r.config.MaxRecordBytes"),
	},
	{
		"L3 two holders commit a batch", "simulator.TestRaceAppendFollowsTailReport",
		replaceText("protocol/ownerlog", "\t\tcase 1:\n", "\t\tcase 1:\n a.commitBatch(batch)\n"),
	},
	{
		"L3 a holder acknowledges before its sync", "simulator.TestPowerLossOfAllNodesKeepsLoggedWrites",
		forceTrue("protocol/ownerlog", "h.clusterMap.Settings.MemoryDurability"),
	},
	{
		"L3 a stalled log takes no entries", "simulator.TestStalledLogCommitsBeforeLateVoters",
		replaceText("protocol/commit", "case r.hasCapacityFor(key) &&", "case r.IsLogging() &&"),
	},
	{
		"L3 a confirmation outlasts the answer of its batch", "commit.TestAnswerOfLateBatchEndsDirectConfirmation",
		skipStatement("protocol/commit", "r.client.CancelConfirmation(key)"),
	},
	{
		"L8 a tail omits an invalid batch", "ownerlog.TestInvalidBatchIsNeitherReportedNorObsolete",
		replaceText("protocol/ownerlog", `return nil, fmt.Errorf("decode the batch at position %d: %w", batch.Position, err)`, "continue"),
	},
	{
		"L11 a load ignores a grant that does not decode", "commit.TestInvalidGrantFailsOnlyItsLoad",
		replaceText("protocol/ownerlog#ApplyGrant", "err != nil", "err != nil && false"),
	},
	{
		"L15 blocked partitions fill the window of hints", "ownerlog.TestBlockedPartitionTakesOneHintSlot",
		forceFalse("protocol/ownerlog", "!r.clusterMap.CanCommit(r.zoneRule, r.clusterMap.Partitions[partition], r.clusterMap.IsWritable)"),
	},
	{
		"L3 a stall never ends", "simulator.TestStalledLogWritesDirectlyUntilItsHolderAnswers",
		skipStatement("protocol/ownerlog", "log.stalledAt = 0"),
	},
	{
		"L4 a flush makes later entries obsolete", "simulator.TestRaceWriteCommitsDuringFlush",
		forceTrue("protocol/ownerlog", "entry.version.Compare(flushed) <= 0"),
	},
	{
		"L4 a late batch commits the next key of a reused record", "commit.TestLateBatchDoesNotCommitNextKeyOfReusedRecord",
		forceFalse("protocol/ownerlog#commitBatch", "write.isReleased()"),
	},
	{
		"L4 a flush follows a higher version", "simulator.TestRaceFlushFollowsDirectDelete",
		forceFalse("protocol/commit", "order < 0"),
	},
	{
		"L5 a dirty record is handed over", "simulator.TestRaceDirtyRecordIsAskedToLeave",
		forceFalse("protocol/owner#releaseOwnership", "shard.replicator.Flush(e.key)"),
	},
	{
		"L5 a dirty record is released", "simulator.TestRaceDirtyRecordIsAskedToLeave",
		forceFalse("protocol/owner#sweepEntries", "s.replicator.Flush(e.key)"),
	},
	{
		"L6 no entry is repeated", "simulator.TestUnavailableVotersDoNotFillLog",
		skipStatement("protocol/commit", "r.appender.RepeatOldEntries(now)"),
	},
	{
		"L6 a repetition counts before its commit", "simulator.TestRaceOwnerCrashesWhileChangingLogs",
		replaceText("protocol/ownerlog", "\tif isRepeat {\n", "\tif isRepeat {\n defer record.releaseBefore(open)\n"),
	},
	{
		"L7 a closed log is removed with its entries", "simulator.TestRaceAppendToClosedLogIsAcknowledgedLate",
		forceTrue("protocol/ownerlog", "log.findFirstLive() == nil"),
	},
	{
		"L7 an unsynced repetition replaces a closed log", "simulator.TestRaceRepetitionIsNotSyncedAtPowerLoss",
		forceTrue("protocol/ownerlog", "len(h.clusterMap.ListLogs(held.id.Owner)) == 1"),
	},
	{
		"L7 a drain does not wait for logs", "simulator.TestDrainedNodeLeavesNoLog",
		forceFalse("protocol/placement", "holdsLog(m, member.Name)"),
	},
	{
		"L8 one restarted copy is a tail", "simulator.TestOldDiskAloneIsNoTail",
		forceTrue("model/clustermap", "len(current) >= 2"),
	},
	{
		"L8 one disk suffices while a holder is absent", "simulator.TestOldAndEmptyDisksAreNoTail",
		replaceText("model/clustermap", "len(current) > 0 && !awaitsMember", "len(current) > 0 && (!awaitsMember || true)"),
	},
	{
		"L6 a late voter fills the log", "commit.TestOneLateVoterDoesNotFillBusyLog",
		forceFalse("protocol/ownerlog", "2*liveCount < totalCount"),
	},
	{
		"L6 an overload repeats all entries early", "commit.TestOneLateVoterDoesNotFillBusyLog",
		forceTrue("protocol/ownerlog", "2*liveCount < totalCount"),
	},
	{
		"L17 a continuation omits the batches of the half that it replaces", "ownerlog.TestContinuationsKeepLiveBatchesAndRepeatOnlyOldOnes",
		forceFalse("protocol/ownerlog", "batch.Position < held.snapshotEnd"),
	},
	{
		"L17 a continuation is written in format 5", "ownerlog.TestContinuationsKeepLiveBatchesAndRepeatOnlyOldOnes",
		forceTrue("protocol/ownerlog", "h.clusterMap.HasLogContinuations()"),
	},
	{
		"L8 an outdated sync mark is ignored", "simulator.TestDisksFromOneOldSnapshotAreNoTail",
		forceTrue("protocol/ownerlog", "h.syncMarks[holder.Incarnation] >= holder.SyncMark"),
	},
	{
		"L1 a leftover log keeps two holders in one zone", "placement.TestLeftoverLogsReturnToThreeZones",
		forceFalse("protocol/placement", "!hasZone(others, partner.Zone)"),
	},
	{
		"L8 the unsynced copies of one zone are a tail", "ownerlog.TestMemoryDurabilityMergesCopiesOfTwoZones",
		forceTrue("model/clustermap", "!m.Settings.MemoryDurability"),
	},
	{
		"L8 empty disks are an empty log", "simulator.TestEmptyHoldersAwaitDeclarations",
		replaceText("protocol/ownerlog", "return clustermap.SourceOutdated", "return clustermap.SourceCurrent"),
	},
	{
		"L8 a merge ignores the higher start position", "simulator.TestRaceOldDiskHasEntryOfPurgedKey",
		replaceText("protocol/ownerlog", ", Start: reply.Start", ""),
	},
	{
		"L8 a process seals the copy of its replacement", "simulator.TestRaceReplacedProcessRejoins",
		replaceText("protocol/ownerlog", "holder.Process == h.process", "holder.Incarnation >= h.process"),
	},
	{
		"L8 the status takes a process for its replacement", "simulator.TestRaceReplacedProcessRejoins",
		replaceText("model/clustermap", "== r.Process", "<= r.Incarnation"),
	},
	{
		"L8 a process that kept running needs a merge", "simulator.TestPausedHolderRecoversLogAlone",
		forceFalse("protocol/ownerlog", "holder.Process == h.process"),
	},
	{
		"L9 only the first grant has the entries", "simulator.TestRaceFirstLoaderOfTailCrashes",
		replaceText("protocol/ownerlog", "\tgranted := t.entries[key]\n", "\tgranted := t.entries[key]\n delete(t.entries, key)\n"),
	},
	{
		"L9 a new home gets no tail", "simulator.TestRaceHomeChangesDuringLoadOfTail",
		replaceText("protocol/ownerlog", "home == log.homes[index]", "log.homes[index] != 0"),
	},
	{
		"L10 a grant does not wait for the listed owner's tail", "simulator.TestGrantWaitsForTail",
		forceFalse("protocol/home", "h.tails.AwaitsTail(lastOwner, d.partition)"),
	},
	{
		"L10 an expulsion ends a transfer without the tail", "simulator.TestGrantWaitsForTail",
		forceFalse("protocol/home", "h.awaitsTail(d, pending.owner)"),
	},
	{
		"L10 the audit removes an owner without a tail", "simulator.TestGrantWaitsForTail",
		forceFalse("protocol/home", "h.awaitsTail(d, listed.owner)"),
	},
	{
		"L10 a new home ignores sealed logs", "simulator.TestGrantWaitsForTail",
		skipStatement("protocol/home", "d.unlistedOwners = append(d.unlistedOwners, log.ID.Owner)"),
	},
	{
		"L10 a home ignores the log of an unreported member", "simulator.TestRaceOwnerIsExpelledBeforeItsReport",
		skipStatement("protocol/home", "d.unlistedOwners = append(d.unlistedOwners, member)"),
	},
	{
		"L11 a load applies an older entry", "simulator.TestRaceDirectWriteFollowsEntry",
		forceFalse("protocol/ownerlog", "entry.Copy.Version.Compare(loaded.Version) <= 0"),
	},
	{
		"L11 a load applies the entries of a removed log", "ownerlog.TestRaceGrantIsDelayedPastRemovalAndPurge",
		forceTrue("protocol/ownerlog", "current.IsLogInEffect(granted.log, partition)"),
	},
	{
		"L12 a log is removed while its hints are unanswered", "simulator.TestSealedLogIsRemovedAfterWriteBack",
		forceTrue("protocol/ownerlog", "len(log.unanswered) == 0"),
	},
	{
		"L12 the write-back of a recovered record is logged", "simulator.TestScanWaitsForLoggedWrite",
		forceFalse("protocol/commit", "source == versioned.Recovered"),
	},
	{
		"L12 the write-back of a recovered record needs no sync", "simulator.TestMemoryDurabilityKeepsLoggedWrites",
		replaceText("protocol/commit#Commit", "NeedsSync: true", ""),
	},
	{
		"L13 a barrier ignores sealed logs", "simulator.TestScanWaitsForLoggedWrite",
		replaceText("protocol/ownerlog", "current.ListSealedLogs()", "current.ListSealedLogs()[:0]"),
	},
	{
		"L13 a scan trusts its map at its start", "simulator.TestRaceScanBeginsOnNodeThatHasMissedStartOfLogs",
		forceFalse("protocol/core", "s.needsBarrier()"),
	},
	{
		"L13 a barrier outlasts a reconfiguration", "simulator.TestRaceScanFollowsRepairAndPrecedesFlushOfWriteBack",
		forceFalse("protocol/core", "passed.ConfigNumber != current.Partitions[s.partition].ConfigNumber"),
	},
	{
		"L13 logs begin while a voter is cut off", "placement.TestLogsWaitForVotersOfEveryPartition",
		replaceText("protocol/placement", "slices.ContainsFunc(draft.Partitions,", "slices.ContainsFunc(draft.Partitions[:1],"),
	},
	{
		"L13 a repetition passes a barrier", "simulator.TestScanWaitsForLoggedWrite",
		skipStatement("protocol/ownerlog", "open.origin = min(open.origin, record.entries[0].batch.origin)"),
	},
	{
		"L14 a purge needs no barrier", "simulator.TestRacePurgeIsDueBeforeTruncation",
		forceFalse("protocol/replication", "task.needsBarrier && !v.host.HasPassedBarrier(task.partition)"),
	},
	{
		"L14 a purge waits only for flushes", "simulator.TestRacePurgeIsDueBeforeTruncation",
		forceFalse("protocol/ownerlog#hasReached", "goal == Truncated"),
	},
	{
		"L13 a repetition passes the barrier of its partition", "simulator.TestDirtyRecordStopsOnlyBarriersOfItsPartition",
		skipStatement("protocol/ownerlog", "pending = append(pending, batch.repeatedPartitions...)"),
	},
	{
		"L13 an entry passes the barrier of its partition", "simulator.TestDirtyRecordStopsOnlyBarriersOfItsPartition",
		skipStatement("protocol/ownerlog", "pending = batch.appendLivePartitions(pending)"),
	},
	{
		"L15 a sealed log stops the barriers of all partitions", "simulator.TestDirtyRecordStopsOnlyBarriersOfItsPartition",
		forceTrue("protocol/ownerlog#updateObsoletePartitions", "now < log.nextProgressAt"),
	},
	{
		"L15 a load applies the entries of an obsolete partition", "ownerlog.TestRaceGrantIsDelayedPastRemovalAndPurge",
		forceTrue("model/clustermap", "!log.ObsoletePartitions.Contains(partition)"),
	},
}
