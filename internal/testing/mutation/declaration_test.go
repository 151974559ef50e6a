package mutation

// declarationMutations remove the parts of M20 and M22.
var declarationMutations = []mutation{
	{
		"M22 the leader applies a declaration that loses data", "membership.TestConcurrentDeclarationsLoseNoDataWithoutAcceptance",
		forceTrue("protocol/membership/leader", "extendedLoss == loss"),
	},
	{
		"M22 the leader assesses each declaration alone", "membership.TestConcurrentDeclarationsLoseNoDataWithoutAcceptance",
		replaceText("protocol/membership/leader", "AssessDeclaration(extended,", "AssessDeclaration([]string{request.Name},"),
	},
	{
		"M22 the caller does not refuse", "membership.TestDeclarationThatLosesDataNeedsAcceptance",
		replaceText("protocol/membership/member", "if !request.DiskLost || request.AcceptsDataLoss {", "if true {"),
	},
	{
		"M22 an empty coordinator needs no acceptance", "membership.TestDeclarationOfEmptyCoordinatorNeedsAcceptance",
		replaceText("protocol/membership/member", "m.awaitsDeclaration() && request.AcceptsDataLoss", "m.awaitsDeclaration()"),
	},
	{
		"M22 the loss of the coordinators' log is not recorded", "membership.TestDeclarationOfEmptyCoordinatorNeedsAcceptance",
		forceFalse("protocol/membership/leader", "l.coordinator.HasDeclaredVoter()"),
	},
	{
		"M22 an acknowledgement clears a later loss", "membership.TestDeclarationThatLosesDataNeedsAcceptance",
		replaceText("protocol/membership/leader", "next.DataLoss.Epoch == plan.acknowledgedLossEpoch", "plan.acknowledgedLossEpoch != 0"),
	},
	{
		"M20 a node without contact takes data messages", "simulator.TestCutOffVotersCommitNothingAfterDeclaration simulator.TestCutOffHoldersCommitNothingAfterDeclaration",
		forceTrue("protocol/membership/member", "now.Before(deadline.expiresAt)"),
	},
	{
		"M20 a declaration does not wait", "simulator.TestCutOffVotersCommitNothingAfterDeclaration",
		forceTrue("protocol/membership/leader", "l.getTableTime() >= wait.endsAt"),
	},
	{
		"M20 most members give no contact", "simulator.TestMostMembersKeepCommittingAndCannotBeDeclaredLost",
		forceFalse("protocol/membership/member", "2*len(poll.witnesses) > m.maps.current.CountStableMembers()"),
	},
	{
		"M20 a minority declares the others lost", "simulator.TestMostMembersKeepCommittingAndCannotBeDeclaredLost",
		replaceText("protocol/membership/leader", "max(int(current.Settings.PeakMemberCount), current.CountStableMembers())", "current.CountStableMembers()"),
	},
	{
		"M20 the peak never falls", "simulator.TestPeakMemberCountFallsOnceNoReplicaIsAwaited",
		forceFalse("protocol/membership/leader", "!hasExpelledReplica(current)"),
	},
}
