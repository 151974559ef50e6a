package mutation

// hintMutations let one backlog delay unrelated wills and expiries (H28).
var hintMutations = []mutation{
	{
		"H28 all hints form one cohort", "replication.TestBacklogOfHintsDelaysNoOtherCohort simulator.TestMassExpiryDoesNotDelayWill",
		replaceText("protocol/replication", "s.queue.addKey(next.cohort, key)", "s.queue.addKey(cohortID{}, key)"),
	},
	{
		"H28 a full cohort forgets its other keys", "replication.TestFullCohortSearchesItsOtherKeysLater",
		skipStatement("protocol/replication", "c.overflowed = slices.Insert(c.overflowed, index, partition)"),
	},
	{
		"H28 the window of hints never grows", "replication.TestWindowOfHintsGrowsOnlyWhileBacklogDoes",
		skipStatement("protocol/replication", "p.growthShift++"),
	},
	{
		"H28 a hint waits behind forwarded calls", "owner.TestExpiryHintWaitsForNoOtherClass",
		replaceText("protocol/owner", "case r.isExpiryHint:", "case false:"),
	},
	{
		"H28 all events form one cohort", "events.TestBacklogOfEventsDelaysNoOtherCohort",
		replaceText("protocol/events", "g.getCohort(d.cohortID)", "g.getCohort(0)"),
	},
	{
		"H16 a departure causes a search at once", "replication.TestDepartureCausesNoSearchBeforeShortestLimit",
		replaceText("protocol/replication", "max(absentSince+state.minAbsence, earliestAt)", "earliestAt"),
	},
}
