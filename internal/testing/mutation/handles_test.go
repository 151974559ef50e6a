package mutation

// handleMutations remove rules H1 to H13.
var handleMutations = []mutation{
	{
		"H1 a tombstone drops its token", "owner.TestTokenOutlastsMovesDeletionAndExpiry",
		replaceText("protocol/session", "return min(t.GraceDeadline", "if !contents.Exists() { return 0 }; return min(t.GraceDeadline"),
	},
	{
		"H1 a resumed handle writes under its token", "owner.TestRaceLockIsTakenDuringExpulsion",
		replaceText("protocol/owner", "t.stats.ResumedHandles++", "e.sequence = resumed.token"),
	},
	{
		"H1 a deletion removes a session's idle timeout", "record.TestIdleTimeoutOutlastsContentsDuringSession",
		replaceText("model/record", "!e.exists() && !e.context.HasHandle", "!e.exists()"),
	},
	{
		"H2 an acquire returns before its token commits", "owner.TestAcquireReturnsAfterItsTokenCommits",
		replaceText("protocol/owner", "case p.isDirty:", "case p.isDirty && !j.isAcquire():"),
	},
	{
		"H2 a failed change ends the previous token", "owner.TestRaceChangeOfAcquireFails",
		replaceText("protocol/owner", "hasFailure(acquire.Results) {", "hasFailure(acquire.Results) { shard.sessions.endToken(p, clientapi.TakenOver)"),
	},
	{
		"H2 a refused acquire counts as holding the record", "owner.TestRaceRefusedAcquireLoadsIdleRecord",
		replaceText("protocol/owner", "Held: session.IsAttached(p.latest.holder)", "Held: p.entry.isHeld()"),
	},
	{
		"H3 the owner hands over without a check", "owner.TestConditionalAcquireLeavesLaterHolderUndisturbed",
		replaceText("protocol/owner", "CheckAcquire(message.Condition,", "CheckAcquire(clientapi.Condition{},"),
	},
	{
		"H3 the new owner does not check again", "owner.TestRaceReleaseCommitsBetweenTransferAndHandover",
		replaceText("protocol/owner#executeAcquire", "CheckAcquire(acquire.Condition,", "CheckAcquire(clientapi.Condition{},"),
	},
	{
		"H3 a written token is reported as not applied", "owner.TestConditionalAcquireThatTimesOutAfterItsWriteIsUnknown",
		replaceText("protocol/owner#executeAcquire", "t.inDoubt = true", "t.inDoubt = len(request.GetOperations()) > 0"),
	},
	{
		"H4 a refusal does not wait for the write-back", "owner.TestRaceLoadSeesUncommittedTokenAndIsAbandoned",
		replaceText("protocol/owner", "case p.isDirty:", "case p.isDirty && j.err == nil:"),
	},
	{
		"H4 the owner refuses on uncommitted state", "owner.TestRaceReleaseCommitsBetweenTransferAndHandover",
		replaceText("protocol/owner#checkTransfer", "e.getCommittedMetadata()", "e.pipeline.latest.getMetadata()"),
	},
	{
		"H4 an owner without a lease fences a newer token", "owner.TestRaceOwnerWithoutLeaseSeesNewerToken",
		forceFalse("protocol/owner", "!shard.verifyTokenIsUnissued(e, message.Condition.Token)"),
	},
	{
		"H5 a retry is fenced by its first attempt", "owner.TestRaceConditionalAcquireLosesItsReply",
		skipStatement("protocol/owner", "token.Retried = acquire.Condition"),
	},
	{
		"H5 another client counts as a retry", "owner.TestRaceConditionalAcquireLosesItsReply",
		forceTrue("protocol/session", "condition.ClientID == t.Retried.ClientID"),
	},
	{
		"H5 an earlier attempt replaces a later one", "owner.TestRaceFirstAttemptArrivesAfterRetry",
		forceTrue("protocol/session", "condition.Attempt > t.Retried.Attempt"),
	},
	{
		"H6 a resume has no condition", "owner.TestRaceReporterCrashesAfterItsCommit",
		replaceText("protocol/owner", "Condition: clientapi.Condition{Token: h.token}, ", ""),
	},
	{
		"H6 a handle has two resumes in flight", "owner.TestRaceSweepAndFirstUseCoincide",
		replaceText("protocol/owner", "return h.resume != nil || ", "return "),
	},
	{
		"H6 any failure of a resume ends the handle", "owner.TestRaceSecondExpulsionDuringResume",
		replaceText("protocol/owner#queueResume", "shard.handles.sweep.awaitReport(h, shard.now.Monotonic)", "shard.handles.endLocalHandle(h.key, h.token, clientapi.Expired)"),
	},
	{
		"H6 a resume drops the fields of a retry", "owner.TestResumeKeepsRetryFields",
		replaceText("protocol/owner", "token.GraceDeadline, token.SuspendedIdleTimeout = 0, 0", "token = session.Token{Token: token.Token, Options: token.Options}"),
	},
	{
		"H6 the sweep gives up after a timeout", "owner.TestSweepRepeatsResumeThatFailsAfterItsCallTimedOut",
		skipStatement("protocol/owner#queueResume", "shard.handles.sweep.awaitReport(h, shard.now.Monotonic)"),
	},
	{
		"H6 a node that is expelled while draining keeps its handles", "owner.TestDrainSpreadsUnverifiedHandles",
		forceFalse("protocol/owner#ExpireHandles", "p.drain != nil"),
	},
	{
		"H7 a call with a request id does not wait", "owner.TestRaceRequestIDWithUnverifiedToken",
		replaceText("protocol/owner", "waiting.request.GetAction() != clientapi.Execute {", `waiting.request.GetAction() != clientapi.Execute || waiting.request.GetRequestID() != "" {`),
	},
	{
		"H7 a call between incarnations is fenced", "core.TestHandleWaitsBetweenIncarnations",
		forceTrue("protocol/core", "!p.hasHandle(request)"),
	},
	{
		"H7 a read is repeated after a later request", "owner.TestOvertakenReadIsNotRepeated",
		forceTrue("protocol/owner", "!isOvertaken"),
	},
	{
		"H8 a write in flight is replayed", "owner.TestRaceWriteIsOnOneVoterAtExpulsion",
		forceFalse("protocol/owner#Close", "t.inDoubt"),
	},
	{
		"H8 an acquire in flight is replayed", "owner.TestAcquireInFlightIsNotReplayed",
		replaceText("protocol/owner#executeAcquire", "t.inDoubt = true", "t.inDoubt = len(request.GetOperations()) > 0 || acquire.Condition.Token != 0"),
	},
	{
		"H8 a node's own copy completes its load", "replication.TestLoadIsNotAnsweredByItsOwnNodeAlone",
		forceFalse("protocol/replication", "c.awaitsOtherNode(load)"),
	},
	{
		"H8 a node without a lease sends a write at once", "owner.TestWriteAfterPauseWaitsForNextIncarnation",
		skipStatement("protocol/owner", "shard.holdWriteWithoutLease(p, j.task)"),
	},
	{
		"H9 every owner restarts the grace period", "owner.TestGracePeriodStartsOnce",
		replaceText("protocol/session", "evidence.getEarliestStart(gracePeriod, c)", "max(evidence.getEarliestStart(gracePeriod, c), c.Now)"),
	},
	{
		"H10 a cancelled release is reported as not applied", "owner.TestCancelledReleaseHasUnknownOutcome",
		replaceText("protocol/owner#executeTask", "return newFencedError(request)\n\t\t}", "return newFencedError(request)\n\t\t}\n\t\tt.inDoubt = false"),
	},
	{
		"H10 a failed release leaves its handle", "owner.TestReleaseThatFailsInQueueEndsHandle",
		forceFalse("protocol/owner#failTask", "shard.handles.endLocalHandle(request.Key, request.GetToken(), clientapi.Released)"),
	},
	{
		"H10 a release only ends the handle", "owner.TestRaceConditionalAcquireFollowsRelease",
		replaceText("protocol/owner", "s.endToken(p, clientapi.Released)", "s.handles.endLocalHandle(p.entry.key, token, clientapi.Released)"),
	},
	{
		"H10 a release ends any token", "owner.TestReleaseRunsAtAnyOwner",
		forceFalse("protocol/owner", "last.Token != token"),
	},
	{
		"H10 the idle expiry leaves the token", "owner.TestRaceIdleExpiryPrecedesResume",
		replaceText("protocol/session", "contents.IdleExpiresAt(), ", ""),
	},
	{
		"H11 an event is delivered before its commit", "owner.TestRaceEventMissesQuorumBeforeResume",
		replaceText("protocol/owner", "id clientapi.EventID, data string) {", "id clientapi.EventID, data string) { defer func() { s.router.MarkCommitted(p.entry.key); s.router.Tick(s.now.Monotonic) }()"),
	},
	{
		"H11 a release causes an event", "owner.TestReleaseAndTakeoverCauseNoEvent",
		forceTrue("protocol/owner", "reason != clientapi.Released"),
	},
	{
		"H11 a new owner does not repeat the events", "owner.TestRaceEventPrecedesDeletionAcquireAndCrash",
		forceFalse("protocol/owner", "!s.router.HasEvent(p.entry.key, event.ID)"),
	},
	{
		"H11 voters do not see a pending event", "owner.TestEventIsRepeatedUntilAcknowledged",
		replaceText("protocol/session", "versioned.EncodeEventOwner(uint64(owner))", "0"),
	},
	{
		"H12 only the first voter hints", "replication.TestOtherVotersHintIfFirstMissedWrite",
		replaceText("protocol/replication", "return s.voter.convertRounds(fallbackDelayRounds)", "return presence.Never"),
	},
	{
		"H12 no voter hints at a tombstone", "replication.TestTombstoneWithHolderIsHintedAndNotPurged simulator.TestSessionsOfAbsentNodeExpire",
		replaceText("protocol/replication", "checkAt := s.getDetachTime", "if header.Tombstone { return presence.Never }; checkAt := s.getDetachTime"),
	},
	{
		"H13 a tombstone with a token is purged", "replication.TestTombstoneWithHolderIsHintedAndNotPurged",
		forceTrue("protocol/replication", "header.Holder == 0"),
	},
	{
		"H7 a skipped request runs in the next incarnation", "owner.TestRaceExpulsionFollowsSkippedWrite",
		forceFalse("protocol/owner#takeUnappliedRequests", "t.isSkipped"),
	},
	{
		"H7 the end of a turn overtakes its resume", "owner.TestEndOfTurnDoesNotOvertakeItsResume",
		forceTrue("protocol/owner", "!origins.handles.awaitsHandle(t)"),
	},
	{
		"H6 a fast clock shortens the grace period", "core.TestHandleWaitsBetweenIncarnations",
		replaceText("protocol/owner", "*c.MaxClockDrift", "*0"),
	},
	{
		"H2 a contender aborts an acquire's slow commit", "owner.TestTransferWaitsForSlowFirstCommit",
		replaceText("protocol/owner#handleTransfer", "shard.config.DeferredTransferTimeout", "shard.config.HandoverTimeout"),
	},
}
