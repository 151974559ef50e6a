package mutation

// resumeMutations remove rules H17 to H20, and let an overload delay resumes (B2).
var resumeMutations = []mutation{
	{
		"H26 a handle is not found until it is listed", "owner.TestHandlesOfFormerIncarnationCountBeforeTheyAreListed",
		skipStatement("protocol/owner#findKey", "u.listEntry(former, e)"),
	},
	{
		"H26 the sweep misses the handles that are listed later", "owner.TestHandlesOfFormerIncarnationCountBeforeTheyAreListed",
		skipStatement("protocol/owner", "u.unscheduled = append(u.unscheduled, h)"),
	},
	{
		"H26 a load reuses a kept copy of any version", "replication.TestLoadReusesKeptCopyOnlyIfItsVersionIsTheHighest",
		replaceText("protocol/replication", "!reply.Found || reply.Copy.Version != reply.Kept", "!reply.Found || r.kept == nil"),
	},
	{
		"H26 a voter omits a value that the owner has not kept", "replication.TestLoadReusesKeptCopyOnlyIfItsVersionIsTheHighest",
		replaceText("protocol/replication", "held.Version == message.Kept", "held.Version.Sequence == message.Kept.Sequence"),
	},
	{
		"H26 an expulsion keeps no copy", "owner.TestResumeOffersKeptCopyAndThenDropsIt",
		skipStatement("protocol/owner", "h.kept = new(e.getCommitted())"),
	},
	{
		"B2 a resume waits behind new acquires", "owner.TestHandlesResumeWhileOtherWindowsAreFull",
		forceFalse("protocol/owner", "r.getResumed() != nil"),
	},
	{
		"B2 a first write waits behind other writes", "owner.TestOnlyFirstWriteAfterAcquirePassesBacklog",
		forceFalse("protocol/owner", "e.handle.hasFlag(awaitsFirstWriteFlag) && e.handle.token == request.GetToken()"),
	},
	{
		"B2 a read takes the position of a first write", "owner.TestOnlyFirstWriteAfterAcquirePassesBacklog",
		replaceText("protocol/owner", "p.entry.handle.hasFlag(awaitsFirstWriteFlag) && !record.AreReadOnly(request.GetOperations())", "p.entry.handle.hasFlag(awaitsFirstWriteFlag)"),
	},
	{
		"B2 an acquire waits with an earlier write of its key", "owner.TestAcquirePassesBacklogWithEarlierWriteOfItsKey",
		forceFalse("protocol/owner", "newest.isAcquire"),
	},
	{
		"B5 a first write waits for congested voters", "owner.TestFirstWriteRunsWhileItsQuorumIsCongested",
		forceTrue("protocol/owner#admitLocalTasks", "class == admission.Writes"),
	},
	{
		"H7 a call misses the failure of its resume", "owner.TestCallNeedsNoTicksUntilItsResumeFails",
		skipStatement("protocol/owner", "shard.handles.unverified.changed = append(shard.handles.unverified.changed, h)"),
	},
	{
		"B2 the windows of resumes narrow", "owner.TestSlowResumesKeepTheirWindows",
		forceFalse("protocol/admission", "target == 0"),
	},
	{
		"H17 there is no sweep", "owner.TestSweepIsPacedUnlessTokensMayBeDetached",
		forceFalse("protocol/owner", "len(s.paced) > 0"),
	},
	{
		"H17 a detached token waits for the sweep", "owner.TestSweepIsPacedUnlessTokensMayBeDetached",
		forceFalse("protocol/owner", "s.absence >= h.absenceLimit"),
	},
	{
		"H17 every handle resumes at once", "owner.TestSweepIsPacedUnlessTokensMayBeDetached",
		forceTrue("protocol/owner", "s.absence >= h.absenceLimit"),
	},
	{
		"H17 a handle expires on a member", "simulator.TestHandleOfMemberOutlastsOutageOfItsPartition",
		replaceText("protocol/core", "if p.shard == nil {\n\t\tp.process", "{\n\t\tp.process"),
	},
	{
		"H17 a resume has the timeout of a request", "owner.TestResumeOutlastsTheCallThatBeganIt",
		replaceText("protocol/owner#queueResume", "clientapi.MaxDuration", "0"),
	},
	{
		"H17 a first write needs a second commit", "owner.TestFirstWritesShareCommitOfResume",
		skipStatement("protocol/owner", "shard.shareResumeCommit(p, j.task.request.getResumed())"),
	},
	{
		"H17 a release fences the calls that follow a resume", "owner.TestReleaseDoesNotFenceCallsThatFollowResume",
		forceTrue("protocol/owner", "!shard.handles.isResuming(shard.entries.findServing(request.Key), request.GetToken())"),
	},
	{
		"H18 the token of an unverified handle is not queued", "owner.TestRaceTokenLosesItsHandleAroundExpulsion",
		skipStatement("protocol/owner", "p.queueDetachment(key, makeDetachment(h.Handle))"),
	},
	{
		"H18 the queue ends with its incarnation", "owner.TestRaceTokenLosesItsHandleAroundExpulsion",
		replaceText("protocol/owner", "shard.handles.unverified.addFormer(&shard.handles)", "shard.handles.unverified.addFormer(&shard.handles); shard.process.detachQueue = nil"),
	},
	{
		"H18 the token of a current handle is not queued", "owner.TestRaceOwnerAbandonsUncommittedRelease",
		skipStatement("protocol/owner", "t.process.queueDetachment(e.key, makeDetachment(h))"),
	},
	{
		"H18 a detachment ignores its token", "owner.TestRaceDetachmentOfFailedAcquireMeetsOlderToken",
		replaceText("protocol/owner", "shard.sessions.detachToken(p, payload.detachment)", "shard.sessions.detachToken(p, lookup.Detachment{Token: p.latest.getToken().Token})"),
	},
	{
		"H18 a detachment is sent once", "owner.TestDetachmentIsRepeatedUntilAnswered",
		forceFalse("protocol/owner#addDetachmentTask", "err != nil"),
	},
	{
		"H19 an ended token only starts a resume", "owner.TestReportOfEndedTokenEndsHandleWithoutResume",
		forceFalse("protocol/owner", "message.EndReason != clientapi.NotLost"),
	},
	{
		"H19 a report is sent once", "owner.TestLostReportIsRepeatedEvenToOwnProcess",
		skipStatement("protocol/owner", "r.sendReport(next.entry, next.process)"),
	},
	{
		"H19 kept reports precede the answer to a marker", "owner.TestRaceRecordChangesDuringAbsence",
		forceTrue("protocol/owner", "r.host.HasConsumed(member.Incarnation, b.sentAt)"),
	},
	{
		"H19 reports for an absent process are dropped", "owner.TestRaceRecordChangesDuringAbsence",
		forceTrue("protocol/owner", "r.now.Monotonic >= b.expiresAt"),
	},
	{
		"H19 an owner with nothing to commit does not report", "owner.TestRaceLookupOfFailedAcquireFollowsItsRetry",
		skipStatement("protocol/owner", "shard.tokenReporter.reportToken(e.pipeline)"),
	},
	{
		"H19 a loader does not report", "owner.TestRaceRecordChangesDuringAbsence",
		skipStatement("protocol/owner", "p.unreportedProcess, p.unreportedLimit = session.DecodeAttachment(copied.Holder)"),
	},
	{
		"H19 a higher token only starts a resume", "owner.TestReportEndsReplacedHandleWithoutResume",
		forceFalse("protocol/owner", "message.Token > h.token"),
	},
	{
		"H19 a lower token ends a handle", "owner.TestRaceReportOfOlderTokenFollowsExpulsion",
		replaceText("protocol/owner", "message.Token > h.token", "message.Token != h.token"),
	},
	{
		"H19 a report starts no resume", "owner.TestRaceLookupOfFailedAcquireFollowsItsRetry",
		skipStatement("protocol/owner#handleTokenReport", "t.sweep.expedite(h)"),
	},
	{
		"H20 a transfer ends the handle", "owner.TestRaceLookupOfFailedAcquireFollowsItsRetry owner.TestCancelledAcquireLeavesHandleAndCausesNoEvent",
		replaceText("protocol/owner#stopServing", "shard.runQueuedJobs(e)", "shard.runQueuedJobs(e); shard.handles.revokeHandle(e, 1)"),
	},
	{
		"H20 a transfer fences the calls that the owner has accepted", "owner.TestRaceTransferFindsQueuedCall",
		replaceText("protocol/owner#stopServing", "shard.runQueuedJobs(e)", "shard.runQueuedJobs(e); shard.handles.suspendHandle(e)"),
	},
	{
		"H20 a call on a leaving record is fenced", "owner.TestRaceTransferFindsQueuedCall",
		forceFalse("protocol/owner#awaitsHandle", "!e.isServing()"),
	},
	{
		"H20 a call does not await the report", "owner.TestReportEndsReplacedHandleWithoutResume",
		forceFalse("protocol/owner#awaitResume", "h.recordLeftAt != 0"),
	},
	{
		"H20 an idle handle awaits its report for ever", "owner.TestDepartureOfAnotherNodeEndsNoWaitForReport",
		skipStatement("protocol/owner", "s.expedite(next.handle)"),
	},
	{
		"H17 the memory limit counts unverified handles twice", "owner.TestUnverifiedHandleCountsOnceTowardsMemoryLimit",
		replaceText("protocol/owner", "recordBytes: e.estimateSize()", "recordBytes: 2 * e.estimateSize()"),
	},
	{
		"H17 the memory limit omits unverified handles", "owner.TestUnverifiedHandlesCountTowardsMemoryLimit",
		append(replaceText("protocol/owner#getUsedBytes", " + m.unverified.recordBytes", ""), replaceText("protocol/owner#getReservedBytes", " + m.unverified.recordBytes", "")...),
	},
	{
		"H17 a locate asks only the owner", "owner.TestLocateFindsUnverifiedHandle",
		forceFalse("protocol/owner", "member.GetProcess() != member.Incarnation"),
	},
	{
		"H19 the sweep ignores the departure of a reporter", "owner.TestNoticesOutlastTheirReporter",
		forceFalse("protocol/owner", "countDepartures(previous, next) > 0"),
	},
}
