package mutation

// handleMutations remove rules H1 to H13.
var handleMutations = []mutation{
	{
		"H1 a tombstone drops its token", "ownership.TestTokenOutlastsMovesDeletionAndExpiry",
		replaceText("protocol/session", "return min(t.GraceDeadline", "if !contents.Exists() { return 0 }; return min(t.GraceDeadline"),
	},
	{
		"H1 a resumed handle writes under its token", "ownership.TestRaceLockIsTakenDuringExpulsion",
		replaceText("protocol/ownership", "t.stats.ResumedHandles++", "e.sequence = resumed.token"),
	},
	{
		"H1 a deletion removes a session's idle timeout", "record.TestIdleTimeoutOutlastsContentsDuringSession",
		replaceText("model/record", "!e.exists() && !e.context.HasHandle", "!e.exists()"),
	},
	{
		"H2 an acquire returns before its token commits", "ownership.TestAcquireReturnsAfterItsTokenCommits",
		replaceText("protocol/ownership", "case p.isDirty:", "case p.isDirty && !j.isAcquire():"),
	},
	{
		"H2 a failed change ends the previous token", "ownership.TestRaceChangeOfAcquireFails",
		replaceText("protocol/ownership", "hasFailure(acquire.Results) {", "hasFailure(acquire.Results) { l.sessions.endToken(p, clientapi.TakenOver)"),
	},
	{
		"H2 a refused acquire counts as holding the record", "ownership.TestRaceRefusedAcquireLoadsIdleRecord",
		replaceText("protocol/ownership", "Held: session.IsAttached(p.latest.holder)", "Held: p.entry.isHeld()"),
	},
	{
		"H3 the owner hands over without a check", "ownership.TestConditionalAcquireLeavesLaterHolderUndisturbed",
		replaceText("protocol/ownership", "CheckAcquire(message.Condition,", "CheckAcquire(clientapi.Condition{},"),
	},
	{
		"H3 the new owner does not check again", "ownership.TestRaceReleaseCommitsBetweenTransferAndHandover",
		replaceText("protocol/ownership#executeAcquire", "CheckAcquire(acquire.Condition,", "CheckAcquire(clientapi.Condition{},"),
	},
	{
		"H3 a written token is reported as not applied", "ownership.TestConditionalAcquireThatTimesOutAfterItsWriteIsUnknown",
		replaceText("protocol/ownership#executeAcquire", "t.inDoubt = true", "t.inDoubt = len(request.GetOperations()) > 0"),
	},
	{
		"H4 a refusal does not wait for the write-back", "ownership.TestRaceLoadSeesUncommittedTokenAndIsAbandoned",
		replaceText("protocol/ownership", "case p.isDirty:", "case p.isDirty && j.err == nil:"),
	},
	{
		"H4 the owner refuses on uncommitted state", "ownership.TestRaceReleaseCommitsBetweenTransferAndHandover",
		replaceText("protocol/ownership#checkTransfer", "newState(new(e.getCommitted()))", "e.pipeline.latest"),
	},
	{
		"H4 an owner without a lease fences a newer token", "ownership.TestRaceOwnerWithoutLeaseSeesNewerToken",
		forceFalse("protocol/ownership", "!l.disproveToken(e, message.Condition.Token)"),
	},
	{
		"H5 a retry is fenced by its first attempt", "ownership.TestRaceConditionalAcquireLosesItsReply",
		skipStatement("protocol/ownership", "token.Retried = acquire.Condition"),
	},
	{
		"H5 another client counts as a retry", "ownership.TestRaceConditionalAcquireLosesItsReply",
		forceTrue("protocol/session", "condition.ClientID == t.Retried.ClientID"),
	},
	{
		"H5 an earlier attempt replaces a later one", "ownership.TestRaceFirstAttemptArrivesAfterRetry",
		forceTrue("protocol/session", "condition.Attempt > t.Retried.Attempt"),
	},
	{
		"H6 a resume has no condition", "ownership.TestRaceReporterCrashesAfterItsCommit",
		replaceText("protocol/ownership", "Condition: clientapi.Condition{Token: h.token}, ", ""),
	},
	{
		"H6 a handle has two resumes in flight", "ownership.TestRaceSweepAndFirstUseCoincide",
		replaceText("protocol/ownership", "return h.resume != nil || ", "return "),
	},
	{
		"H6 any failure of a resume ends the handle", "ownership.TestRaceSecondExpulsionDuringResume",
		replaceText("protocol/ownership#queueResume", "l.handles.sweep.awaitReport(h, l.now.Monotonic)", "l.handles.endLocalHandle(h.key, h.token, clientapi.Expired)"),
	},
	{
		"H6 a resume drops the fields of a retry", "ownership.TestResumeKeepsRetryFields",
		replaceText("protocol/ownership", "token.GraceDeadline, token.SuspendedIdleTimeout = 0, 0", "token = session.Token{Token: token.Token, Options: token.Options}"),
	},
	{
		"H6 the sweep gives up after a timeout", "ownership.TestSweepRepeatsResumeThatFailsAfterItsCallTimedOut",
		skipStatement("protocol/ownership#queueResume", "l.handles.sweep.awaitReport(h, l.now.Monotonic)"),
	},
	{
		"H6 a node that is expelled while draining keeps its handles", "ownership.TestDrainSpreadsUnverifiedHandles",
		forceFalse("protocol/ownership#ExpireHandles", "p.drain != nil"),
	},
	{
		"H7 a call with a request id does not wait", "ownership.TestRaceRequestIDWithUnverifiedToken",
		replaceText("protocol/ownership", "waiting.request.GetAction() != clientapi.Execute {", `waiting.request.GetAction() != clientapi.Execute || waiting.request.GetRequestID() != "" {`),
	},
	{
		"H7 a call between incarnations is fenced", "core.TestHandleWaitsBetweenIncarnations",
		forceTrue("protocol/core", "!p.hasHandle(request)"),
	},
	{
		"H7 a read is repeated after a later request", "ownership.TestOvertakenReadIsNotRepeated",
		forceTrue("protocol/ownership", "!isOvertaken"),
	},
	{
		"H8 a write in flight is replayed", "ownership.TestRaceWriteIsOnOneVoterAtExpulsion",
		forceFalse("protocol/ownership#Close", "t.inDoubt"),
	},
	{
		"H8 an acquire in flight is replayed", "ownership.TestAcquireInFlightIsNotReplayed",
		replaceText("protocol/ownership#executeAcquire", "t.inDoubt = true", "t.inDoubt = len(request.GetOperations()) > 0 || acquire.Condition.Token != 0"),
	},
	{
		"H8 a node without a lease sends a write at once", "ownership.TestWriteAfterPauseWaitsForNextIncarnation",
		skipStatement("protocol/ownership", "l.holdWriteWithoutLease(p, j.task)"),
	},
	{
		"H9 every owner restarts the grace period", "ownership.TestGracePeriodStartsOnce",
		replaceText("protocol/session", "evidence.getEarliestStart(gracePeriod, c)", "max(evidence.getEarliestStart(gracePeriod, c), c.Now)"),
	},
	{
		"H10 a cancelled release is reported as not applied", "ownership.TestCancelledReleaseHasUnknownOutcome",
		replaceText("protocol/ownership#executeTask", "return newFencedError(request)\n\t\t}", "return newFencedError(request)\n\t\t}\n\t\tt.inDoubt = false"),
	},
	{
		"H10 a failed release leaves its handle", "ownership.TestReleaseThatFailsInQueueEndsHandle",
		forceFalse("protocol/ownership#failTask", "l.handles.endLocalHandle(request.Key, request.GetToken(), clientapi.Released)"),
	},
	{
		"H10 a release only ends the handle", "ownership.TestRaceConditionalAcquireFollowsRelease",
		replaceText("protocol/ownership", "s.endToken(p, clientapi.Released)", "s.handles.endLocalHandle(p.entry.key, token, clientapi.Released)"),
	},
	{
		"H10 a release ends any token", "ownership.TestReleaseRunsAtAnyOwner",
		forceFalse("protocol/ownership", "last.Token != token"),
	},
	{
		"H10 the idle expiry leaves the token", "ownership.TestRaceIdleExpiryPrecedesResume",
		replaceText("protocol/session", "contents.IdleExpiresAt(), ", ""),
	},
	{
		"H11 an event is delivered before its commit", "ownership.TestRaceEventMissesQuorumBeforeResume",
		replaceText("protocol/ownership", "id clientapi.EventID, data string) {", "id clientapi.EventID, data string) { defer func() { s.router.MarkCommitted(p.entry.key); s.router.Tick(s.now.Monotonic) }()"),
	},
	{
		"H11 a release causes an event", "ownership.TestReleaseAndTakeoverCauseNoEvent",
		forceTrue("protocol/ownership", "reason != clientapi.Released"),
	},
	{
		"H11 a new owner does not repeat the events", "ownership.TestRaceEventPrecedesDeletionAcquireAndCrash",
		forceFalse("protocol/ownership", "!s.router.HasEvent(p.entry.key, event.ID)"),
	},
	{
		"H11 voters do not see a pending event", "ownership.TestEventIsRepeatedUntilAcknowledged",
		replaceText("protocol/session", "versioned.EncodeEventOwner(uint64(owner))", "0"),
	},
	{
		"H12 only the first voter hints", "replication.TestOtherVotersHintIfFirstMissedWrite",
		replaceText("protocol/replication", "return v.convertRounds(fallbackDelayRounds)", "return presence.Never"),
	},
	{
		"H12 no voter hints at a tombstone", "replication.TestTombstoneWithHolderIsHintedAndNotPurged simulator.TestSessionsOfAbsentNodeExpire",
		replaceText("protocol/replication", "checkAt := v.getDetachTime", "if header.Tombstone { return presence.Never }; checkAt := v.getDetachTime"),
	},
	{
		"H13 a tombstone with a token is purged", "replication.TestTombstoneWithHolderIsHintedAndNotPurged",
		forceTrue("protocol/replication", "header.Holder == 0"),
	},
	{
		"H7 a skipped request runs in the next incarnation", "ownership.TestRaceExpulsionFollowsSkippedWrite",
		forceFalse("protocol/ownership#takeUnappliedRequests", "t.isSkipped"),
	},
	{
		"H7 the end of a turn overtakes its resume", "ownership.TestEndOfTurnDoesNotOvertakeItsResume",
		forceTrue("protocol/ownership", "!origins.handles.awaitsHandle(t)"),
	},
	{
		"H6 a fast clock shortens the grace period", "core.TestHandleWaitsBetweenIncarnations",
		replaceText("protocol/ownership", "*c.MaxClockDrift", "*0"),
	},
	{
		"H2 a contender aborts an acquire's slow commit", "ownership.TestTransferWaitsForSlowFirstCommit",
		replaceText("protocol/ownership#handleTransfer", "l.config.DeferredTransferTimeout", "l.config.HandoverTimeout"),
	},
}
