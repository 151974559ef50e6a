package mutation

// noticeMutations remove rules N1 to N12.
var noticeMutations = []mutation{
	{
		"N1 a write by key causes no notice", "owner.TestNoticeFollowsOnlyChangesOfOthers",
		forceFalse("protocol/owner", "!s.usesHandle"),
	},
	{
		"N1 an expiry causes no notice", "owner.TestNoticeFollowsOnlyChangesOfOthers",
		forceFalse("protocol/owner", "next.Revision() != previous.Revision()"),
	},
	{
		"N1 a notice precedes its commit", "owner.TestRaceOutsideWriteRunsDuringCommit",
		replaceText("protocol/owner", "p.outsideChanges.inSent", "p.outsideChanges.inLatest"),
	},
	{
		"N1 an acquire misses a write in its own commit", "owner.TestRaceOutsideWriteSharesCommitWithAcquire",
		replaceText("protocol/owner", "t.attachHandle(e, acquire.Handle)", "t.attachHandle(e, acquire.Handle); e.pipeline.outsideChanges.inSent = false"),
	},
	{
		"N2 a resume causes no notice", "owner.TestRaceOutsideWriteRunsDuringExpulsion",
		skipStatement("protocol/owner", "resumed.notifyOfChange()"),
	},
	{
		"N3 a release cancels the expiry event", "owner.TestExpiryEventOutlastsRelease",
		skipStatement("protocol/session", "ended.setExpiryToken(t.GetArmedEvents().ExpiryToken)"),
	},
	{
		"N3 an acknowledgement ignores the kind", "owner.TestEventsOfOneTokenAreAcknowledgedSeparately",
		replaceText("protocol/session", "e.ID == id", "e.ID.Token == id.Token"),
	},
	{
		"N4 an event stays at its owner", "owner.TestEventsFollowSubscriber",
		skipStatement("protocol/events", "r.network.Send(recipient.member, &Batch{Events: events, Scope: recipient.scope})"),
	},
	{
		"N4 an expelled subscriber keeps receiving events", "owner.TestCreditEndsWithItsMember",
		forceFalse("protocol/events", "!clusterMap.IsMember(listed.member)"),
	},
	{
		"N4 a lost query is not repeated", "owner.TestQueryForSubscribersIsRepeated",
		forceFalse("protocol/events", "r.now >= r.queriedAt+r.config.RepeatInterval"),
	},
	{
		"N5 voters hint only at the limit", "replication.TestVoterHintsWhenAbsenceReachesLimit",
		forceFalse("protocol/replication", "versioned.NeedsPreload(holder)"),
	},
	{
		"N5 voters keep hinting at a preloaded record", "owner.TestPreloadedRecordNeedsNoFurtherHint",
		skipStatement("protocol/owner", "s.finishPreload(p)"),
	},
	{
		"N5 a record is released before its timer", "owner.TestPreloadedRecordNeedsNoFurtherHint",
		forceFalse("protocol/owner", "s.owner.hasEventTimer(e.key)"),
	},
	{
		"N5 the owner has no timer for the grace deadline", "owner.TestGracePeriodCountsFromAbsence",
		skipStatement("protocol/session", "includeDeadline(s.Token.GraceDeadline)"),
	},
	{
		"N7 reading notices does not renew a lease", "resp.TestLeaseLastsOnlyWhileRenewed",
		skipStatement("frontend/resp", "renewed.tickCount.Store(0)"),
	},
	{
		"N8 a lost reply loses its notices", "resp.TestNoticesOutlastConnectionAndLostReply",
		forceTrue("frontend/resp", "cursor == l.sent.cursor"),
	},
	{
		"N9 an isolated node answers that nothing is new", "resp.TestIsolatedNodeDoesNotAnswerFromLocalState",
		forceFalse("frontend/resp", "elementCount == 0"),
	},
	{
		"N9 a pause counts as isolation", "watchdog.TestIsolationCountsOnlyRunningTime",
		replaceText("runtime/watchdog", "min(now-c.checkedAt, MaxCheckInterval)", "now - c.checkedAt"),
	},
	{
		"N10 a lease accepts any cursor", "resp.TestUnknownNoticeCursorIsGap",
		forceFalse("frontend/resp", "!l.sent.followsCursor(cursor)"),
	},
	{
		"N10 forgotten departures are no gap", "membership.TestExpulsionsOutsideKnownEpochsAreGaps",
		forceFalse("protocol/membership/member", "epoch < log.completeAfter"),
	},
	{
		"N11 each repeat is a write", "owner.TestEventWithoutSubscriberCostsNoWrite",
		replaceText("protocol/owner#updateHolder", "p.markChanged()", "if versioned.DecodeEventOwner(p.latest.holder) != 0 { stored.Events.DueAt = s.addMilliseconds(s.config.EventRetryInterval); p.latest.holder = versioned.EncodeHolderDeadline(stored.Events.DueAt) }; p.markChanged()"),
	},
	{
		"N11 a former owner does not hint", "owner.TestEvictedRecordRepeatsItsEventElsewhere",
		skipStatement("protocol/owner", "s.queueEventHint(e.key, deliveries)"),
	},
	{
		"N11 voters ignore the departure of an event's owner", "simulator.TestEventOutlastsCrashOfItsOwner",
		forceFalse("protocol/replication", "eventOwner != 0"),
	},
	{
		"N12 a repeat returns to the failing subscriber", "owner.TestEventsAvoidFailingSubscribers",
		skipStatement("protocol/events", "r.subscribers.setFailureTime(d.recipient, r.now)"),
	},
	{
		"N12 a repeat returns to the failing client", "inbox.TestRepeatsVisitEachLocalSubscriber",
		forceFalse("runtime/inbox", "q.hasBetterSubscriber(s)"),
	},
	{
		"N4 a subscriber runs ahead of its acknowledgements", "inbox.TestSubscriberWaitsForBacklogOfAcknowledgements",
		forceTrue("runtime/inbox#ReceiveEvents", "i.acknowledger.estimateDelay() < i.queue.maxWait"),
	},
	{
		"N4 events stay with a subscriber that has left", "owner.TestUnclaimedEventIsRoutedAgainAtOnce",
		skipStatement("protocol/events", "r.reclaimEvents()"),
	},
	{
		"N11 the events of a record share a due time", "owner.TestEachEventOfMovingRecordHasItsOwnDueTime",
		replaceText("protocol/owner", "if p.loaded == nil && event.DueAt", "if event = &p.latest.getEvents().List[0]; p.loaded == nil && event.DueAt"),
	},
	{
		"N11 an attached token hides the events", "owner.TestHeaderOfAttachedTokenShowsPendingEvents",
		skipStatement("protocol/owner", "s.holder = s.decoded.UpdateHolderEventsBit(s.holder)"),
	},
	{
		"N11 events wait for the sweep", "owner.TestHandleWithPendingEventResumesAtOnce",
		skipStatement("protocol/owner", "h.isUrgent = e.hasEvents"),
	},
	{
		"N6 a blocked log postpones every will", "simulator.TestBlockedLogPostponesNoOtherWill",
		replaceText("model/presence", "updated.acquirability.installMap(next, unavailable, false)", "updated.acquirability.installMap(next, unavailable, updated.HasBlockedLog())"),
	},
	{
		"N4 a full subscriber gives credits", "owner.TestBacklogOfSlowSubscriberIsDeliveredOnce",
		replaceText("protocol/events", "s.CountFreeSlots() / MaxBatchLength", "1"),
	},
	{
		"N13 a subscriber gets the events of other prefixes", "events.TestBacklogOfOneScopeDelaysNoOther",
		replaceText("protocol/events", "id.scope.ContainsKey(g.prefix)", "true"),
	},
	{
		"N13 all prefixes share a group", "events.TestBacklogOfOneScopeDelaysNoOther",
		skipStatement("protocol/events", "r.outbox.addGroups(message.Scope)"),
	},
	{
		"N13 a new scope awaits the next query", "events.TestBacklogOfOneScopeDelaysNoOther",
		replaceText("protocol/events", "slices.Clone(r.queriers)", "nil"),
	},
}
