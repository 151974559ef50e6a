package mutation

// sessionMutations break the rules by which sessions outlast faults, and by which others learn who holds a record.
var sessionMutations = []mutation{
	{
		"N9 most members suffice without most coordinators", "node.TestMostMembersWithoutMostCoordinatorsAreIsolated",
		forceTrue("runtime/monitor", "!l.areMostCoordinatorsSilent()"),
	},
	{
		"N9 a client lease expires while most coordinators are silent", "resp.TestLeaseOutlastsSilenceOfMostCoordinators",
		forceTrue("frontend/resp/command", "!errors.Is(checkIsolation(), node.ErrLacksCoordinators)"),
	},
	{
		"H17 an outage counts as an absence of the handles", "simulator.TestHandleOfExpelledNodeOutlastsOutage",
		skipStatement("protocol/core", "p.process.RestartAbsence(now)"),
	},
	{
		"R16 a doubtful key has no holder", "simulator.TestRecordIsHeldDuringTakeover",
		forceFalse("protocol/core", "replication.IsHeldByMember(describe.Result.Holder, r.scan.getMap())"),
	},
	{
		"H17 a locate finds no holder during a takeover", "owner.TestLocateFindsHolderDuringTakeover",
		forceFalse("protocol/owner", "shard.locator.isHolderUndecided(e, shard.origins.byKey[message.Key])"),
	},
	{
		"H17 a locate believes an owner that the record has left", "owner.TestRaceRecordLeavesBeforeHolderQuery",
		forceFalse("protocol/owner", "attempt.emptySequence != location.Sequence"),
	},
	{
		"O7 a locate needs no proof of membership", "simulator.TestCutOffNodeDoesNotLocateReplacedHolder",
		forceTrue("protocol/owner#finishLocate", "attempt.isConfirmed"),
	},
	{
		"H18 a drain leaves its tokens attached", "owner.TestDrainDetachesEachTokenWhenItsHandleEnds",
		forceFalse("protocol/owner#drainCurrentHandle", "d.detachesTokens()"),
	},
	{
		"H18 an expulsion drops the tokens of a drain", "owner.TestDrainedTokenIsDetachedAfterExpulsion",
		skipStatement("protocol/owner#Close", "shard.drain.queueTokens()"),
	},
	{
		"H25 a proof drops the expiry request of a discarded token", "owner.TestDiscardedTokenKeepsItsExpiryRequestForEveryOrderOfProofs",
		forceFalse("protocol/session", "t.DiscardedExpiryToken > t.DeliveredToken"),
	},
	{
		"H25 format 5 ignores the discard of a replaced token", "owner.TestFormat5AppliesDiscardsInEitherOrder",
		skipStatement("protocol/session", "next.discardInChain(d.Token)"),
	},
	{
		"H25 format 5 keeps no chain", "owner.TestFormat5PassesOnEventOfHolderPastTwoFailedAcquires",
		forceFalse("protocol/session", "hidden.LossToken != 0"),
	},
	{
		"H24 an acquire yields to none after a short pause", "owner.TestAcquireYieldsAfterShortPauseOnlyToLaterOne",
		forceTrue("protocol/owner", "t.submittedAt-arrivedBy <= n.config.MaxAcquireStall"),
	},
	{
		"N11 a record leaves without the repeat times of its events", "owner.TestEvictedRecordDoesNotRepeatEventEarly",
		forceFalse("protocol/owner", "repeatAt > s.now.Monotonic"),
	},
	{
		"L16 an ephemeral node leaves with its log", "simulator.TestDrainOfEphemeralNodeSealsNoLog",
		forceTrue("protocol/core", "!p.hasEphemeralLog()"),
	},
}
