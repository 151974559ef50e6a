package mutation

// reclaimMutations remove the conditions under which a record is taken back without a load (H27).
var reclaimMutations = []mutation{
	{
		"H27 a record is reclaimed whoever owns it", "owner.TestRecordThatAnotherNodeHasWrittenIsNotReclaimed",
		forceTrue("protocol/home", "listed.owner == message.Former && named.Sequence == listed.sequence"),
	},
	{
		"H27 a record that was granted and released is reclaimed", "owner.TestRecordThatAnotherNodeHasWrittenIsNotReclaimed",
		forceTrue("protocol/home", "!d.hasForgottenGrant"),
	},
	{
		"H27 an unlisted record is reclaimed by a node that was not its home", "owner.TestRecordIsNotReclaimedFromLaterHome",
		forceTrue("protocol/owner", "last.Home == former.self"),
	},
	{
		"H27 an unlisted record is reclaimed two terms later", "owner.TestRecordIsNotReclaimedFromLaterHome",
		forceTrue("protocol/owner", "last.HomeTerm+1 == page.term"),
	},
	{
		"H27 a record with logged writes is reclaimed", "home.TestReclaimNeedsTailAndListingThatShowNoChange",
		forceFalse("protocol/home", `h.tails.EncodeEntries(named.Key) != ""`),
	},
	{
		"H27 a reclaim does not wait for the tail", "home.TestReclaimNeedsTailAndListingThatShowNoChange",
		forceFalse("protocol/home", "h.awaitsTail(d, message.Former)"),
	},
	{
		"H27 a reclaim overtakes a transfer", "home.TestReclaimNeedsTailAndListingThatShowNoChange",
		forceFalse("protocol/home", "d.queues[named.Key] != nil"),
	},
	{
		"H27 an answer follows the release of its record", "owner.TestRaceReclaimAnswerIsOvertaken",
		skipStatement("protocol/owner", "shard.reclaims.cancelReclaim(message.Claim.Key)"),
	},
	{
		"H27 an answer follows the refusal of a batch", "owner.TestRaceReclaimAnswerIsOvertaken",
		skipStatement("protocol/owner", "shard.reclaims.cancelReclaim(key)"),
	},
	{
		"H27 an answer follows an audit", "owner.TestRaceReclaimAnswerIsOvertaken",
		skipStatement("protocol/owner", "shard.reclaims.cancelReclaim(named.Key)"),
	},
	{
		"H27 an answer follows the report to a new home", "owner.TestRaceReclaimAnswerIsOvertaken",
		forceTrue("protocol/owner", "page.term == r.clusterMap.Partitions[page.id].HomeTerm"),
	},
	{
		"H27 a lost page waits for a silent home", "owner.TestLostReclaimDoesNotWaitForAnotherHome",
		skipStatement("protocol/owner", "r.listHandles(page)"),
	},
	{
		"H27 a slow reclaim is abandoned", "owner.TestSlowReclaimIsNotAbandoned",
		replaceText("protocol/owner", "if r.owner.isDraining() {", "if r.owner.isDraining() || now-r.progressAt >= 2*r.config.MaxRetryInterval {"),
	},
	{
		"B14 the calls of reclaimed handles bypass the window of writes", "owner.TestCallsAwaitReclaimInIntake",
		forceFalse("protocol/owner", "in.admitter.entries.findServing(w.key) != nil"),
	},
	{
		"B14 a call in the intake misses the end of its handle", "owner.TestCallInIntakeLearnsOfTakeoverWithoutSlot",
		skipStatement("protocol/owner", "shard.intake.passResumeToOrigin(h.key)"),
	},
}
