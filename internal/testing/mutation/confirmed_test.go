package mutation

// confirmedReadMutations remove the parts of the setting ConfirmReads.
var confirmedReadMutations = []mutation{
	{
		"O7 ConfirmReads permits a local read", "simulator.TestPauseWithStoppedClocksGivesNoStaleRead",
		forceFalse("protocol/ownership/entry.go", "l.config.ConfirmReads"),
	},
	{
		"O7 ConfirmReads lets a request trust the lease", "simulator.TestPauseWithStoppedClocksGivesNoStaleRead",
		forceFalse("protocol/core/requests.go", "c.config.Ownership.ConfirmReads"),
	},
}
