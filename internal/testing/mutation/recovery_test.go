package mutation

// recoveryMutations remove the checks that a recovery has enough disks.
var recoveryMutations = []mutation{
	{
		"R7 an empty disk needs no declaration", "replication.TestRecoveryFromTooFewDisksNeedsEveryDeclaration",
		forceFalse("protocol/replication", "!replica.DiskLost"),
	},
	{
		"R8 a node is ready while its partitions wait", "simulator.TestEmptiedNodeIsNotReadyWhileItsPartitionsWait",
		replaceText("protocol/replication", "replica.Name == v.member.Name && replica.Incarnation != v.self", "len(configuration.Next) > 0 && replica.Name == v.member.Name && replica.Incarnation != v.self"),
	},
	{
		"M6 an empty log needs no declaration", "simulator.TestReturningDisksRecoverEveryWrite",
		forceTrue("protocol/membership/coordinator", "len(counts.undeclared) == 0"),
	},
	{
		"R8 a declaration without a leader does not reach the partitions", "simulator.TestRaceJoinIsLoggedBeforeDeclaration",
		skipStatement("protocol/membership/member", "m.repeatDeclaration()"),
	},
	{
		"R8 a voter that only rejoined counts as restarted", "simulator.TestRecoveryWithoutCrashedVotersNeedsProcessThatKeptRunning",
		forceFalse("model/clustermap", "member.GetProcess() == r.Process"),
	},
}
