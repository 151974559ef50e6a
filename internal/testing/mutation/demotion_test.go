package mutation

// demotionMutations remove rules D1 to D5.
var demotionMutations = []mutation{
	{
		"D1 a slow member stays a home", "placement.TestDemotedMemberLosesOnlyAffectedRoles simulator.TestSlowMemberLosesRolesAndKeepsHandles",
		forceFalse("protocol/placement", "member.Demotion.ExcludesHomes()"),
	},
	{
		"R5 a copy fetches from a slow source what another has", "replication.TestEqualVersionsComeFromSourceThatAnsweredFirst",
		replaceText("protocol/replication", "slices.SortStableFunc(listed,", "slices.SortFunc(listed,"),
	},
	{
		"R5 unanswered renewals repeat sync reports", "membership.TestUnansweredRenewalsDoNotRepeatSyncReports",
		forceFalse("protocol/membership", "m.answeredAt < m.reportedAt"),
	},
	{
		"D1 a slow coordinator is removed without a successor", "membership.TestSlowLeaderOfThreeHandsOverAndStaysCoordinator",
		forceTrue("protocol/membership", "len(staying) >= target"),
	},
	{
		"D3 a passing fault signal demotes", "membership.TestDemotionNeedsTwoObserversAndLastingFaultSignal",
		forceFalse("protocol/membership", "duration < delay"),
	},
	{
		"D3 the back-off does not grow", "membership.TestBackoffGrowsWithEachRelapse",
		replaceText("protocol/membership", "relapseFactor*record.backoff", "record.backoff"),
	},
	{
		"D3 the back-off has no limit", "membership.TestBackoffGrowsWithEachRelapse",
		replaceText("protocol/membership", "relapseFactor*relapseFactor*base", "time.Hour"),
	},
	{
		"D4 members that relapse displace each other", "membership.TestRelapsingMembersStopDisplacingEachOther",
		replaceText("protocol/membership", ", candidate.backoff)", ")"),
	},
	{
		"D4 replicas move in an overload", "membership.TestOverloadDemotesOnlyExtremeOutlier",
		forceTrue("protocol/membership#reviewDemotions", "!d.isOverloaded()"),
	},
	{
		"D4 any number of members is demoted", "membership.TestDemotionsAreLimited",
		forceTrue("protocol/membership", "limit > 0"),
	},
	{
		"D5 a flapping node regains its roles at once", "simulator.TestFlappingNodeRegainsRolesOnlyAfterBackoff",
		forceFalse("protocol/membership", "isCutOff || record.wasExpelled"),
	},
	{
		"D5 a restart inherits the back-off", "simulator.TestFlappingNodeRegainsRolesOnlyAfterBackoff",
		forceFalse("protocol/membership", "!request.IsRejoin"),
	},
	{
		"D5 a crash loop regains its roles at once", "membership.TestCrashLoopRegainsRolesOnlyAfterBackoff",
		forceFalse("protocol/membership", "record.restartCount >= crashLoopRestartCount"),
	},
	{
		"D1 a demoted node is no third Raft voter", "membership.TestSlowLeaderOfThreeHandsOverAndStaysCoordinator",
		replaceText("protocol/membership", "acceptsDemoted && !member.Demotion.Has(clustermap.FailedDisk)", "acceptsDemoted && false"),
	},
	{
		"M18 a third Raft voter is removed in each pause", "membership.TestPausedThirdCoordinatorFormsQuorumAfterCrashOfAnother",
		forceTrue("protocol/membership", "d.mustRemoveThird(*dead)"),
	},
}
