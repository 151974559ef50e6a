package mutation

// voterSelectionMutations remove rules R12 and R15.
var voterSelectionMutations = []mutation{
	{
		"R12 every member is a voter", "placement.TestSelectionSize",
		replaceText("protocol/placement", "max(1, int(settings.NodesPerVoter))", "1"),
	},
	{
		"R12 a dense cluster has half as many voters", "placement.TestMinVoterCountAppliesToClustersThatCanHaveLogs",
		forceFalse("protocol/placement#computeSelectionSize", "max(candidateCount, int(settings.InitialNodeCount)) >= computeKeptLogMemberCount(l.config.MinLogMemberCount)"),
	},
	{
		"R12 one absent node of 16 retires six voters", "placement.TestMinVoterCountOutlastsLongAbsences",
		replaceText("protocol/placement", "max(candidateCount, int(settings.InitialNodeCount))", "candidateCount"),
	},
	{
		"R12 a coordinator is selected like any node", "placement.TestSelectionAvoidsCoordinators",
		forceFalse("protocol/placement", "slices.Contains(input.Coordinators, member.Name)"),
	},
	{
		"R15 several nodes share the replicas of a lost voter", "placement.TestTriplesSurviveSimultaneousReplacements placement.TestSubstitutesKeepTriplesDisjoint",
		forceFalse("protocol/placement#addSubstitutes", "substitute.isIdle()"),
	},
	{
		"R15 overlapping groups stay", "placement.TestOverlappingLayoutConvergesToTriples",
		forceFalse("protocol/placement#rebalance", "l.tripleCount > 0"),
	},
}
