package mutation

// feedMutations break the change feed.
var feedMutations = []mutation{
	{
		"F1 a write has no time", "simulator.TestFeedReturnsWritesDeletionsAndExpiries",
		skipStatement("protocol/owner", "p.sentBuffer.Time = shard.getWriteTime(p)"),
	},
	{
		"F1 a write may have a closed time", "owner.TestWriteIsLaterThanClosedTime",
		replaceText("protocol/owner", "n.closedTime+1", "0"),
	},
	{
		"F1 the tombstone of a read has a time", "simulator.TestFeedReturnsWritesDeletionsAndExpiries",
		forceFalse("protocol/owner#getWriteTime", "p.latest.getMetadata().Token.Token == 0"),
	},
	{
		"F1 the feed is read in format 5", "simulator.TestFeedNeedsFormat6",
		append(forceFalse("protocol/feed#checkRequest", "!current.HasWriteTimes()"), forceFalse("protocol/core#CloseTime", "!plane.view.clusterMap.HasWriteTimes()")...),
	},
	{
		"F8 a restarted voter does not mark its orphans", "simulator.TestFeedReturnsOrphanWhoseVoterIsOnlySource",
		forceFalse("protocol/replication#handleFetchReply", "isMarked && held.Version == fetched.Version"),
	},
	{
		"F8 no copy is marked", "simulator.TestFeedReturnsOrphanWhoseHintsAreLost simulator.TestFeedReturnsOrphanAfterPowerLosses",
		skipStatement("protocol/replication#markOrphan", "header.Time = versioned.UnconfirmedTime"),
	},
	{
		"F8 a copy does without the voter that is in all sets", "replication.TestCopyMarksVersionThatVoterOfAllSetsLacks",
		forceFalse("protocol/replication", "v.awaitsOrphanEvidence(task, sources)"),
	},
	{
		"F8 a marked tombstone is purged", "replication.TestUnconfirmedTombstoneIsNotPurged",
		forceTrue("protocol/replication#listTombstones", "header.Time != versioned.UnconfirmedTime"),
	},
	{
		"F8 an owner leaves the mark", "simulator.TestOwnerRewritesCopyThatIsMarkedAsUnconfirmed",
		forceFalse("protocol/owner", "s.version == unconfirmed"),
	},
	{
		"F8 a copy without evidence keeps the cursors", "simulator.TestCopyWithoutDisksThatFeedHasReadIsGap",
		forceFalse("protocol/membership/leader", "maySpreadOrphans(current, delta)"),
	},
	{
		"F5 voters that lack the writes of a closed set suffice", "feed.TestSurveySkipsPartitionOnlyIfVoterHasEveryWrite",
		forceTrue("protocol/feed", "hasSoleSource(s.clusterMap, partition)"),
	},
	{
		"F5 one voter's answer suffices", "simulator.TestRoundFindsOrphanOnAnyVoter",
		replaceText("protocol/feed", "!slices.ContainsFunc(partition.Voters, func(voter clustermap.Replica) bool { return !s.answers",
			"slices.ContainsFunc(partition.Voters, func(voter clustermap.Replica) bool { return s.answers"),
	},
	{
		"F2 a time is closed while a write is in flight", "simulator.TestRaceWriteIsInFlightWhileRoundBegins",
		forceFalse("protocol/owner#CloseTime", "p.sent.Time <= closedTime"),
	},
	{
		"F2 a pending reply closes the time", "feed.TestCloseRepeatsRequestUntilEveryMemberHasClosed",
		forceTrue("protocol/feed#HandleReply", "!reply.IsPending"),
	},
	{
		"F2 a round has no barrier", "simulator.TestFeedReturnsWriteThatIsOnlyInLog",
		replaceText("protocol/feed#handleClosure", "r.beginCall(r.surveyPartitions)", "if true { return r.surveyPartitions() }; r.beginCall(r.surveyPartitions)"),
	},
	{
		"F2 a round ignores a join", "feed.TestRoundAfterJoinBeginsAtJoinFloor",
		forceFalse("protocol/feed#beginRound", "next.LastIncarnation != r.closure.LastIncarnation"),
	},
	{
		"F2 the join floor comes from a later map", "feed.TestRaceGrantIsOfLaterMapThanClose",
		forceFalse("protocol/feed#advanceClose", "timeline.GetEpoch() > current.Epoch"),
	},
	{
		"F3 a round omits deletions", "simulator.TestFeedReturnsWritesDeletionsAndExpiries",
		forceFalse("protocol/replication#AddCommitted", "p.keepsTombstones"),
	},
	{
		"F3 a round ends at its closed time", "feed.TestRoundReturnsKeyThatIsWrittenAgainAfterItsClosure",
		replaceText("protocol/feed#getWindowEnd", "maxTimeLead.Milliseconds()", "1"),
	},
	{
		"F3 a round omits a write of a node whose time was ahead", "feed.TestRoundReturnsWriteWhoseTimeIsFarAhead",
		forceFalse("protocol/feed#getWindowEnd", "r.reader.host.Map().HasWriteTimeBase()"),
	},
	{
		"F2 a member closes a time that is far ahead", "feed.TestTimeFarAheadIsNotClosed simulator.TestReaderOnNodeThatIsAheadGivesOthersNoFutureTime",
		forceFalse("protocol/feed#IsFarAhead", "now.IsSynchronized()"),
	},
	{
		"F7 writes from before a step back stay in the future", "simulator.TestFeedOmitsWritesFromBeforeStepBack",
		forceFalse("protocol/membership/leader#updateFeed", "current.HasWriteTimeBase()"),
	},
	{
		"F7 a step back in format 6 is forgotten", "membership.TestStepBackInFormat6RaisesWriteTimeBaseLater",
		forceFalse("protocol/membership/leader#updateFeed", "l.hasEarlierStepBack()"),
	},
	{
		"F3 a closed set settles a key without a sole source", "replication.TestScanOfChangesDoubtsClosedSetWithoutSoleSource",
		forceFalse("protocol/replication#listSettlingSets", "scanning.scan.valueSource == 0"),
	},
	{
		"R16 a scan counts the reply to an earlier attempt", "replication.TestRaceScanReplyWithoutValuesArrivesInNextAttempt",
		skipStatement("protocol/replication#beginScanAttempt", "delete(c.scans, scanning.id)"),
	},
	{
		"F3 a voter does not list a copied key", "replication.TestScanOfChangesReturnsCopyThatCameFromClosedSet",
		skipStatement("protocol/replication", "v.partitions[task.partition].recentChanges.add(entry.Key, entry.Copy.Time)"),
	},
	{
		"F3 a voter trusts a list that has dropped writes", "replication.TestWorkOfScanOfChangesFollowsWrites",
		skipStatement("protocol/replication", "r.completeAfter = max(r.completeAfter, dropped.time)"),
	},
	{
		"F4 the feed trusts a doubtful copy", "simulator.TestFeedOmitsWriteThatNeverCommits",
		replaceText("protocol/replication#mergeScanReplies", "if slices.ContainsFunc(settlingSets,", "if keepsTombstones || slices.ContainsFunc(settlingSets,"),
	},
	{
		"F4 an owner describes a record before its flush", "simulator.TestOwnerDescribesRecordAfterItsFlush",
		forceFalse("protocol/owner#finishJob", "j.hasDescribe()"),
	},
	{
		"F4 an absent holder has no name", "simulator.TestFeedNamesHolderThatIsPaused",
		forceFalse("protocol/feed#installMap", "!next.IsMember(member.Incarnation)"),
	},
	{
		"F5 a voter that lacks writes reports no change", "replication.TestOnlyVoterWithEveryWriteReportsPartitionAsUnchanged",
		forceTrue("protocol/replication#ListUnchangedPartitions", "configuration.IsSoleSource(v.member)"),
	},
	{
		"F5 a round scans every partition", "simulator.TestFeedScansOnlyPartitionsWithChanges",
		skipStatement("protocol/feed#surveyPartitions", "r.progress.unchanged = unchanged"),
	},
	{
		"F6 a purge ignores the floor", "replication.TestPurgeStopsAtChangeFloor simulator.TestDeletionStaysInFeedForRetention",
		forceTrue("protocol/replication", "header.Time <= changeFloor"),
	},
	{
		"F6 a cursor before the floor is accepted", "simulator.TestDeletionStaysInFeedForRetention feed.TestRaceFloorPassesCursorDuringScans",
		forceFalse("protocol/feed#checkRetention", "partition.ChangeFloor > r.cursor.after"),
	},
	{
		"F7 an accepted loss keeps the cursors", "simulator.TestAcceptedDataLossIsGap",
		forceFalse("protocol/membership/leader#updateFeed", "next.DataLoss.Epoch > current.Epoch"),
	},
	{
		"F7 a loss of unsynced writes keeps the cursors", "simulator.TestCursorOutlastsRestartOfAllNodesUnlessWritesMayBeLost",
		forceFalse("protocol/membership/leader#updateFeed", "mayLoseUnsyncedWrites(current, delta)"),
	},
	{
		"F7 a step back keeps the cursors", "simulator.TestStepBackOfTimeIsGap",
		forceTrue("protocol/membership/leader#proposeTime", "!l.awaitsFeedReset(commit)"),
	},
	{
		"F7 a step back keeps the floors", "simulator.TestStepBackOfTimeIsGap",
		skipStatement("protocol/membership/leader#updateFeed", "clearChangeFloors(current, delta)"),
	},
	{
		"R16 a late copy counts for a closed set", "replication.TestRaceWriteReachesOnlyClosedMembersAfterCopy",
		forceTrue("protocol/replication#mergeScanReplies", "lateOn&set.members == 0"),
	},
}
