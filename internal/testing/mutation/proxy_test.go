package mutation

// proxyMutations remove rules R12, R13 and R15, and B5 for proxied writes.
var proxyMutations = []mutation{
	{
		"R12 every member is a voter", "placement.TestSelectionSize",
		replaceText("protocol/placement", "max(1, int(settings.NodesPerVoter))", "1"),
	},
	{
		"R12 a coordinator is selected like any node", "placement.TestSelectionAvoidsCoordinators",
		forceFalse("protocol/placement", "slices.Contains(input.Coordinators, known.name)"),
	},
	{
		"R13 a partner accepts the write of an expelled owner", "replication.TestRaceProxyPassesOnWriteOfExpelledOwner",
		forceFalse("protocol/replication", "!v.clusterMap.IsMember(message.Owner)"),
	},
	{
		"R13 a proxy passes on a write that it refused", "replication.TestRaceProxyRefusesWriteThatPartnerWouldAccept",
		forceFalse("protocol/replication", "!isAccepted"),
	},
	{
		"R13 a proxy acknowledges before its fsync", "replication.TestProxiedWriteAwaitsBothSyncs",
		replaceText("protocol/replication", "add(proxied.Position,", "add(0,"),
	},
	{
		"R13 a partner acknowledges before its fsync", "replication.TestProxiedWriteAwaitsBothSyncs",
		replaceText("protocol/replication", "add(position, proxy,", "add(0*position, proxy,"),
	},
	{
		"R15 several nodes share the replicas of a lost voter", "placement.TestTriplesSurviveSimultaneousReplacements",
		skipStatement("protocol/placement", "holder.successor = best"),
	},
	{
		"R15 the loss of a zone dissolves triples at once", "placement.TestTriplesReturnAfterZoneLoss",
		skipStatement("protocol/placement", "l.hasSplitTriples = true"),
	},
	{
		"R15 overlapping groups stay", "placement.TestOverlappingLayoutConvergesToTriples",
		forceFalse("protocol/placement#rebalance", "l.tripleCount > 0"),
	},
	{
		"B5 a proxy queues writes for a congested voter", "replication.TestProxySkipsCongestedVoter",
		forceFalse("protocol/replication", "v.host.IsCongested(replica.Incarnation)"),
	},
	{
		"B5 a proxy sends no markers", "core.TestProxiedWritesAreFollowedByMarkers",
		forceFalse("protocol/core", "message.Kind() == replication.KindProxiedWrite"),
	},
}
