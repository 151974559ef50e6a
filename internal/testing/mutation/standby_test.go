package mutation

// standbyMutations break the rules of a standby and its promotion.
var standbyMutations = []mutation{
	{
		"M30 the end of a restore opens a standby", "simulator.TestStandbyRefusesClientsUntilItsPromotion",
		forceTrue("protocol/membership/leader#addSettingsChange", "!next.IsStandby()"),
	},
	{
		"M30 a standby follows any source", "clustermap.TestStandbyFollowsOneSourceAndOneCopy",
		forceFalse("model/clustermap", "state.SourceID != report.SourceID"),
	},
	{
		"M30 two copies share an epoch", "clustermap.TestStandbyFollowsOneSourceAndOneCopy",
		forceFalse("model/clustermap", "report.CopyID != state.CopyID"),
	},
	{
		"M30 an owner runs the write of an earlier copy", "simulator.TestCopyFencesWritesOfEarlierCopy",
		forceFalse("protocol/owner#isFencedMirrorWrite", "stamp.Epoch != settings.Standby.CopyEpoch"),
	},
	{
		"M30 the fence ignores a write in flight", "simulator.TestCopyFencesWritesOfEarlierCopy",
		forceTrue("protocol/core", "!plane.shard.HasFencedWrite()"),
	},
	{
		"M30 a mirror continues after a loss of data", "membership.TestLossOfDataMakesStandbyNeedFullCopy",
		skipStatement("protocol/membership/leader", "next.RequireFullCopy()"),
	},
	{
		"M31 an owner runs a mirror's write after the promotion", "simulator.TestRaceMirrorWriteReachesOwnerAfterPromotion",
		forceFalse("protocol/owner#isFencedMirrorWrite", "settings.Standby.PromotedTerm != 0"),
	},
	{
		"M31 an owner keeps its records", "simulator.TestPromotionGivesOwnedRecordNewSequence",
		skipStatement("protocol/owner#InstallMap", "shard.retireStandbyRecords()"),
	},
	{
		"M31 a cancelled transfer keeps a record", "simulator.TestRaceTermEndsWhileRecordOfStandbyWaitsToLeave",
		forceFalse("protocol/owner#resumeServing", "shard.predatesPromotion(e)"),
	},
	{
		"M31 the promotion ignores the time since the last report", "clustermap.TestPromotedTermExceedsCeilingOfSource",
		replaceText("model/clustermap#PlanPromotion", "next.TermCeiling.GetTerm(now), ", ""),
	},
	{
		"M31 the promotion ignores the source's clock", "clustermap.TestPromotedTermExceedsCeilingOfSource",
		replaceText("model/clustermap#ApplyMirrorReport", ".RaiseTo(report.SourceTerm, now)", ""),
	},
	{
		"M30 a step back hides the lag", "backup.TestStepBackOfStandbyKeepsItsLag",
		skipStatement("protocol/membership/leader", "next.StepStandbyBack(l.settings.standby.stepBack)"),
	},
	{
		"M30 a report from before a step back hides the lag", "backup.TestStepBackOfStandbyKeepsItsLag",
		forceFalse("model/clustermap", "next.CompleteAt > now.Add(maxReportLead).UnixMilli()"),
	},
	{
		"O22 a request id from before the promotion runs again", "backup.TestPromotedStandbyRefusesRequestIDsOfItsSource",
		forceFalse("protocol/requestlog", "createdAt < c.RestoredAt"),
	},
	{
		"Q3 a restored queue has an id of its source", "record.TestRestoredQueueRefusesCursorOfClusterWithSameVersions",
		skipStatement("model/record", "context.Version.Counter ^= context.CreationID"),
	},
}
