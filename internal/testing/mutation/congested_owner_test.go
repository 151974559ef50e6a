package mutation

// congestedOwnerMutations remove the parts of B2 and B5 that let an owner with little CPU serve other nodes.
var congestedOwnerMutations = []mutation{
	{
		"B5 a congested owner gets repeated batches", "owner.TestCongestedOwnerGetsOneAttemptOfBatch",
		forceFalse("protocol/home", "message.IsRepeat"),
	},
	{
		"B5 a congested owner gets no batch", "owner.TestCongestedOwnerGetsOneAttemptOfBatch",
		forceTrue("protocol/home", "message.IsRepeat"),
	},
	{
		"B5 a home drops every repeated batch", "owner.TestLostBatchIsRepeatedAfterCongestion",
		forceTrue("protocol/home", "h.network.IsCongested(current.owner)"),
	},
	{
		"B2 forwarded reads fill the window of forwarded writes", "owner.TestForwardedReadsLeaveWindowToForwardedWrites",
		replaceText("protocol/owner", "shard.admitter.holdSlotForConfirmation(p)", "shard.admitter.holdSlotForWrite(p)"),
	},
}
