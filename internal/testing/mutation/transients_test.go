package mutation

// transientMutations remove the rules that keep healthy members from being demoted, and slow ones from regaining homes.
var transientMutations = []mutation{
	{
		"D10 a transient signal demotes", "health.TestTransientDelaysDemoteOnlyTheFirstFewMembers",
		forceTrue("protocol/health#hasLasted", "t.duration >= minDuration"),
	},
	{
		"D10 a gap resets the time of a signal", "health.TestStutteringMemberIsDemotedAmongTransientDelays",
		replaceText("protocol/health", "max(t.duration-interval, 0)", "0"),
	},
	{
		"D10 the members of a slow zone delay each other's demotion", "health.TestSlowZoneIsDemotedAsSoonAsOneSlowMember",
		forceTrue("protocol/health", "other.zone != state.zone"),
	},
	{
		"D10 homes move as soon as the member leaves its sets", "health.TestMemberThatIsPromptOutsideItsSetsKeepsItsHomes",
		replaceText("protocol/health", "confirmationFactor * state.histories[roundTripResource].minDuration", "state.histories[roundTripResource].minDuration"),
	},
	{
		"D10 far shorter delays postpone a demotion", "health.TestDelayFarAboveTransientOnesCountsAtOnce",
		forceTrue("protocol/health", "slowDelayFactor*transient.maxDelay >= history.delay"),
	},
	{
		"D10 transient signals do not prolong lateness", "health.TestMemberThatIsPromptOutsideItsSetsKeepsItsHomes",
		forceFalse("protocol/health", "extraHold > 0"),
	},
	{
		"D2 a queue counts as a narrow link", "health.TestQueueIsNoNarrowLink",
		forceFalse("protocol/health", "r.lastDelay > timeout"),
	},
	{
		"D12 a member that stalls stays in its sets", "simulator.TestStallingMemberLeavesItsSetsAndKeepsItsHomes",
		forceFalse("protocol/health#delaysWrites", "s.isStalling"),
	},
	{
		"D13 a slow member keeps its logs", "simulator.TestSlowHolderLosesItsLogsInOverload",
		forceFalse("protocol/health#updateSlowHolders", "state.observed.delays.exceed(maxRoundTrip)"),
	},
	{
		"D13 the logs leave most of a zone", "placement.TestSlowHoldersLeaveHalfOfEachNeededZone",
		forceTrue("protocol/placement#removeSlowHolders", "2*remainingCount >= zoneSize"),
	},
	{
		"D6 an overload restores a member that stalls", "simulator.TestStallingMemberStaysOutOfItsSetsInOverload",
		forceFalse("protocol/health#UpdateLateness", "d.IsOverloaded(now)"),
	},
	{
		"D11 demotions spread through a zone", "health.TestDemotionsDoNotSpreadThroughZone",
		forceFalse("protocol/health#isExplainedByZoneLoad", "state.hasZoneLoad"),
	},
	{
		"D11 a crash demotes the rest of its zone", "health.TestLossOfMemberDoesNotDemoteRestOfItsZone",
		forceTrue("protocol/health", "now >= left.forgottenAt"),
	},
	{
		"D11 the load of a zone explains any round trip", "health.TestDemotionsDoNotSpreadThroughZone",
		replaceText("protocol/health", "max(d.config.PingInterval, overloadDelayFactor*d.usualRoundTrip)", "d.config.MaxSilence"),
	},
	{
		"D8 a restored member gains homes at once", "placement.TestRestoredMemberGainsHomesOnlyAfterProbation",
		replaceText("protocol/placement", "now + probationFactor*config.RebalanceDelay", "now"),
	},
	{
		"D8 a rejoined process gains homes at once", "placement.TestRejoinedProcessGainsHomesOnlyAfterProbation",
		replaceText("protocol/placement", " || hasJustRejoined", " || false && hasJustRejoined"),
	},
	{
		"D14 a slow member keeps its homes until its demotion", "simulator.TestSlowMembersLoseTheirHomesBeforeTheirDemotion",
		forceTrue("protocol/placement", "stableCount < minSlowHomeMemberCount"),
	},
	{
		"D14 a small cluster moves slow homes", "placement.TestSlowMemberOfSmallClusterStaysHome",
		forceFalse("protocol/placement", "stableCount < minSlowHomeMemberCount"),
	},
	{
		"D14 slow homes move while a log is blocked", "placement.TestSlowMemberStaysHomeWhileLogIsBlocked",
		forceFalse("protocol/placement#selectSlowHomes", "draft.CountBlockedLogs() > 0"),
	},
	{
		"D14 any number of members lose their homes", "placement.TestHalfOfMembersStayHomes",
		forceTrue("protocol/placement", "2*(remainingCount-1) >= stableCount"),
	},
	{
		"D14 a member that has recovered regains no homes", "placement.TestSlowMemberIsNoHomeUntilItRecovers",
		forceFalse("protocol/placement", "len(selectSlowHomes(draft, input.SlowHolders)) > 0"),
	},
	{
		"D8 few members get all homes", "placement.TestMembersOnProbationGainHomesIfTheyAreMost",
		forceFalse("protocol/placement", "2*len(trusted) < len(all)"),
	},
}
