package mutation

// intakeMutations remove rules B14 to B17 and B19, and the parts of B3 and B7 that they need.
var intakeMutations = []mutation{
	{
		"B14 a request waits in an origin", "owner.TestBacklogOfEachClassHasNoOrigins",
		forceFalse("protocol/owner#submit", "mustWait && w == nil"),
	},
	{
		"B14 a withdrawn request starts", "owner.TestWithdrawnRequestIsNeverRead",
		forceTrue("protocol/owner", "s.value.Load() == claimed"),
	},
	{
		"B14 a caller waits for the core", "node.TestCallsReturnAtTheirDeadlinesWhileCoreIsBusy",
		skipStatement("runtime/node", "waiter.ticket = request.IssueTicket()"),
	},
	{
		"B14 an acquire overtakes the writes of its key", "owner.TestRequestsOfOneKeyKeepTheirOrderAcrossClasses",
		skipStatement("protocol/owner", "in.passToOrigin(request.Key)"),
	},
	{
		"B15 any number of requests wait", "owner.TestPendingRequestsAreBounded",
		forceFalse("protocol/owner", "in.isFull(t, index)"),
	},
	{
		"B15 a full backlog refuses work that could start", "owner.TestFullBacklogOfOneClassRefusesNoWorkThatCanStart",
		forceTrue("protocol/owner", "in.mayBeHeldUp(request.Key)"),
	},
	{
		"B19 the default timeout never grows", "node.TestDefaultTimeoutGrowsWithWaitingCallersInOverload",
		forceFalse("runtime/node", "timeout > n.timeout"),
	},
	{
		"B16 a tick visits all blocked work", "admission.TestUnblockDoesNotVisitBacklogOfCongestedPeer",
		forceTrue("protocol/admission", "groupCount < 0"),
	},
	{
		"B16 a tick visits every pipeline", "owner.TestTickVisitsLittleOfBlockedBacklog",
		replaceText("protocol/owner", "max((now + interval).Truncate(checkResolution), now+1)", "min(now+interval, now+1)"),
	},
	{
		"B2 windows ignore the round trip", "admission.TestWindowsGrowWithRoundTrip",
		forceTrue("protocol/admission", "growth == 1"),
	},
	{
		"B2 a grown window ignores queueing", "admission.TestQueueingUndoesGrowth",
		forceFalse("protocol/admission", "w.medianLatency > explained"),
	},
	{
		"B2 a backlog raises the round trip", "admission.TestRoundTripRisesOnlyWithoutBacklog",
		forceTrue("protocol/admission", "!d.hasBacklog"),
	},
	{
		"B17 an owner ignores the limit of the results", "owner.TestStepAboveItsResultLimitAppliesNothing",
		forceTrue("protocol/owner", "s.maxResultBytes <= 0"),
	},
	{
		"B17 every call reserves its largest result", "resp.TestAwaitedResultsOfManyConnectionsFitBudget",
		skipStatement("frontend/resp/conn", "c.reserveResults(pending)"),
	},
	{
		"B17 a command overtakes a repeat", "resp.TestLargeResultsOfWritesArriveOnceAndInOrder",
		forceFalse("frontend/resp/conn", "c.pipeline.limited != nil"),
	},
	{
		"B2 new work waits behind the rest of a backlog", "admission.TestLightLoadOvertakesRemainingBacklog",
		forceFalse("protocol/admission", "c.recovery.isActive"),
	},
	{
		"B2 new work overtakes a backlog in an overload", "admission.TestLastingOverloadIsServedInOrder",
		forceTrue("protocol/admission", "2*r.queuedCount < r.completedCount"),
	},
	{
		"B3 a request starts after a long wait for its submission", "owner.TestRequestThatArrivesAfterItsDeadlineNeverRuns",
		forceFalse("protocol/owner", "t.deadline-t.submittedAt < t.timeout/2"),
	},
	{
		"B3 an acquire ignores the time of its load", "admission.TestDeadlineOfAcquireIncludesItsLoad",
		forceTrue("protocol/admission", "next.heldWeight == 0"),
	},
	{
		"B3 doubtful work starts in a long queue", "admission.TestDeadlineHasLargerMarginInLongQueue",
		forceFalse("protocol/admission", "c.memberCount >= c.limit"),
	},
	{
		"B7 a cancelled call waits for its round", "node.TestCancellationEndsDelayOfFailure",
		forceFalse("runtime/node", "n.failures.cancelDelay(waiter)"),
	},
	{
		"B7 a cancellation in a flood wakes nobody", "node.TestCancelledCallInFloodIsWithdrawn",
		skipStatement("runtime/node", "poller.addCall(waiter)"),
	},
}
