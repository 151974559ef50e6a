package mutation

// standbyMutations break the rules of a standby and its promotion.
var standbyMutations = []mutation{
	{
		"M30 the end of a restore opens a standby", "simulator.TestStandbyRefusesClientsUntilItsPromotion",
		forceTrue("protocol/membership/leader#planRestoreEnd", "!next.IsStandby()"),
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
		"M23 the end of a restore begins no term", "backup.TestClusterThatWasCreatedFirstExceedsTokensOfEarlierRestore",
		replaceText("model/clustermap#PlanRestoredTerm", "next.TermCeiling.GetTerm(now), ", ""),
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
	{
		"Q5 an owner runs the overwrite of an earlier restore", "simulator.TestRestoreFencesOverwritesOfEarlierRun",
		forceFalse("protocol/owner", "s.operations[0].GetRestoreID() != r.clusterMap.Settings.RestoreID"),
	},
	{
		"Q5 the fence of a restore ignores an overwrite in flight", "simulator.TestRestoreFencesOverwritesOfEarlierRun",
		forceFalse("protocol/owner", "shard.hasEarlierOverwrite(p)"),
	},
	{
		"Q5 a late request revives an earlier restore", "simulator.TestLateRequestsOfEarlierRestoreChangeNothing",
		forceTrue("protocol/membership/leader", "plan.start.PreviousRestoreID == next.RestoreID"),
	},
	{
		"Q5 an import has no stamps", "backup.TestLateBatchOfSelectedKeysRecreatesNoDeletedKey",
		forceFalse("frontend/admin", "overwrite.Epoch > 0"),
	},
	{
		"M10 a late request ends a later restore", "simulator.TestLateRequestsOfEarlierRestoreChangeNothing",
		forceTrue("protocol/membership/leader", "l.getMap().CheckRestoreRun(plan.end.Run) == nil"),
	},
	{
		"M10 a restore succeeds across a loss", "backup.TestTransferIntoClusterFailsAcrossLoss",
		forceFalse("model/clustermap", "m.GetLossEpoch() > run.LossEpoch"),
	},
	{
		"M30 a mirror copies a loss of its source", "backup.TestMirrorKeepsLastCopyUntilLossIsAccepted",
		forceTrue("frontend/backup", "lossEpoch <= s.report.SourceLossEpoch"),
	},
	{
		"Q3 an upgraded standby keeps its queue ids", "backup.TestMirrorCopiesOnceMoreAfterUpgradeOfBothClusters",
		forceTrue("frontend/backup", "s.copyFormat >= wire.Format7"),
	},
	{
		"F3 a cursor serves a user with more prefixes", "feed.TestCursorServesOnlyKeysThatItHasCovered",
		forceFalse("protocol/feed", "!r.cursor.coverage.hasScope(request.Scope)"),
	},
	{
		"F3 a cursor serves another prefix", "feed.TestCursorServesOnlyKeysThatItHasCovered",
		forceFalse("protocol/feed", "!r.cursor.coverage.hasPrefix(request.Prefix)"),
	},
	{
		"F3 a part's cursor serves a request without a part", "feed.TestCursorServesOnlyKeysThatItHasCovered",
		replaceText("protocol/feed#selectRange", "r.PartCount = 1", "if true { return covered, nil }"),
	},
	{
		"M10 a restart with memory durability ends a restore", "backup.TestRestoreWithMemoryDurabilityOutlastsRestartOfAllNodes",
		forceFalse("model/clustermap#RecordLoss", `m.Settings.AwaitedBackup != ""`),
	},
}
