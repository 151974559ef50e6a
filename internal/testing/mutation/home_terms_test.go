package mutation

// homeTermMutations remove rules M23 and M24.
var homeTermMutations = []mutation{
	{
		"M23 the terms outrun their ceiling", "membership.TestTermsRiseNoFasterThanCeiling",
		forceFalse("protocol/membership/leader", "l.coordinator.ExceedsTermLimit(delta)"),
	},
	{
		"M23 a restore starts at the floor of its backup", "clustermap.TestSecondRestoreExceedsTermsOfFirst",
		replaceText("model/clustermap", ", origin.Ceiling.GetTerm(now))", ")"),
	},
	{
		"M24 a term is not renewed", "simulator.TestTokensRiseThroughExhaustedTerms",
		skipStatement("protocol/core", "control.layer.RequestNewTerms(*terms)"),
	},
	{
		"M24 a renewal yields to every other change", "membership.TestTermIsRenewedWhileEveryPassChangesMap",
		forceFalse("protocol/membership/leader", "l.hasPostponedTerms && len(input.Removed) == 0"),
	},
	{
		"M24 a home exceeds the sequences of its term", "simulator.TestTokensRiseThroughExhaustedTerms",
		replaceText("protocol/home", "d.lastCounter == h.clusterMap.Settings.GetMaxCounter()", "false"),
	},
}
