package mutation

// exitMutations remove the parts of M13, and of other rules for a node's departure.
var exitMutations = []mutation{
	{
		"B2 acquires for a silent owner hold back the others", "owner.TestStalledAcquiresExpireSteadilyWhileWritesAreFast",
		forceFalse("protocol/admission", "s.classes[Writes].hasFastCompletion"),
	},
	{
		"H9 an abrupt drain leaves its tokens attached", "owner.TestAbruptDrainThatCannotLeaveStillDetachesTokens",
		replaceText("protocol/owner", "if shard.IsDrainOverdue() {", "if false {"),
	},
	{
		"M13 a lease check ignores the revocation", "simulator.TestFalseExitNoticeGivesNoStaleRead",
		forceTrue("protocol/core", "!c.isRevoked(self)"),
	},
	{
		"M13 a revoked node keeps renewing", "simulator.TestRevokedNodeRejoinsWithoutNotice",
		skipStatement("protocol/core", "c.control.layer.ReportRevocation()"),
	},
	{
		"M13 a notice needs no join token", "membership.TestRaceExitNoticeFromEarlierCreation",
		forceFalse("protocol/membership/coordinator", "c.State.Tokens[notice.Incarnation] != notice.Token"),
	},
	{
		"M13 a notice is not forwarded", "membership.TestExitNoticeNeedsOnlyOneCoordinator",
		skipStatement("protocol/membership/coordinator", "m.SendToCoordinator(&entry, notice)"),
	},
	{
		"M13 the leader's exit starts no election", "membership.TestExitNoticeExpelsWithoutTimeout simulator.TestDeviceResumesSoonAfterExit",
		skipStatement("protocol/membership/coordinator", "c.replaceExitedLeader()"),
	},
	{
		"M13 a heartbeat of the exited leader counts", "membership.TestRaceHeartbeatFollowsExitOfLeader",
		forceFalse("protocol/membership/coordinator", "c.hasLeaderExited(message.GetTerm())"),
	},
	{
		"M13 a notice ends the current term", "membership.TestRaceLateExitNoticeMeetsRestartedLeader",
		replaceText("protocol/membership/coordinator", "if notice.LeaderTerm == c.Log.Term &&", "if notice.LeaderTerm = c.Log.Term;"),
	},
}
