package mutation

// declarationMutations remove the parts of M20.
var declarationMutations = []mutation{
	{
		"M20 a node without contact takes data messages", "simulator.TestCutOffVotersCommitNothingAfterDeclaration simulator.TestCutOffHoldersCommitNothingAfterDeclaration",
		forceTrue("protocol/membership", "now.Before(deadline.expiresAt)"),
	},
	{
		"M20 a declaration does not wait", "simulator.TestCutOffVotersCommitNothingAfterDeclaration",
		forceTrue("protocol/membership", "d.getTableTime() >= wait.endsAt"),
	},
	{
		"M20 most members give no contact", "simulator.TestMostMembersKeepCommittingAndCannotBeDeclaredLost",
		forceFalse("protocol/membership", "2*len(poll.witnesses) > len(l.maps.current.Members)"),
	},
	{
		"M20 a minority declares the others lost", "simulator.TestMostMembersKeepCommittingAndCannotBeDeclaredLost",
		replaceText("protocol/membership", "max(int(current.Settings.PeakMemberCount), len(current.Members))", "len(current.Members)"),
	},
	{
		"M20 the peak never falls", "simulator.TestPeakMemberCountFallsOnceNoReplicaIsAwaited",
		forceFalse("protocol/membership", "!hasExpelledReplica(current)"),
	},
}
