package mutation

// scanFilterMutations break the filters of scans.
var scanFilterMutations = []mutation{
	{
		"R16 a filter omits an unsettled copy", "replication.TestFilterDoubtsUnsyncedCopyThatDoesNotMatch",
		replaceText("protocol/replication#selectEntries", "|| isUnsettled", "|| isUnsettled && false"),
	},
	{
		"R16 the members of a closed set apply the filter", "replication.TestFilterDoubtsKeyOfClosedSetThatDoesNotMatch",
		forceTrue("protocol/replication#canVotersFilter", "len(configuration.ClosedSets) == 0"),
	},
	{
		"R16 nobody applies the filter during a change of sets", "replication.TestScanningNodeFiltersUnlessVotersCan",
		skipStatement("protocol/replication", "c.applyLocalFilter(finished.scan, &page)"),
	},
	{
		"R16 the token of a departed process counts as held", "replication.TestHeldFilterNeedsTokenOfMember",
		forceTrue("protocol/replication#IsHeldByMember", "m.FindMemberByProcess(clustermap.Incarnation(process)) != nil"),
	},
	{
		"R16 a partition without voters has a quorum", "replication.TestScanWaitsForFirstPlacement",
		forceTrue("protocol/replication#hasScanQuorum", "len(outstanding.sources) > 0"),
	},
	{
		"R16 an owner's answer is not filtered", "simulator.TestFilterAppliesToDoubtfulKeys",
		forceTrue("protocol/core#finishRead", "read.isMatch"),
	},
}
