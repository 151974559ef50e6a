package mutation

// confirmedReadMutations remove the parts of the setting ConfirmReads.
var confirmedReadMutations = []mutation{
	{
		"O7 ConfirmReads permits a local read", "simulator.TestPauseWithStoppedClocksGivesNoStaleRead",
		forceFalse("protocol/ownership#readEntry", "l.config.ConfirmReads"),
	},
	{
		"O7 ConfirmReads lets another owner trust its lease", "integration.TestReadIsConfirmedUnlessBothNodesTrustLease",
		forceFalse("protocol/core", "c.config.Ownership.ConfirmReads"),
	},
	{
		"O7 ConfirmReads lets another node's request trust the lease", "ownership.TestOwnerConfirmsReadOfNodeThatTrustsLeases",
		forceTrue("protocol/ownership#hasTrustedLease", "!l.config.ConfirmReads"),
	},
	{
		"H4 ConfirmReads lets the lease fence a newer token", "ownership.TestNewerTokenIsFencedOnlyAfterConfirmation",
		forceTrue("protocol/ownership#disproveToken", "!l.config.ConfirmReads"),
	},
}
