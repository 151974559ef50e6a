package mutation

// diskSpaceMutations remove the rules that keep a disk from filling.
var diskSpaceMutations = []mutation{
	{
		"R27 compaction ignores the free space", "storage.TestOverwritesFitOnDiskThatIsMostlyLive",
		replaceText("runtime/storage", "return max(spareBytes/freeRoomDivisor, minRoomBytes) - l.countRoomBytes()", "return 0 * minRoomBytes"),
	},
	{
		"R27 a segment that does not fit blocks all later ones", "storage.TestLogOfEarlierReleaseRecoversWithLittleRoom",
		forceFalse("runtime/storage", "l.isCompactionBlocked()"),
	},
	{
		"R27 compaction ignores the chains that begin before its victim", "storage.TestPatchedRecordsDoNotFillDisk",
		forceFalse("runtime/storage", "l.mayLackRoomForChains(victims)"),
	},
	{
		"R27 dense segments block the patches after them", "storage.TestPatchedRecordsDoNotFillDisk",
		forceFalse("runtime/storage", "blocking != nil"),
	},
	{
		"R27 tiny records keep a checkpoint", "storage.TestTinyRecordsTakeAtMostThreeTimesTheirSize",
		replaceText("runtime/storage", "return checkpointBytes <= min(", "return 0 <= min("),
	},
	{
		"R27 a checkpoint ends while a restart would replay moves", "storage.TestCrashWhileCheckpointEndsKeepsState",
		forceTrue("runtime/storage", "l.lastMoveSegment < l.segments[0].number"),
	},
	{
		"R27 a copy takes the reserve", "replication.TestCopyOfFurtherPartitionWaitsForRoom",
		forceFalse("protocol/replication", "v.lacksRoomForCopy(configuration)"),
	},
	{
		"R27 a large write takes the last free space", "replication.TestVoterWithoutRoomStoresOnlyTombstones",
		forceFalse("protocol/replication", "v.store.LacksRoom(byteCount)"),
	},
	{
		"R27 a substitute without room stays", "placement.TestSubstituteWithLowSpaceLeavesPartitionsThatItLacks",
		forceTrue("protocol/placement", "current.hasRoomFor(partition)"),
	},
	{
		"R27 a node that returns to a full cluster gets less than it had", "placement.TestNodeThatReturnsToFullClusterGetsAllItsPartitions",
		skipStatement("protocol/placement", "l.markReturningNodes(draft)"),
	},
	{
		"R27 records grow on a full disk", "owner.TestFullDiskRefusesOnlyGrowth",
		forceFalse("protocol/owner", "r.lacksDiskSpace(p, s.operations, next)"),
	},
	{
		"R27 a delete waits for a write that a voter drops", "owner.TestDeleteReplacesWriteThatExhaustedDiskDrops",
		forceFalse("protocol/owner", "p.canReplaceSent(&shard.shardState, shard.replicator)"),
	},
	{
		"R27 a delete moves a record whose write a voter drops", "owner.TestDeleteReplacesWriteThatExhaustedDiskDrops",
		forceFalse("protocol/owner", "e.mayHaveDroppedWrite(node)"),
	},
	{
		"R27 a refused write leaves a tombstone", "owner.TestAbsentKeyGetsNoTombstoneOnFullDisk",
		forceFalse("protocol/owner#OnLoaded", "shard.refuseNewRecord(p)"),
	},
	{
		"R27 a refused write behind a miss leaves a tombstone", "owner.TestWriteBehindMissStoresNoTombstoneOnFullDisk",
		forceFalse("protocol/owner#finishMiss", "shard.refuseNewRecord(p)"),
	},
	{
		"R27 requests without an effect fill an exhausted disk", "owner.TestRequestWithoutEffectStoresNoTombstoneOnExhaustedDisk",
		forceFalse("protocol/owner", "needsTombstone(j.task.request)"),
	},
	{
		"R27 tokens and logged results fill an exhausted disk", "owner.TestExhaustedDiskLimitsGrowthOfMetadata",
		forceFalse("protocol/owner", "r.lacksDiskSpaceForMetadata(p, s, next)"),
	},
	{
		"R27 small expired results stay on a full disk", "owner.TestSmallExpiredResultsLeaveFullDisk",
		forceFalse("protocol/owner", "logBytes > 0 && s.getDiskSpace(e.partition) >= clustermap.SpaceFull"),
	},
	{
		"R27 format 6 does not share the disk space", "simulator.TestFullDisksRefuseNewRecordsOnEveryNode",
		forceFalse("model/clustermap", "!slices.ContainsFunc(m.Members, ignoresLevel)"),
	},
	{
		"R5 an expulsion restarts the delay of a discard", "simulator.TestExpulsionDoesNotPostponeDiscard",
		replaceText("protocol/core", "InheritDiscardTimes(voter.discardTimes)", "InheritDiscardTimes(nil)"),
	},
	{
		"R5 stale data waits for the delay of a discard", "replication.TestStaleDataOfFormerVoterIsDiscardedAtOnce",
		forceFalse("protocol/replication#scheduleDiscard", "state.isStale"),
	},
	{
		"O14 a record leaves with its expired results", "owner.TestExpiredResultsLeaveStoredCopy",
		forceFalse("protocol/owner", "minIdleTime > 0 && s.hasLargeResults(e)"),
	},
	{
		"O14 an evicted record keeps its results", "owner.TestExpiredResultsLeaveStoredCopy",
		replaceText("protocol/owner", "shard.sweeper.scheduleResultHint(e)", "_ = e"),
	},
}
