package mutation

// saturationMutations remove the rules that keep a saturated node from delaying others.
var saturationMutations = []mutation{
	{
		"B2 slow owners set the window of forwards", "admission.TestSlowOwnersDoNotDelayCallsForOthers",
		replaceText("protocol/admission", "Forwards: {roundTripCount: 4, needsOwner: true}", "Forwards: {roundTripCount: 4}"),
	},
	{
		"B4 a lookup is repeated once its slot expires", "admission.TestWorkStaysTimelyAfterItsSlotExpires",
		forceFalse("protocol/admission#IsTimely", "s.window != nil"),
	},
	{
		"B23 an acknowledgement starts the next write", "core.TestBusyShardAnswersPeerBeforeItStartsWaitingWrites",
		forceTrue("protocol/admission", "class != Writes"),
	},
	{
		"B23 a busy shard's windows narrow", "admission.TestBusyShardNarrowsOnlyForShortTimeouts",
		forceFalse("protocol/admission#getLimit", "w.isBusy"),
	},
}
