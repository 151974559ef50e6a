package mutation

// acquireMutations remove rules H21, H22 and H24.
var acquireMutations = []mutation{
	{
		"H21 a discarded token keeps its own event", "ownership.TestFailedAcquireFencesHolderAndCausesItsEvent resp.TestAcquireWithUnsentReplyIsDiscarded",
		skipStatement("protocol/session", "next.discard()"),
	},
	{
		"H21 a record is handed over before the discard", "ownership.TestFailedAcquireOfNewKeyCausesNoEvent",
		skipStatement("protocol/ownership", "e.pipeline.failedToken = token"),
	},
	{
		"H21 a discard needs a membership", "core.TestDiscardOutsideMembershipReachesRecord",
		replaceText("protocol/core", "owner.process.DiscardHandle(key, token)", "owner.process.EndUnverified(key, token, 1)"),
	},
	{
		"H21 a refusal rests on a token that format 5 may undo", "ownership.TestRevocableTokenBecomesFinalBeforeAnyAnswer",
		forceFalse("protocol/ownership#finalizeToken", "p.latest.getMetadata().IsRevocable"),
	},
	{
		"H21 an owner refuses a transfer for a token that format 5 may undo", "ownership.TestRevocableTokenBecomesFinalBeforeAnyAnswer",
		forceFalse("protocol/ownership", "committed.getMetadata().IsRevocable"),
	},
	{
		"H22 an acquire inherits no event", "ownership.TestFailedAcquireFencesHolderAndCausesItsEvent",
		replaceText("protocol/ownership", "p.latest.getToken().GetSuccessorEvents(acquire.Condition, p.isTokenUndelivered)", "session.RequestedEvents{}"),
	},
	{
		"H22 a token with an unsent reply passes on its own event", "ownership.TestLongChainOfUndeliveredTokensKeepsEventOfHolder",
		skipStatement("protocol/ownership", "p.isTokenUndelivered = message.IsUndelivered"),
	},
	{
		"H22 a delivered token passes on an inherited event", "ownership.TestDiscardedTokenCausesEventOfLatestDeliveredOne",
		forceTrue("protocol/ownership#executeAcquire", "p.isTokenUndelivered"),
	},
	{
		"H22 a crash loses the inherited event", "ownership.TestCrashBeforeDeliveryCausesOneEvent",
		replaceText("protocol/session", "t.getOwnEvents().withDefaults(t.Inherited)", "t.getOwnEvents()"),
	},
	{
		"H22 a delivered token keeps an inherited event armed", "ownership.TestCrashAfterDeliveryCausesNoEventOfPredecessor",
		forceFalse("protocol/ownership", "p.dropInheritance(session.ArmedInheritance)"),
	},
	{
		"H22 a sent reply keeps an inherited event armed", "resp.TestTakeoverWithoutLossEventDisarmsThatOfPredecessor",
		replaceText("frontend/resp", "handle.MarkDelivered()", "handle.MarkDelivered() && false"),
	},
	{
		"H22 a write confirms an unsent token", "resp.TestCommandsBehindUnsentAcquireKeepEventOfHolder",
		skipStatement("frontend/resp", "acquire.AwaitsDelivery = true"),
	},
	{
		"H22 a detachment confirms an unsent token", "ownership.TestUndeliveredTokenIsDiscardedAfterItsHandleHasEnded",
		forceTrue("protocol/session", "!d.IsUndelivered"),
	},
	{
		"H22 a continuation confirms no token", "ownership.TestContinuationProvesDeliveryOfTokenWithoutEvent",
		forceFalse("protocol/session#GetSuccessorEvents", "condition.Token == t.Token"),
	},
	{
		"H23 an acquire overtakes its cancellation", "ownership.TestAcquireThatIsCancelledBeforeItRunsLeavesHolder resp.TestAcquireThatOvertakesItsCancellationLeavesRetry",
		forceFalse("protocol/ownership", "j.task.request.AsAcquire().isCancelled()"),
	},
	{
		"H24 the new owner accepts a late acquire", "ownership.TestAcquireFromOldInputYieldsToLoadedToken",
		forceFalse("protocol/ownership", "l.isLateAcquire(p, t)"),
	},
	{
		"H24 a late acquire moves the record", "ownership.TestAcquireFromOldInputDoesNotFenceItsRetry",
		forceFalse("protocol/ownership", "l.isLateTransfer(&committed, message)"),
	},
	{
		"H24 a repeated lookup is no stall", "ownership.TestAcquireWhoseLookupIsDelayedDoesNotFenceItsRetry",
		forceFalse("protocol/ownership#getArrivalCutoff", "t.request.AttemptCount > 1"),
	},
	{
		"H24 contenders refuse each other", "ownership.TestContendedAcquiresSucceedAfterLongWaits",
		skipStatement("protocol/ownership", "cutoff += maxWait"),
	},
	{
		"H24 the age of fresh input counts", "ownership.TestTakeoverThatAwaitsExpulsionOfRecentHolderSucceeds",
		forceTrue("protocol/ownership", "acquire.MaxInputAge > maxWait"),
	},
	{
		"H24 the acquires of a pipeline refuse each other", "ownership.TestPipelinedAcquiresOfOneKeyDoNotRefuseEachOther",
		forceFalse("protocol/ownership", "h.connectionID == connectionID"),
	},
	{
		"H24 format 5 accepts a late acquire", "ownership.TestFormat5RefusesAcquireFromOldInputOnlyForHandleOfMember",
		forceFalse("protocol/ownership", "l.mayBeLateInFormat5(p, acquire)"),
	},
	{
		"H9 each owner applies its own grace period", "ownership.TestGracePeriodOfAcquirerAppliesAtEveryOwner",
		skipStatement("protocol/ownership", "token.Options.GracePeriod = cmp.Or(token.Options.GracePeriod, l.config.GracePeriod)"),
	},
	{
		"N9 an acquire waits on an isolated node", "resp.TestIsolatedNodeFailsAcquiresAtOnce",
		forceFalse("runtime/node#runCommand", "n.CheckIsolation() != nil"),
	},
}
