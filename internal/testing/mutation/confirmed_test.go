package mutation

import "slices"

// confirmedReadMutations remove the parts of the setting ConfirmReads.
var confirmedReadMutations = []mutation{
	{
		"O7 ConfirmReads permits a local read", "simulator.TestPauseWithStoppedClocksGivesNoStaleRead",
		slices.Concat(
			forceFalse("protocol/owner#findLeasedEntry", "shard.config.ConfirmReads"),
			forceFalse("protocol/owner#readEntry", "shard.config.ConfirmReads"),
		),
	},
	{
		"O7 ConfirmReads permits a local read through a handle", "owner.TestLeaseServesNoLocalReadWithConfirmReads",
		forceFalse("protocol/owner#readEntry", "shard.config.ConfirmReads"),
	},
	{
		"O7 ConfirmReads lets another owner trust its lease", "integration.TestReadIsConfirmedUnlessBothNodesTrustLease",
		forceFalse("protocol/core#submit", "p.core.config.Ownership.ConfirmReads"),
	},
	{
		"O7 ConfirmReads lets another node's request trust the lease", "owner.TestOwnerConfirmsReadOfNodeThatTrustsLeases",
		forceTrue("protocol/owner#hasTrustedLease", "!shard.config.ConfirmReads"),
	},
	{
		"H4 ConfirmReads lets the lease fence a newer token", "owner.TestNewerTokenIsFencedOnlyAfterConfirmation",
		forceTrue("protocol/owner#verifyTokenIsUnissued", "!shard.config.ConfirmReads"),
	},
}
