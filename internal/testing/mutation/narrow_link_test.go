package mutation

// narrowLinkMutations let a slow owner fill its link, or be expelled or deposed in a loop (B22, D7, M2).
var narrowLinkMutations = []mutation{
	{
		"B22 a slow node keeps its windows", "admission.TestWindowOfSlowNodeFitsItsLink",
		replaceText("protocol/admission", "if !w.rate.isActive {", "if true {"),
	},
	{
		"B22 only a rejoin limits the windows", "simulator.TestOwnerOnNarrowLinkCompletesWhatItsLinkCarries",
		skipStatement("protocol/admission", "n.slowUntil = now + ownCongestionHold"),
	},
	{
		"B22 a long link closes the windows", "admission.TestWindowNarrowsBelowAnEighthOnlyAfterLongCongestion",
		replaceText("protocol/admission", "if w.rate.keepsNarrowestWindow {", "if false {"),
	},
	{
		"B22 the limit ends with the congestion", "simulator.TestOwnerOnNarrowLinkCompletesWhatItsLinkCarries",
		replaceText("protocol/admission", "(hasBlockedWork || hasQueuedWork)", "hasBlockedWork"),
	},
	{
		"B2 a write that awaits a confirmation holds no slot", "owner.TestWritesThatAwaitConfirmationHoldSlots",
		replaceText("protocol/owner", "(hasLocalOperation(p.confirming) || p.awaitsConfirmation)", "hasLocalOperation(p.confirming)"),
	},
	{
		"D2 padded pings ignore their last delay", "health.TestPaddedPingsAreSpacedByTheirLastDelay",
		skipStatement("protocol/health", "delay = t.lastDelay"),
	},
	{
		"D7 a member that has rejoined slow has the same limit", "simulator.TestSlowOwnerIsNotExpelledInLoop",
		replaceText("protocol/health", "if state.hasRejoinedSlow {", "if false {"),
	},
	{
		"D7 a slow member always rejoins at once", "simulator.TestRepeatedExpulsionsOfSlowOwnerBackOff",
		forceFalse("protocol/membership/leader", "record != nil && record.wasExpelled"),
	},
	{
		"M2 a late leader never raises the election timeout", "membership.TestLeadersThatAreOnlyLateStopCausingElections",
		skipStatement("protocol/membership/coordinator", "c.suspicions.recordMessage(from, c.member.Now.Monotonic, c.getMemoryPeriod())"),
	},
	{
		"H27 a slow node sends a whole window of reclaims", "owner.TestSlowNodeSendsFewReclaimsAtOnce",
		skipStatement("protocol/owner", "r.window = min(r.window, minReclaimWindow)"),
	},
}
