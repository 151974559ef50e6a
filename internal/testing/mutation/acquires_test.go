package mutation

// acquireMutations remove rules H21, H22 and H23 to H25.
var acquireMutations = []mutation{
	{
		"H21 a discarded token keeps its own event", "owner.TestFailedAcquireFencesHolderAndCausesItsEvent resp.TestAcquireWithUnsentReplyIsDiscarded",
		skipStatement("protocol/session", "next.discard()"),
	},
	{
		"H21 a record is handed over before the discard", "owner.TestFailedAcquireIsDiscardedBeforeItsRecordLeaves",
		skipStatement("protocol/owner", "e.pipeline.discard = &discard"),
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
		forceFalse("protocol/owner", "committed.IsRevocable"),
	},
	{
		"H22 an acquire inherits no event", "owner.TestFailedAcquireFencesHolderAndCausesItsEvent",
		replaceText("protocol/owner", "predecessor.GetSuccessorEvents(p.isTokenUndelivered)", "session.RequestedEvents{}"),
	},
	{
		"H22 in format 5 a token with an unsent reply passes on its own event", "owner.TestFormat5PassesOnEventOfHolderPastUnsentReply",
		forceFalse("protocol/session", "isUndelivered && t.Unproven.Token == 0"),
	},
	{
		"H25 a token with an unsent reply counts as discarded", "owner.TestRaceFailedAcquireOvertakesUnsentReply",
		replaceText("protocol/session", "isUndelivered && t.Unproven.Token == 0", "isUndelivered"),
	},
	{
		"H25 a late discard changes no event", "owner.TestRaceSecondFailedAcquireOvertakesDiscardOfFirst",
		skipStatement("protocol/session", "events = events.replaceDiscarded(d.Token, inherited.events)"),
	},
	{
		"H25 a discard that is too early is not repeated", "owner.TestEventNamesLastDeliveredTokenForEveryOrderOfProofs",
		forceFalse("protocol/owner", "p.latest.getToken().NeedsRepeat(d)"),
	},
	{
		"H25 a token ends before the proof", "owner.TestEventNamesLastDeliveredTokenForEveryOrderOfProofs",
		forceFalse("protocol/owner", "p.latest.getToken().AwaitsProof(s.buildSessionContext(p))"),
	},
	{
		"H25 a token awaits the proof of an absent process", "owner.TestCrashBeforeDeliveryCausesOneEvent",
		forceTrue("protocol/session", "!c.Timeline.IsAbsent(t.Unproven.Process)"),
	},
	{
		"H25 a delivered token leaves an earlier event armed", "owner.TestEventNamesLastDeliveredTokenForEveryOrderOfProofs",
		replaceText("protocol/session", "events.dropBefore(t.DeliveredToken)", "events.dropBefore(0)"),
	},
	{
		"H25 a replaced handle sends no proof", "owner.TestDeliveredTokenIsProvenAfterLoad",
		forceFalse("protocol/owner", "h.token > deliveredToken"),
	},
	{
		"H25 a handover proves no delivery", "owner.TestHandoverProvesDeliveryWithoutCall",
		forceFalse("protocol/owner#inheritEvents", "p.isTokenDelivered"),
	},
	{
		"H25 an unsent reply delays an event for ever", "owner.TestReplyThatDelaysEventIsAborted",
		skipStatement("protocol/owner", "reply.unproven.abortReply(reply.Handle)"),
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
		forceFalse("protocol/owner#inheritEvents", "condition.Token == predecessor.Token"),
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
		forceFalse("protocol/owner", "shard.isLateTransfer(committed, message)"),
	},
	{
		"H24 a repeated lookup is no stall", "owner.TestAcquireWhoseLookupIsDelayedDoesNotFenceItsRetry",
		forceFalse("protocol/owner#getWaitCutoff", "t.request.AttemptCount > 1"),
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
		forceFalse("runtime/node#claimRequest", "lacksMembers(n)"),
	},
}
