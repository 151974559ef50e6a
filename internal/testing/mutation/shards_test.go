package mutation

// shardMutations remove the rules of docs/protocol/shards.md.
var shardMutations = []mutation{
	{
		"S1 early requests stay in the first shard", "core.TestRequestsBeforeFirstJoinMoveToTheirShardsInOrder",
		replaceText("protocol/core", "c.findShardOfPartition(first.HashKey(waiting.request.Key))", "source"),
	},
	{
		"S2 a marker overtakes queued messages", "core.TestMarkerWaitsForQueuedMessages",
		forceFalse("protocol/core#receivePing", "isMarker(ping)"),
	},
	{
		"S1 a queued frame precedes its map", "core.TestQueuedFrameOfNewEpochFollowsItsMap",
		skipStatement("protocol/core#handleQueuedMessages", "p.runPendingStep()"),
	},
	{
		"S1 a map replaces a pending step", "core.TestNextMapWaitsForPendingStep",
		skipStatement("protocol/core#offerStep", "awaitSteps(planes)"),
	},
	{
		"S1 the shards end an incarnation in turn", "core.TestLockedShardDelaysNoOtherEndOfIncarnation",
		replaceText("protocol/core#replaceOwners", "runStep(c.shards, ", "c.visitShards("),
	},
	{
		"S2 a shard's queue has no limit", "core.TestReaderHandlesFullQueue",
		forceFalse("protocol/core", "pendingBytes > maxQueuedBytes"),
	},
	{
		"S3 each shard numbers its own lookups in format 5", "simulator.TestRandomSchedules",
		skipStatement("protocol/owner", "n.lastSerial = n.shared.lastFormat5Serial.Add(1)"),
	},
	{
		"S4 the start position passes an open batch", "ownerlog.TestStartPositionWaitsForEveryShard",
		skipStatement("protocol/ownerlog", "log.floors[shard.Index] = position"),
	},
	{
		"S4 the start position passes another shard's entry", "ownerlog.TestStartPositionWaitsForEveryShard",
		replaceText("protocol/ownerlog", "range log.floors {", "range log.floors[shardIndex : shardIndex+1] {"),
	},
	{
		"S4 one shard's partitions pass a barrier for all", "ownerlog.TestBarrierNamesOnlyPartitionsThatEveryShardHasReached",
		skipStatement("protocol/ownerlog", "reached = reached.Intersect(reply.ReachedPartitions)"),
	},
	{
		"S4 the first shard reports a log as obsolete", "simulator.TestRandomSchedules",
		skipStatement("protocol/core", "report.Intersect(&other.report)"),
	},
	{
		"S5 each shard has the whole memory limit", "simulator.TestRandomSchedules",
		replaceText("protocol/owner", "m.reserved.addOthers(m.getReservedBytes())", "m.getReservedBytes()"),
	},
}
