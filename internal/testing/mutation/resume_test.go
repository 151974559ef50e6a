package mutation

// resumeMutations remove rules H17 to H20, and let an overload delay resumes (B2).
var resumeMutations = []mutation{
	{
		"B2 a resume waits behind new acquires", "ownership.TestHandlesResumeWhileOtherWindowsAreFull",
		forceFalse("protocol/ownership/origin.go", "r.resumed != nil"),
	},
	{
		"B2 the windows of resumes narrow", "ownership.TestSlowResumesKeepTheirWindows",
		forceFalse("protocol/admission/window.go", "target == 0"),
	},
	{
		"H17 a resume has the timeout of a request", "ownership.TestResumeOutlastsTheCallThatBeganIt",
		replaceText("protocol/ownership/resume.go", "clientapi.MaxDuration", "0"),
	},
	{
		"H17 a first write needs a second commit", "ownership.TestFirstWritesShareCommitOfResume",
		skipStatement("protocol/ownership/execute.go", "l.shareResumeCommit(p, j.task.request.resumed)"),
	},
	{
		"H17 a release fences the calls that follow a resume", "ownership.TestReleaseDoesNotFenceCallsThatFollowResume",
		forceTrue("protocol/ownership/task.go", "!l.isResuming(l.findServingEntry(request.Key), request.Token)"),
	},
	{
		"H18 the token of a current handle is not queued", "ownership.TestRaceOwnerAbandonsUncommittedRelease",
		skipStatement("protocol/ownership/handle.go", "l.process.queueDetachment(e.key, detachment{Token: token})"),
	},
	{
		"H18 a detachment is sent once", "ownership.TestDetachmentIsRepeatedUntilAnswered",
		forceFalse("protocol/ownership/detach_queue.go", "err != nil"),
	},
	{
		"H19 a higher token only starts a resume", "ownership.TestReportEndsReplacedHandleWithoutResume",
		forceFalse("protocol/ownership/token_report.go", "message.Token > h.token"),
	},
	{
		"H19 a lower token ends a handle", "ownership.TestRaceReportOfOlderTokenFollowsExpulsion",
		replaceText("protocol/ownership/token_report.go", "message.Token > h.token", "message.Token != h.token"),
	},
	{
		"H19 a report starts no resume", "ownership.TestRaceLookupOfFailedAcquireFollowsItsRetry",
		skipStatement("protocol/ownership/token_report.go", "l.resumeSweep.expedite(h)"),
	},
	{
		"H20 a transfer ends the handle", "ownership.TestRaceLookupOfFailedAcquireFollowsItsRetry ownership.TestCancelledAcquireLeavesHandleAndCausesNoEvent",
		replaceText("protocol/ownership/handover.go", "l.runQueuedJobs(e)", "l.runQueuedJobs(e); l.revokeHandle(e, 1)"),
	},
	{
		"H20 a transfer fences the calls that the owner has accepted", "ownership.TestRaceTransferFindsQueuedCall",
		replaceText("protocol/ownership/handover.go", "l.runQueuedJobs(e)", "l.runQueuedJobs(e); l.suspendHandle(e)"),
	},
	{
		"H20 a call on a leaving record is fenced", "ownership.TestRaceTransferFindsQueuedCall",
		forceFalse("protocol/ownership/resume.go", "!e.isServing()"),
	},
	{
		"H20 a call does not await the report", "ownership.TestReportEndsReplacedHandleWithoutResume",
		forceFalse("protocol/ownership/resume.go", "h.recordLeftAt != 0"),
	},
	{
		"H20 an idle handle awaits its report for ever", "ownership.TestRaceAcquirerCrashesAfterHandover",
		skipStatement("protocol/ownership/resume_sweep.go", "s.expedite(next.handle)"),
	},
}
