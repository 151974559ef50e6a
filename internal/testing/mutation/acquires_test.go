package mutation

// acquireMutations remove rules H21, H22 and H24.
var acquireMutations = []mutation{
	{
		"H21 a discarded token keeps its own event", "owner.TestFailedAcquireFencesHolderAndCausesItsEvent resp.TestAcquireWithUnsentReplyIsDiscarded",
		skipStatement("protocol/session", "next.discard()"),
	},
	{
		"H21 a record is handed over before the discard", "owner.TestFailedAcquireOfNewKeyCausesNoEvent",
		skipStatement("protocol/owner", "e.pipeline.failedToken = token"),
	},
	{
		"H21 a discard needs a membership", "core.TestDiscardOutsideMembershipReachesRecord",
		replaceText("protocol/core", "plane.process.DiscardHandle(key, token)", "plane.process.EndUnverified(key, token, 1)"),
	},
	{
		"H21 a refusal rests on a token that format 5 may undo", "owner.TestRevocableTokenBecomesFinalBeforeAnyAnswer",
		forceFalse("protocol/owner#finalizeToken", "p.latest.getMetadata().IsRevocable"),
	},
	{
		"H21 an owner refuses a transfer for a token that format 5 may undo", "owner.TestRevocableTokenBecomesFinalBeforeAnyAnswer",
		forceFalse("protocol/owner", "committed.getMetadata().IsRevocable"),
	},
	{
		"H22 an acquire inherits no event", "owner.TestFailedAcquireFencesHolderAndCausesItsEvent",
		replaceText("protocol/owner", "p.latest.getToken().GetSuccessorEvents(acquire.Condition, p.isTokenUndelivered)", "session.RequestedEvents{}"),
	},
	{
		"H22 a token with an unsent reply passes on its own event", "owner.TestLongChainOfUndeliveredTokensKeepsEventOfHolder",
		skipStatement("protocol/owner", "p.isTokenUndelivered = message.IsUndelivered"),
	},
	{
		"H22 a token whose reply is next passes on an inherited event", "owner.TestRaceFailedAcquireOvertakesReplyThatIsNext",
		forceTrue("protocol/owner", "!e.handle.isReplyNext"),
	},
	{
		"H22 a delivered token passes on an inherited event", "owner.TestDiscardedTokenCausesEventOfLatestDeliveredOne",
		forceTrue("protocol/owner#executeAcquire", "p.isTokenUndelivered"),
	},
	{
		"H22 a crash loses the inherited event", "owner.TestCrashBeforeDeliveryCausesOneEvent",
		replaceText("protocol/session", "t.getOwnEvents().withDefaults(t.Inherited)", "t.getOwnEvents()"),
	},
	{
		"H22 a delivered token keeps an inherited event armed", "owner.TestCrashAfterDeliveryCausesNoEventOfPredecessor",
		forceFalse("protocol/owner", "p.dropInheritance(session.ArmedInheritance)"),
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
		"H22 a detachment confirms an unsent token", "owner.TestUndeliveredTokenIsDiscardedAfterItsHandleHasEnded",
		forceTrue("protocol/session", "!d.IsUndelivered"),
	},
	{
		"H22 a continuation confirms no token", "owner.TestContinuationProvesDeliveryOfTokenWithoutEvent",
		forceFalse("protocol/session#GetSuccessorEvents", "condition.Token == t.Token"),
	},
	{
		"H23 an acquire overtakes its cancellation", "owner.TestAcquireThatIsCancelledBeforeItRunsLeavesHolder resp.TestAcquireThatOvertakesItsCancellationLeavesRetry",
		forceFalse("protocol/owner", "j.task.request.AsAcquire().isCancelled()"),
	},
	{
		"H24 the new owner accepts a late acquire", "owner.TestAcquireFromOldInputYieldsToLoadedToken",
		forceFalse("protocol/owner", "shard.isLateAcquire(p, t)"),
	},
	{
		"H24 a late acquire moves the record", "owner.TestAcquireFromOldInputDoesNotFenceItsRetry",
		forceFalse("protocol/owner", "shard.isLateTransfer(&committed, message)"),
	},
	{
		"H24 a repeated lookup is no stall", "owner.TestAcquireWhoseLookupIsDelayedDoesNotFenceItsRetry",
		forceFalse("protocol/owner#getArrivalCutoff", "t.request.AttemptCount > 1"),
	},
	{
		"H24 contenders refuse each other", "owner.TestContendedAcquiresSucceedAfterLongWaits",
		skipStatement("protocol/owner", "cutoff += maxWait"),
	},
	{
		"H24 the age of fresh input counts", "owner.TestTakeoverThatAwaitsExpulsionOfRecentHolderSucceeds",
		forceTrue("protocol/owner", "acquire.MaxInputAge > maxWait"),
	},
	{
		"H24 the acquires of a pipeline refuse each other", "owner.TestPipelinedAcquiresOfOneKeyDoNotRefuseEachOther",
		forceFalse("protocol/owner", "h.connectionID == connectionID"),
	},
	{
		"H24 format 5 accepts a late acquire", "owner.TestFormat5RefusesAcquireAfterPauseOnlyForHandleOfMember",
		forceFalse("protocol/owner", "shard.mayBeLateInFormat5(p, t)"),
	},
	{
		"H24 format 5 refuses a long pipeline", "owner.TestFormat5AcceptsAcquireFromLongPipeline",
		replaceText("protocol/owner", "return wasPaused &&", "return (wasPaused || true) &&"),
	},
	{
		"H9 each owner applies its own grace period", "owner.TestGracePeriodOfAcquirerAppliesAtEveryOwner",
		skipStatement("protocol/owner", "token.Options.GracePeriod = cmp.Or(token.Options.GracePeriod, shard.config.GracePeriod)"),
	},
	{
		"N9 an acquire waits on an isolated node", "resp.TestIsolatedNodeFailsAcquiresAtOnce",
		forceFalse("runtime/node#runCommand", "n.CheckIsolation() != nil"),
	},
}
