package mutation

// acquireMutations remove rules H21 and H22.
var acquireMutations = []mutation{
	{
		"H21 a discarded token keeps its own event", "ownership.TestFailedAcquireFencesHolderAndCausesItsEvent resp.TestAcquireWithUnsentReplyIsDiscarded",
		skipStatement("protocol/ownership", "token.discard()"),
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
		forceFalse("protocol/ownership#finalizeToken", "p.latest.getMetadata().isRevocable"),
	},
	{
		"H21 an owner refuses a transfer for a token that format 5 may undo", "ownership.TestRevocableTokenBecomesFinalBeforeAnyAnswer",
		forceFalse("protocol/ownership", "committed.getMetadata().isRevocable"),
	},
	{
		"H22 an acquire inherits no event", "ownership.TestFailedAcquireFencesHolderAndCausesItsEvent",
		replaceText("protocol/ownership", "previous.getSuccessorEvents(p.isTokenUndelivered)", "requestedEvents{}"),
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
		replaceText("protocol/ownership", "s.getOwnEvents().withDefaults(s.Inherited)", "s.getOwnEvents()"),
	},
	{
		"H22 a delivered token keeps an inherited event armed", "ownership.TestCrashAfterDeliveryCausesNoEventOfPredecessor",
		forceFalse("protocol/ownership", "p.dropInheritance(armedInheritance)"),
	},
	{
		"H22 a sent reply keeps an inherited event armed", "resp.TestTakeoverWithoutLossEventDisarmsThatOfPredecessor",
		replaceText("frontend/resp", "handle.MarkDelivered()", "handle.MarkDelivered() && false"),
	},
	{
		"H22 a write confirms an unsent token", "resp.TestCommandsBehindUnsentAcquireKeepEventOfHolder",
		skipStatement("frontend/resp", "request.AwaitsDelivery = true"),
	},
	{
		"H22 a detachment confirms an unsent token", "ownership.TestUndeliveredTokenIsDiscardedAfterItsHandleHasEnded",
		forceTrue("protocol/ownership", "!d.IsUndelivered"),
	},
	{
		"H22 a continuation confirms no token", "ownership.TestContinuationProvesDeliveryOfTokenWithoutEvent",
		skipStatement("protocol/ownership", "previous.confirmDelivery()"),
	},
	{
		"H23 an acquire overtakes its cancellation", "ownership.TestAcquireThatIsCancelledBeforeItRunsLeavesHolder resp.TestAcquireThatOvertakesItsCancellationLeavesRetry",
		forceFalse("protocol/ownership", "j.task.request.IsCancelled()"),
	},
}
