package mutation

// takeoverMutations remove the rules that make the takeovers after a crash cheap (O8, R4, R11, B12).
var takeoverMutations = []mutation{
	{
		"O8 a late report is not hedged", "home.TestLateReportIsHedgedOnceIfFewHomesAreLate",
		forceFalse("protocol/home", "pending.hedgeAt != 0"),
	},
	{
		"O8 reports are hedged to any number of homes", "home.TestLateReportIsHedgedOnceIfFewHomesAreLate",
		forceFalse("protocol/home", "r.countHomes() > maxHedgedHomes"),
	},
	{
		"O8 reports are hedged in a large cluster", "home.TestLateHomeOfLargeClusterGetsNoHandshakes",
		forceFalse("protocol/home", "r.clusterMap.GetSizeFactor() > 1"),
	},
	{
		"O8 a report waits in the home's queue", "core.TestReportPassesQueuedMessages",
		replaceText("protocol/core", "(*lookup.Report); isReport {", "(*lookup.Report); isReport && false {"),
	},
	{
		"B4 a tail is repeated without a marker", "ownerlog.TestTailIsRepeatedOnlyAfterMarker",
		forceTrue("protocol/ownerlog", "r.host.HasConsumed(report.home, report.sentAt)"),
	},
	{
		"M4 neighbours get all new homes", "placement.TestNewHomesOfLargeClusterAreNoNeighbours",
		forceFalse("protocol/placement", "draft.GetSizeFactor() > 1"),
	},
	{
		"R4 a load never uses the node's own copy", "replication.TestLoadThatAnotherNodeHasGrantedUsesOwnCopy",
		forceFalse("protocol/replication", "delay == chosenDelay && member.Incarnation == c.self"),
	},
	{
		"H8 a node grants and loads a record alone", "replication.TestLoadIsNotAnsweredByItsOwnNodeAlone",
		forceTrue("protocol/replication", "home != c.self"),
	},
	{
		"R11 a new voter gets a patch first", "replication.TestNewMemberGetsSmallValueWithoutRefusal",
		skipStatement("protocol/replication", "outstanding.sentWhole = predictMissingBases(outstanding, configuration)"),
	},
	{
		"B12 copies fill each sync", "replication.TestCopyAddsBoundedBytesToEachSync",
		forceTrue("protocol/replication", "!v.awaitsSyncOfCopies()"),
	},
	{
		"B12 a node's readiness waits for takeovers", "replication.TestCopyThatDelaysReadinessDoesNotYield",
		forceFalse("protocol/replication", "v.delaysReadiness(task)"),
	},
	{
		"B12 a drain waits for takeovers", "replication.TestCopyThatDelaysFormerVoterDoesNotYield",
		replaceText("protocol/replication#delaysFormerVoter", "member.Draining || ", ""),
	},
	{
		"B12 a former voter's readiness waits for takeovers", "replication.TestCopyThatDelaysFormerVoterDoesNotYield",
		replaceText("protocol/replication#delaysFormerVoter", " || replica.HasRestarted(member)", ""),
	},
	{
		"B12 copies ignore takeovers", "replication.TestCopyYieldsForAsLongAsItsSourcesServeTakeovers",
		skipStatement("protocol/replication", "v.copies.pace.recordLoad(held, &v.config)"),
	},
	{
		"B12 copies ignore takeovers that wait for a read", "replication.TestVoterIsBusyOnlyWhileTakeoversWaitForItsReads",
		forceTrue("protocol/replication", "readTime < minLateReadTime"),
	},
	{
		"B12 copies yield to a few prompt takeovers", "replication.TestVoterIsBusyOnlyWhileTakeoversWaitForItsReads",
		forceFalse("protocol/replication", "readTime < minLateReadTime"),
	},
	{
		"B12 a new voter ignores the takeovers of its sources", "replication.TestCopyYieldsForAsLongAsItsSourcesServeTakeovers",
		skipStatement("protocol/replication", "v.copies.pace.recordFetch(reply)"),
	},
	{
		"B12 takeovers slow copies for ever", "replication.TestCopyDoesNotYieldWithoutNeedOrAtRisk",
		forceFalse("protocol/replication", "pace.yieldTickCount >= maxYieldTickCount"),
	},
	{
		"B12 a copy does not count how long it has yielded", "replication.TestCopyDoesNotYieldWithoutNeedOrAtRisk",
		skipStatement("protocol/replication", "pace.yieldTickCount++"),
	},
	{
		"B12 the copy of a last disk yields", "replication.TestCopyDoesNotYieldWithoutNeedOrAtRisk",
		forceFalse("protocol/replication", "runningCount < 2"),
	},
}
