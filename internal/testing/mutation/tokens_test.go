package mutation

// tokenMutations remove rules H14 to H16, H21 to H23 and N6, and that of M9 for a planned outage.
var tokenMutations = []mutation{
	{
		"H14 a token is attached to an incarnation", "ownership.TestTokenOfRejoinedProcessStaysAttached",
		replaceText("protocol/ownership", "l.clusterMap.FindMember(l.self).GetProcess()", "l.self"),
	},
	{
		"H14 the limit ignores a new idle timeout", "ownership.TestIdleTimeoutCountsFromAbsenceWithOrWithoutReads",
		skipStatement("protocol/ownership", "p.latest.holder = l.encodeAttachment(&p.latest, process)"),
	},
	{
		"H14 a limit is stored in format 3", "ownership.TestFormat3StoresNeitherLimitNorReplacedToken",
		forceTrue("protocol/ownership#attachToken", "l.clusterMap.GetFormatVersion() >= processFormatVersion"),
	},
	{
		"H15 a grant of a newer epoch confirms an absence", "presence.TestRaceRejoinIsNotInstalledWhenLimitPasses",
		forceFalse("model/presence", "grant.Epoch != t.clusterMap.Epoch"),
	},
	{
		"H15 an owner counts an absence without grants", "ownership.TestRaceOwnerHasNoGrantWhenLimitPasses",
		replaceText("protocol/ownership#expireToken", "timeline.GetConfirmedTime()", "l.now.UnixMilli()"),
	},
	{
		"H15 an absence continues across a skipped map", "presence.TestRaceMapBetweenTwoAbsencesIsSkipped",
		forceFalse("model/presence", "unseenJoinCount > 0"),
	},
	{
		"H15 an unknown absence has lasted for ever", "presence.TestRaceObserverRestartsDuringAbsence simulator.TestRaceVotersRestartDuringAbsence",
		replaceText("model/presence", "return a.othersStartedAt", "return 0"),
	},
	{
		"H16 an owner detaches any token without a handle", "ownership.TestRaceRecordIsLoadedLongBeforeResume",
		replaceText("protocol/ownership", "if limit == 0 {", "if true {"),
	},
	{
		"H16 a voter hints at the departure", "replication.TestVoterHintsWhenAbsenceReachesLimit",
		replaceText("protocol/replication", "versioned.DecodeHolderLimit(holder)", "int64(0)"),
	},
	{
		"H16 the grace period counts from the detach", "ownership.TestGracePeriodCountsFromAbsence simulator.TestGracePeriodsEndOnTimeDuringRoll",
		replaceText("protocol/ownership", "l.getGraceStart(p) + l.getGracePeriod", "l.now.UnixMilli() + l.getGracePeriod"),
	},
	{
		"H16 a new idle timeout counts from an earlier absence", "ownership.TestIdleTimeoutThatIsSetDuringAbsenceStartsThen",
		forceFalse("protocol/ownership", "l.host.GetTimeline().IsAbsent(process)"),
	},
	{
		"H21 an acquire stores no replaced token", "ownership.TestFailedAcquireLeavesHandleAndCausesNoEvent ownership.TestFailedAcquireLeavesEventOfLostHolder",
		skipStatement("protocol/ownership", "p.saveToken()"),
	},
	{
		"H21 a record is handed over before the withdrawal", "ownership.TestFailedAcquireLeavesTokenAndGeneration",
		forceFalse("protocol/ownership#advancePipeline", "l.mustWithdraw(p)"),
	},
	{
		"H21 a withdrawn token's idle timeout deletes a held record", "ownership.TestRaceIdleTimeoutPassesJustBeforeWithdrawal",
		skipStatement("protocol/ownership", "l.stopIdleTimeout(p)"),
	},
	{
		"H21 a record stores only one replaced token", "ownership.TestRaceTwoFailedAcquiresAreWithdrawnInEitherOrder",
		replaceText("protocol/ownership", "len(tokens)-maxReplacedTokens", "len(tokens)-1"),
	},
	{
		"H21 failed acquires displace the holder's token", "ownership.TestRaceFailedAcquiresFillChainOfReplacedTokens",
		forceFalse("protocol/ownership", "l.mustAwaitWithdrawals(p, request)"),
	},
	{
		"H23 an acquire outlasts its client's connection", "resp.TestAcquireOfDisconnectedClientDoesNotFenceItsRetry",
		forceFalse("frontend/resp", "c.pipeline.acquireCount > 0"),
	},
	{
		"H23 an unread acquire outlasts its client's connection", "resp.TestUnreadAcquireOfDisconnectedClientDoesNotStart",
		forceFalse("frontend/resp#newAcquireCall", "c.socket.isDisconnected()"),
	},
	{
		"H23 a limit hides a close after a pause", "resp.TestAcquiresAfterPauseAreRefusedWhileMemoryLimitHidesClose",
		forceFalse("frontend/resp", "pauseCount != c.pauses.checkedCount"),
	},
	{
		"H23 a close stays behind a full receive buffer", "resp.TestCloseBehindFullReceiveBufferStopsAcquiresAfterUndetectedPause",
		forceFalse("frontend/resp", "c.socket.mayHaveBlockedSender()"),
	},
	{
		"H23 an acquire overtakes its cancellation", "resp.TestAcquireThatOvertakesItsCancellationLeavesRetry",
		forceFalse("protocol/ownership", "isCancelled != nil && isCancelled()"),
	},
	{
		"H23 a write confirms an unsent token", "resp.TestCommandsBehindUnsentAcquireKeepEventOfHolder",
		skipStatement("frontend/resp", "request.AwaitsDelivery = true"),
	},
	{
		"H23 an unsent token hides the event of its predecessor", "resp.TestAcquireWithUnsentReplyIsWithdrawn",
		forceFalse("protocol/ownership", "d.IsUndelivered && index > 0"),
	},
	{
		"H23 a detachment prevents a withdrawal", "ownership.TestUndeliveredTokenIsWithdrawnAfterItsHandleHasEnded",
		forceFalse("protocol/ownership#detachToken", "d.KeepsReplaced"),
	},
	{
		"H23 a handover confirms an unsent token", "ownership.TestUndeliveredTokensOfTwoNodesAreWithdrawnInEitherOrder",
		forceFalse("protocol/ownership", "message.IsUndelivered"),
	},
	{
		"H23 a handover overtakes a queued withdrawal", "ownership.TestWithdrawalThatRacesWithHandoverKeepsEventOfHolder",
		replaceText("protocol/ownership", "unverified == nil ||", "unverified != nil &&"),
	},
	{
		"H23 a withdrawal needs a membership", "core.TestWithdrawalOutsideMembershipReachesRecord",
		replaceText("protocol/core", "owner.process.WithdrawHandle(key, token)", "owner.process.EndUnverified(key, token, 1)"),
	},
	{
		"H23 an acquire runs while a close may be hidden", "resp.TestAcquiresAfterPauseAreRefusedWhileMemoryLimitHidesClose",
		forceFalse("frontend/resp", "!s.mayReadAhead()"),
	},
	{
		"H21 a restored token is not reported", "ownership.TestRestoredTokenIsReportedToItsProcess",
		forceFalse("protocol/ownership", "process != previous"),
	},
	{
		"H21 a provisional token is reported", "ownership.TestFailedAcquireLeavesHandleAndCausesNoEvent",
		skipStatement("protocol/ownership", "token = tokenState{}"),
	},
	{
		"H22 a token is restored after the changes of its successor", "ownership.TestFailedAcquireWhoseChangesCommittedFencesAndCanBeRetried",
		skipStatement("protocol/ownership#executeAcquire", "p.latest.finalizeReplacements()"),
	},
	{
		"H22 a token is restored after its refusal", "ownership.TestRaceConditionMeetsProvisionalTokenOfAbsentProcess",
		replaceText("protocol/ownership", "p.latest.finalizeReplacements()\n\t\tp.markChanged()", "p.markChanged()"),
	},
	{
		"H22 a refusal does not wait for a present process", "ownership.TestRaceConditionMeetsProvisionalTokenOfPresentProcess",
		skipStatement("protocol/ownership#refuseAcquire", "return errProvisionalToken"),
	},
	{
		"H22 an acquire fails before a present process has decided", "ownership.TestStaleAcquireIsFencedAfterAbortedAcquireHasMovedRecord",
		forceFalse("protocol/ownership", "l.postponeAcquire(p, j.task)"),
	},
	{
		"H22 later requests overtake a postponed acquire", "ownership.TestPostponedAcquireKeepsOrderOfLaterRequests",
		replaceText("protocol/ownership#postponeAcquire", "j.task != nil &&", "false &&"),
	},
	{
		"H22 an expiry after the session's end names the withdrawn token", "ownership.TestExpiryAfterFinalWithdrawalNamesTokenOfHolder",
		replaceText("protocol/ownership", "ExpiryToken: token.ExpiryToken,", ""),
	},
	{
		"H22 a draining process never decides on its token", "ownership.TestDrainingProcessDecidesOnProvisionalTokenOfEndedHandle",
		skipStatement("protocol/ownership", "l.detachDrainedToken(message.Key)"),
	},
	{
		"H22 a restarted node awaits a process that has left", "membership.TestRestartedNodeKnowsOfEarlierDeparture",
		replaceText("protocol/membership", "d.coordinator.state.Exits", "nil"),
	},
	{
		"H22 a resume overrules an absent process", "ownership.TestRaceResumeMeetsProvisionalTokenOfAbsentProcess",
		forceFalse("protocol/ownership", "l.mayHolderBePaused(p)"),
	},
	{
		"H22 a low generation makes the refusal of a token final", "ownership.TestRaceConditionMeetsProvisionalTokenOfPresentProcess",
		skipStatement("protocol/ownership", "generation = 0"),
	},
	{
		"H22 a withdrawal causes the event of a released token", "ownership.TestRaceReplacedTokenIsReleasedAroundWithdrawal",
		skipStatement("protocol/ownership", "l.releaseReplacedToken(p, token, isAbandoned)"),
	},
	{
		"N6 an outage uses up the period of a detached token", "ownership.TestOutageRestartsGracePeriod simulator.TestGracePeriodsOutlastOutages",
		replaceText("protocol/ownership", "l.restartPeriods(p); ", ""),
	},
	{
		"N6 an outage counts as an absence", "presence.TestGapIsOutageUnlessLeaderKnowsBetter",
		replaceText("model/presence", "t.GetAcquirableSince(partition))", "0)"),
	},
	{
		"N6 an outage uses up the idle timeout of a session", "ownership.TestOutageRestartsIdleTimeoutOnlyOfLiveToken",
		skipStatement("protocol/ownership", "l.setRecord(p, current.WithIdleStart(idleStart))"),
	},
	{
		"N6 a token ends as an outage begins", "ownership.TestOutageRestartsGracePeriod",
		forceTrue("protocol/ownership#getEarliestStart", "l.host.HasLease(l.now)"),
	},
	{
		"N6 hung reads use up the grace period", "ownership.TestSlowLoadRestartsGracePeriod",
		replaceText("protocol/ownership", "l.getStallEnd(p)", "0"),
	},
	{
		"N6 a backlog of hints is an outage", "simulator.TestBacklogOfWillsRestartsNoGracePeriod",
		replaceText("protocol/ownership", "if endedAt == 0 {", "if isOverdue { return l.now.UnixMilli() }; if endedAt == 0 {"),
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
		skipStatement("model/presence", "updated.acquirability.installMap(next, true)"),
	},
	{
		"N6 the restart of one node is an outage", "simulator.TestGracePeriodsEndOnTimeDuringRoll",
		skipStatement("protocol/membership", "return since"),
	},
}
