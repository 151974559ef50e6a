package mutation

// creationMutations remove the rules that keep the creations of a cluster apart.
var creationMutations = []mutation{
	{
		"M32 a node of another creation connects", "integration.TestDiskOfDeletedClusterIsRefused",
		forceTrue("runtime/creation", "own.ID.isCompatible(peer.ID)"),
	},
	{
		"M32 any node recruits an empty one", "integration.TestRunningNodesOfDeletedClusterRecruitNoEmptyNode",
		forceFalse("runtime/creation", "!recruits"),
	},
	{
		"M32 a superseded coordinator recruits", "creation.TestSupersededCoordinatorRecruitsNobody",
		forceFalse("runtime/creation", "g.servingConflict.Load().isRecent()"),
	},
}
