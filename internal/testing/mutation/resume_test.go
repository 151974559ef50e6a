package mutation

// resumeMutations remove rules H17 to H20, and let an overload delay resumes (B2).
var resumeMutations = []mutation{
	{
		"B2 a resume waits behind new acquires", "ownership.TestHandlesResumeWhileOtherWindowsAreFull",
		forceFalse("protocol/ownership", "r.getResumed() != nil"),
	},
	{
		"B2 a first write waits behind other writes", "ownership.TestOnlyFirstWriteAfterAcquirePassesBacklog",
		forceFalse("protocol/ownership", "h.awaitsFirstWrite"),
	},
	{
		"B2 a read takes the position of a first write", "ownership.TestOnlyFirstWriteAfterAcquirePassesBacklog",
		replaceText("protocol/ownership", "p.entry.handle.awaitsFirstWrite && !record.AreReadOnly(request.GetOperations())", "p.entry.handle.awaitsFirstWrite"),
	},
	{
		"B2 an acquire waits with an earlier write of its key", "ownership.TestAcquirePassesBacklogWithEarlierWriteOfItsKey",
		forceFalse("protocol/ownership", "newest.request.GetAction() == clientapi.Acquire"),
	},
	{
		"B5 a first write waits for congested voters", "ownership.TestFirstWriteRunsWhileItsQuorumIsCongested",
		forceTrue("protocol/ownership", "class == admission.Writes"),
	},
	{
		"H7 a call misses the failure of its resume", "ownership.TestCallNeedsNoTicksUntilItsResumeFails",
		skipStatement("protocol/ownership", "l.handles.unverified.changed = append(l.handles.unverified.changed, h)"),
	},
	{
		"B2 the windows of resumes narrow", "ownership.TestSlowResumesKeepTheirWindows",
		forceFalse("protocol/admission", "target == 0"),
	},
	{
		"H17 there is no sweep", "ownership.TestSweepIsPacedUnlessTokensMayBeDetached",
		forceFalse("protocol/ownership", "len(s.paced) > 0"),
	},
	{
		"H17 a detached token waits for the sweep", "ownership.TestSweepIsPacedUnlessTokensMayBeDetached",
		forceFalse("protocol/ownership", "absence >= h.absenceLimit"),
	},
	{
		"H17 every handle resumes at once", "ownership.TestSweepIsPacedUnlessTokensMayBeDetached",
		forceTrue("protocol/ownership", "absence >= h.absenceLimit"),
	},
	{
		"H17 a handle expires on a member", "simulator.TestHandleOfMemberOutlastsOutageOfItsPartition",
		replaceText("protocol/core", "if owner.layer == nil {\n\t\towner.process", "{\n\t\towner.process"),
	},
	{
		"H17 a resume has the timeout of a request", "ownership.TestResumeOutlastsTheCallThatBeganIt",
		replaceText("protocol/ownership#queueResume", "clientapi.MaxDuration", "0"),
	},
	{
		"H17 a first write needs a second commit", "ownership.TestFirstWritesShareCommitOfResume",
		skipStatement("protocol/ownership", "l.shareResumeCommit(p, j.task.request.getResumed())"),
	},
	{
		"H17 a release fences the calls that follow a resume", "ownership.TestReleaseDoesNotFenceCallsThatFollowResume",
		forceTrue("protocol/ownership", "!l.handles.isResuming(l.entries.findServing(request.Key), request.GetToken())"),
	},
	{
		"H18 the token of an unverified handle is not queued", "ownership.TestRaceTokenLosesItsHandleAroundExpulsion",
		skipStatement("protocol/ownership", "p.queueDetachment(key, makeDetachment(h.Handle))"),
	},
	{
		"H18 the queue ends with its incarnation", "ownership.TestRaceTokenLosesItsHandleAroundExpulsion",
		replaceText("protocol/ownership", "return unapplied\n}\n\n// takeUnapplied", "l.process.detachQueue = nil; return unapplied\n}\n\n//"),
	},
	{
		"H18 the token of a current handle is not queued", "ownership.TestRaceOwnerAbandonsUncommittedRelease",
		skipStatement("protocol/ownership", "t.process.queueDetachment(e.key, detached)"),
	},
	{
		"H18 a detachment ignores its token", "ownership.TestRaceDetachmentOfFailedAcquireMeetsOlderToken",
		replaceText("protocol/ownership", "l.sessions.detachToken(p, payload.detachment)", "l.sessions.detachToken(p, lookup.Detachment{Token: p.latest.getToken().Token})"),
	},
	{
		"H18 a detachment is sent once", "ownership.TestDetachmentIsRepeatedUntilAnswered",
		forceFalse("protocol/ownership#addDetachmentTask", "err != nil"),
	},
	{
		"H19 an ended token only starts a resume", "ownership.TestReportOfEndedTokenEndsHandleWithoutResume",
		forceFalse("protocol/ownership", "message.EndReason != clientapi.NotLost"),
	},
	{
		"H19 a report is sent once", "ownership.TestLostReportIsRepeatedEvenToOwnProcess",
		skipStatement("protocol/ownership", "r.sendReport(next.entry, next.process)"),
	},
	{
		"H19 kept reports precede the answer to a marker", "ownership.TestRaceRecordChangesDuringAbsence",
		forceTrue("protocol/ownership", "r.host.HasConsumed(member.Incarnation, b.sentAt)"),
	},
	{
		"H19 reports for an absent process are dropped", "ownership.TestRaceRecordChangesDuringAbsence",
		forceTrue("protocol/ownership", "r.now.Monotonic >= b.expiresAt"),
	},
	{
		"H19 an owner with nothing to commit does not report", "ownership.TestRaceLookupOfFailedAcquireFollowsItsRetry",
		skipStatement("protocol/ownership", "l.tokenReporter.reportToken(e.pipeline)"),
	},
	{
		"H19 a loader does not report", "ownership.TestRaceRecordChangesDuringAbsence",
		skipStatement("protocol/ownership", "p.unreportedProcess, p.unreportedLimit = session.DecodeAttachment(copied.Holder)"),
	},
	{
		"H19 a higher token only starts a resume", "ownership.TestReportEndsReplacedHandleWithoutResume",
		forceFalse("protocol/ownership", "message.Token > h.token"),
	},
	{
		"H19 a lower token ends a handle", "ownership.TestRaceReportOfOlderTokenFollowsExpulsion",
		replaceText("protocol/ownership", "message.Token > h.token", "message.Token != h.token"),
	},
	{
		"H19 a report starts no resume", "ownership.TestRaceLookupOfFailedAcquireFollowsItsRetry",
		skipStatement("protocol/ownership#handleTokenReport", "t.sweep.expedite(h)"),
	},
	{
		"H20 a transfer ends the handle", "ownership.TestRaceLookupOfFailedAcquireFollowsItsRetry ownership.TestCancelledAcquireLeavesHandleAndCausesNoEvent",
		replaceText("protocol/ownership#stopServing", "l.runQueuedJobs(e)", "l.runQueuedJobs(e); l.handles.revokeHandle(e, 1)"),
	},
	{
		"H20 a transfer fences the calls that the owner has accepted", "ownership.TestRaceTransferFindsQueuedCall",
		replaceText("protocol/ownership#stopServing", "l.runQueuedJobs(e)", "l.runQueuedJobs(e); l.handles.suspendHandle(e)"),
	},
	{
		"H20 a call on a leaving record is fenced", "ownership.TestRaceTransferFindsQueuedCall",
		forceFalse("protocol/ownership#awaitsHandle", "!e.isServing()"),
	},
	{
		"H20 a call does not await the report", "ownership.TestReportEndsReplacedHandleWithoutResume",
		forceFalse("protocol/ownership#awaitResume", "h.recordLeftAt != 0"),
	},
	{
		"H20 an idle handle awaits its report for ever", "ownership.TestDepartureOfAnotherNodeEndsNoWaitForReport",
		skipStatement("protocol/ownership", "s.expedite(next.handle)"),
	},
	{
		"H17 the memory limit counts unverified handles twice", "ownership.TestUnverifiedHandleCountsOnceTowardsMemoryLimit",
		replaceText("protocol/ownership", "recordBytes: e.estimateSize()", "recordBytes: 2 * e.estimateSize()"),
	},
	{
		"H17 the memory limit omits unverified handles", "ownership.TestUnverifiedHandlesCountTowardsMemoryLimit",
		replaceText("protocol/ownership", " + m.unverified.recordBytes", ""),
	},
	{
		"H17 a locate asks only the owner", "ownership.TestLocateFindsUnverifiedHandle",
		forceFalse("protocol/ownership", "member.GetProcess() != member.Incarnation"),
	},
	{
		"H19 the sweep ignores the departure of a reporter", "ownership.TestNoticesOutlastTheirReporter",
		forceFalse("protocol/ownership", "countDepartures(previous, next) > 0"),
	},
}
