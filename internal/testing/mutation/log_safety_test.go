package mutation

// logSafetyMutations remove the rules that judge owner logs like partitions.
var logSafetyMutations = []mutation{
	{
		"L1 logs give up the zone of a late member", "placement.TestLogsKeepZoneOfLateMembers simulator.TestRandomSchedules",
		forceTrue("protocol/placement", "countMemberZones(candidates) >= replicaCount"),
	},
	{
		"R19 the status ignores the holders of logs", "placement.TestHealthCountsLogsLikePartitions",
		skipStatement("protocol/placement", "health.DegradedLogs += countIf(isDegraded)"),
	},
	{
		"R20 safe-to-stop ignores the holders of logs", "placement.TestStopOfTwoHoldersIsUnsafe",
		forceFalse("protocol/placement", "leavesOneCopy(m, log.GetSet(), names)"),
	},
}
