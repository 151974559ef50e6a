package mutation

// transientMutations remove the rules that keep healthy members from being demoted, and slow ones from regaining homes.
var transientMutations = []mutation{
	{
		"D10 a transient signal demotes", "health.TestTransientDelaysDemoteOnlyTheFirstFewMembers",
		forceTrue("protocol/health#recordSignal", "t.duration >= minDuration"),
	},
	{
		"D10 a gap resets the time of a signal", "health.TestStutteringMemberIsDemotedAmongTransientDelays",
		replaceText("protocol/health", "max(t.duration-interval, 0)", "0"),
	},
	{
		"D10 the members of a slow zone delay each other's demotion", "health.TestSlowZoneIsDemotedAsSoonAsOneSlowMember",
		replaceText("protocol/health", "transientCount-shownCounts[state.zone]", "transientCount"),
	},
	{
		"D11 demotions spread through a zone", "health.TestDemotionsDoNotSpreadThroughZone",
		forceFalse("protocol/health#isExplainedByZoneLoad", "state.hasZoneLoad"),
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
		"D8 few members get all homes", "placement.TestMembersOnProbationGainHomesIfTheyAreMost",
		forceFalse("protocol/placement", "2*len(trusted) < len(all)"),
	},
}
