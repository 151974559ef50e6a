package mutation

// tokenMutations remove rules H14 to H16, H23 and N6, and that of M9 for a planned outage.
var tokenMutations = []mutation{
	{
		"H14 a token is attached to an incarnation", "owner.TestTokenOfRejoinedProcessStaysAttached",
		replaceText("protocol/owner", "s.clusterMap.FindMember(s.self).GetProcess()", "s.self"),
	},
	{
		"H14 the limit ignores a new idle timeout", "owner.TestIdleTimeoutCountsFromAbsenceWithOrWithoutReads",
		skipStatement("protocol/owner", "p.latest.holder = p.latest.getToken().EncodeAttachment(p.latest.record, process, limit, s.buildSessionContext(p))"),
	},
	{
		"H15 a grant of a newer epoch confirms an absence", "presence.TestRaceRejoinIsNotInstalledWhenLimitPasses",
		forceFalse("model/presence", "grant.Epoch != t.clusterMap.Epoch"),
	},
	{
		"H15 an owner counts an absence without grants", "owner.TestRaceOwnerHasNoGrantWhenLimitPasses",
		replaceText("protocol/owner#expireToken", "s.host.GetTimeline().GetConfirmedTime()", "s.now.UnixMilli()"),
	},
	{
		"H15 an absence continues across a skipped map", "presence.TestRaceMapBetweenTwoAbsencesIsSkipped",
		forceFalse("model/presence", "unseenJoinCount > 0"),
	},
	{
		"H15 an unknown absence has lasted for ever", "presence.TestRaceObserverRestartsDuringAbsence",
		replaceText("model/presence", "return s.getRangeStart(id / rangeLength)", "return 0"),
	},
	{
		"H15 all forgotten absences share one start", "presence.TestForgottenAbsenceKeepsItsStartThroughLaterDepartures",
		replaceText("model/presence", "removeOldest(byRange, maxCount,", "removeOldest(byRange, 0,"),
	},
	{
		"H15 a restarted node counts from its own start", "membership.TestRestartedNodeCountsEarlierAbsence",
		skipStatement("protocol/membership/member", "m.requestAbsences()"),
	},
	{
		"H15 a node adopts the absences of another map", "presence.TestAbsencesOfAnotherEpochAreIgnored",
		forceFalse("model/presence", "list.Epoch != t.clusterMap.Epoch"),
	},
	{
		"H16 an owner detaches any token without a handle", "owner.TestRaceRecordIsLoadedLongBeforeResume",
		replaceText("protocol/session", "if limit == 0 {", "if true {"),
	},
	{
		"H16 a voter hints at the departure", "replication.TestVoterHintsWhenAbsenceReachesLimit",
		replaceText("protocol/replication", "versioned.DecodeHolderLimit(holder)", "int64(0)"),
	},
	{
		"H16 the grace period counts from the detach", "owner.TestGracePeriodCountsFromAbsence simulator.TestGracePeriodsEndOnTimeDuringRoll",
		replaceText("protocol/session", "getGraceStart(holder, c) + t.getGracePeriod", "c.Now + t.getGracePeriod"),
	},
	{
		"H16 a new idle timeout counts from an earlier absence", "owner.TestIdleTimeoutThatIsSetDuringAbsenceStartsThen",
		forceFalse("protocol/owner#followIdleTimeout", "s.host.GetTimeline().IsAbsent(process)"),
	},
	{
		"H23 an acquire outlasts its client's connection", "resp.TestAcquireOfDisconnectedClientDoesNotFenceItsRetry",
		forceFalse("frontend/resp", "c.pipeline.acquireCount > 0"),
	},
	{
		"H23 an unread acquire outlasts its client's connection", "resp.TestUnreadAcquireOfDisconnectedClientDoesNotStart",
		forceFalse("frontend/resp#CheckConnected", "c.socket.IsDisconnected()"),
	},
	{
		"H23 an acquire has no age", "resp.TestAcquiresCarryTheirAgeAfterPause",
		skipStatement("frontend/resp", "acquire.MaxInputAge = max(acquire.MaxInputAge, c.socket.arrival.getAcquireAge())"),
	},
	{
		"H23 SENTAT is ignored", "resp.TestAcquireThatWasSentBeforeItsRetryYieldsToIt",
		forceFalse("frontend/resp", "options.sentAt != 0"),
	},
	{
		"H23 a close stays behind a full receive buffer", "resp.TestLongPauseDropsCommandsOfClosedConnections",
		skipStatement("frontend/resp", "c.socket.readSenderBacklog(maxReadAheadBytes)"),
	},
	{
		"H23 the backlog of a sender counts as fresh input", "resp.TestEmptySocketCountsOnlyWithoutBacklogOfSender",
		forceTrue("frontend/resp", "emptyAt.Sub(a.drainedAt) >= a.roundTime"),
	},
	{
		"N6 an outage uses up the period of a detached token", "owner.TestOutageRestartsGracePeriod simulator.TestGracePeriodsOutlastOutages",
		replaceText("protocol/owner", "s.restartPeriods(p); ", ""),
	},
	{
		"N6 an outage counts as an absence", "presence.TestGapIsOutageUnlessLeaderKnowsBetter",
		replaceText("model/presence", "t.GetAcquirableSince(partition))", "0)"),
	},
	{
		"N6 an outage uses up the idle timeout of a session", "owner.TestOutageRestartsIdleTimeoutOnlyOfLiveToken",
		skipStatement("protocol/owner", "s.setRecord(p, p.latest.record.WithIdleStart(idleStart))"),
	},
	{
		"N6 a token ends as an outage begins", "owner.TestOutageRestartsGracePeriod",
		forceTrue("protocol/owner#restartPeriods", "s.host.HasLease(s.now)"),
	},
	{
		"N6 hung reads use up the grace period", "owner.TestSlowLoadRestartsGracePeriod",
		replaceText("protocol/owner", "s.stalls.getEnd(p)", "0"),
	},
	{
		"N6 a backlog of hints is an outage", "simulator.TestBacklogOfWillsRestartsNoGracePeriod",
		replaceText("protocol/owner", "if endedAt == 0 {", "if isOverdue { return t.now.UnixMilli() }; if endedAt == 0 {"),
	},
	{
		"N6 a partition without a quorum is available", "simulator.TestGracePeriodsOutlastOutages",
		forceFalse("model/presence", "!canCommit(next, zoneRule, partition)"),
	},
	{
		"M9 a drain of all nodes waits for a leader", "integration.TestDrainOfAllNodesEndsWithoutLeader",
		forceFalse("runtime/monitor", "view.round.isDraining[member.Incarnation]"),
	},
	{
		"N6 a blocked owner log uses up the grace period", "simulator.TestEndOfBlockRestartsGracePeriods",
		skipStatement("model/presence", "updated.acquirability.installMap(next, unavailable, true)"),
	},
	{
		"N6 the restart of one node is an outage", "membership.TestRestartOfOneNodeIsNoOutage",
		skipStatement("protocol/membership/member", "return since"),
	},
}
