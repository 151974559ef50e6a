package mutation

import "slices"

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
		forceFalse("protocol/membership/member", "state.answeredAt < state.reportedAt"),
	},
	{
		"D1 a slow coordinator is removed without a successor", "membership.TestSlowLeaderOfThreeHandsOverAndStaysCoordinator",
		slices.Concat(
			forceTrue("protocol/membership/leader", "len(staying) >= target"),
			forceTrue("protocol/membership/leader", "len(raftVoters) > l.getMinRaftVoterCount(*surplus)"),
		),
	},
	{
		"D3 a passing fault signal demotes", "membership.TestDemotionNeedsTwoObserversAndLastingFaultSignal",
		forceFalse("protocol/membership/leader", "duration < delay"),
	},
	{
		"D3 the back-off does not grow", "membership.TestBackoffGrowsWithEachRelapse",
		replaceText("protocol/membership/leader", "relapseFactor*record.backoff", "record.backoff"),
	},
	{
		"D3 the back-off has no limit", "membership.TestBackoffGrowsWithEachRelapse",
		replaceText("protocol/membership/leader", "relapseFactor*relapseFactor*base", "time.Hour"),
	},
	{
		"D4 members that relapse displace each other", "membership.TestRelapsingMembersStopDisplacingEachOther",
		replaceText("protocol/membership/leader", ", candidate.backoff)", ")"),
	},
	{
		"D4 replicas move in an overload", "membership.TestOverloadDemotesOnlyExtremeOutlier",
		forceTrue("protocol/membership/leader#reviewDemotions", "!l.IsOverloaded()"),
	},
	{
		"D4 any number of members is demoted", "membership.TestDemotionsAreLimited",
		forceTrue("protocol/membership/leader", "limit > 0"),
	},
	{
		"D5 a flapping node regains its roles at once", "simulator.TestFlappingNodeRegainsRolesOnlyAfterBackoff",
		forceFalse("protocol/membership/leader", "isCutOff || record.wasExpelled"),
	},
	{
		"D5 a restart inherits the back-off", "simulator.TestFlappingNodeRegainsRolesOnlyAfterBackoff",
		forceFalse("protocol/membership/leader", "!request.IsRejoin"),
	},
	{
		"D5 a crash loop regains its roles at once", "membership.TestCrashLoopRegainsRolesOnlyAfterBackoff",
		forceFalse("protocol/membership/leader", "record.restartCount >= crashLoopRestartCount"),
	},
	{
		"D1 a demoted node is no third Raft voter", "membership.TestSlowLeaderOfThreeHandsOverAndStaysCoordinator",
		replaceText("protocol/membership/leader", "acceptsDemoted && !member.Demotion.Has(clustermap.FailedDisk)", "acceptsDemoted && false"),
	},
	{
		"M18 a third Raft voter is removed in each pause", "membership.TestPausedThirdCoordinatorFormsQuorumAfterCrashOfAnother",
		forceTrue("protocol/membership/leader", "l.mustRemoveThird(*dead)"),
	},
}
