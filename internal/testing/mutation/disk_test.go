package mutation

// diskMutations remove the checks that follow a read, and the handling of I/O errors.
var diskMutations = []mutation{
	{
		"R11 compaction turns a patched tombstone into a live copy", "storage.TestCompactionKeepsPatchedTombstone storage.TestCrashKeepsPrefixThatCoversLastSync",
		replaceText("runtime/storage", "newWholeEntry(partition, key, read.Copy)", "&entry{kind: copyKind, partition: partition, key: key, copied: read.Copy}"),
	},
	{
		"R1 a load returns a copy that was replaced during its read", "replication.TestRaceWriteCommitsDuringRead",
		forceTrue("protocol/replication", "readCopy.Version == held.Version"),
	},
	{
		"R1 a load's sequence is not checked after its read", "replication.TestRaceHigherSequenceIsWrittenDuringRead",
		replaceText("protocol/replication", "case !v.checkSequence(", "case readCopy == nil && !v.checkSequence("),
	},
	{
		"R1 a read answers a node that was expelled meanwhile", "replication.TestRaceRequesterIsExpelledDuringRead",
		forceFalse("protocol/replication", "!v.clusterMap.IsMember(read.request.from)"),
	},
	{
		"R1 a read of an earlier incarnation completes", "replication.TestRaceVoterIsReplacedDuringRead",
		replaceText("protocol/replication", "class.pending[read.request] != read", "class.pending[read.request] == nil"),
	},
	{
		"R2 a load's number is not checked after its read", "replication.TestRaceNumberChangesDuringRead",
		replaceText("protocol/replication", "v.handleLoad(read.request.from, &read.load, readCopy, readTime)", "read.load.ConfigNumber = v.clusterMap.Partitions[read.Partition].ConfigNumber; v.handleLoad(read.request.from, &read.load, readCopy, readTime)"),
	},
	{
		"R2 a page's number is not checked after a read", "replication.TestRaceNumberChangesDuringRead",
		forceTrue("protocol/replication", "page.checkRequest()"),
	},
	{
		"R5 a page from a slow disk outlasts the copy's timeout", "replication.TestCopyFinishesFromSlowDisks",
		forceFalse("protocol/replication", "v.host.Now().Monotonic >= page.deadline"),
	},
	{
		"R1 a checkpoint precedes its entries", "storage.TestCrashKeepsPrefixThatCoversLastSync",
		replaceText("runtime/storage#adoptCheckpoint", "_, err := l.commitPending()", "err := error(nil)"),
	},
	{
		"R1 the log does not sync a checkpoint's name", "storage.TestCrashKeepsPrefixThatCoversLastSync",
		replaceText("runtime/storage#adoptCheckpoint", "l.syncNames()", "error(nil)"),
	},
	{
		"R1 the log does not sync an archive segment's name", "storage.TestCrashKeepsPrefixThatCoversLastSync",
		replaceText("runtime/storage#createArchive", "l.syncNames()", "error(nil)"),
	},
	{
		"R1 replay repeats the entries that a checkpoint includes", "storage.TestCrashKeepsPrefixThatCoversLastSync",
		forceFalse("runtime/storage", "stored.location < state.starts[e.partition]"),
	},
	{
		"R11 compaction drops a patch whose base is in another segment", "storage.TestCrashKeepsPrefixThatCoversLastSync",
		forceFalse("runtime/storage", "c.log.findReadableSegment(previous) != nil"),
	},
	{
		"R1 a restart forgets the damage that a read has found", "storage.TestDamageBeforeCheckpointIsDetectedOrHarmless",
		forceTrue("runtime/storage", "!slices.Contains(names, damageFileName)"),
	},
	{
		"R1 a read returns an entry of another version", "storage.TestOutdatedEntryAtLocationOfCurrentOneIsNotServed",
		forceFalse("runtime/storage", "err == nil && copied.Version != row.header.Version"),
	},
	{
		"M12 a checkpoint prevents a rollback", "storage.TestFormatRisesOnlyWithEntryThatNeedsIt",
		forceFalse("runtime/storage", "!l.hasCheckpoint() && !l.needsNewestFormat.Load()"),
	},
	{
		"R5 different summaries count as equal", "replication.TestRepairFindsWhatSummariesShowToDiffer",
		forceFalse("protocol/replication", "page.request.IsSummary && reply.Differs[0]"),
	},
	{
		"R5 a repair visits the keys of equal voters", "replication.TestRepairOfEqualVotersVisitsNoKey",
		skipStatement("protocol/replication", "task.summaryAttemptCount = v.countSummaryAttempts(task)"),
	},
	{
		"H12 a key beyond the upcoming ones gets no hint", "replication.TestSteadyExpiriesDoNotVisitAllRecordsInEachRound",
		replaceText("protocol/replication", "s.unlistedCheckAt = min(s.unlistedCheckAt, checkAt)", "_ = checkAt"),
	},
	{
		"S2 a voter stores the write of another shard", "replication.TestVoterIgnoresPartitionOfAnotherShard",
		forceFalse("protocol/replication", "!v.config.voterShard.HasPartition(partition)"),
	},
	{
		"M1 a batch of writes shares the check of its first sender", "core.TestVoterBatchChecksEachFrameAsReceiveDoes",
		forceTrue("protocol/core", "*accepted == *header"),
	},
	{
		"B4 a marker overtakes the frames of a shard", "node.TestNoFrameOvertakesOneThatIsBeingDelivered",
		replaceText("runtime/node", "return marker.remainingCount.Add(-1) > 0", "return false"),
	},
	{
		"R1 a read trusts a recycled segment", "storage.TestRaceSegmentIsRecycledDuringRead",
		forceFalse("runtime/storage", "container.isRetired.Load()"),
	},
	{
		"R1 the replica log trusts a batch whose sync failed", "storage.TestRestartAfterFailedSyncMakesWhatItFindsDurable",
		replaceText("runtime/storage", "scanner.rewriteLastBatch(l.active.file, l.active.end)", "nil"),
	},
	{
		"R1 the control log trusts a batch whose sync failed", "storage.TestRestartAfterFailedSyncMakesWhatItFindsDurable",
		replaceText("runtime/storage", "scanner.rewriteLastBatch(c.file, c.end)", "error(nil)"),
	},
	{
		"L8 a value imitates a batch after a power loss", "storage.TestValueThatImitatesBatchIsNoCorruptionAfterPowerLoss",
		replaceText("runtime/storage", "h.marker.recordNextTag(h.tag, h.end, tag)", "error(nil)"),
	},
	{
		"R1 the log trusts a manifest whose sync failed", "storage.TestRestartAfterFailedSyncMakesWhatItFindsDurable",
		replaceText("runtime/storage", "writeAndSync(l.manifestFile, l.manifest.encode(), 0)", "l.manifestFile.Sync()"),
	},
	{
		"R1 the log removes a segment that a failed manifest update lists", "storage.TestIOErrorsLoseNothingAndEndWithoutRestart",
		forceFalse("runtime/storage#runMaintenance", "l.isManifestInDoubt"),
	},
	{
		"M8 a node with a stuck data path keeps renewing", "node.TestNodeWithStuckDataPathIsExpelledAndRejoins",
		forceFalse("runtime/watchdog", "w.DataPathCalls.measureStall(runningTime) >= dataPathTimeout"),
	},
	{
		"M8 a hung read is not detected", "node.TestHungReadBlocksNothingElse",
		replaceText("runtime/watchdog", "monitoredFile{file, m.detector}", "file"),
	},
}
