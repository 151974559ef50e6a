package mutation

// takeoverMutations remove the rules that make the takeovers after a crash cheap (R4, R11, B12).
var takeoverMutations = []mutation{
	{
		"R4 a load never uses the node's own copy", "replication.TestLoadThatAnotherNodeHasGrantedUsesOwnCopy",
		forceFalse("protocol/replication", "delay == chosenDelay && member.Incarnation == c.self"),
	},
	{
		"H8 a node grants and loads a record alone", "replication.TestLoadIsNotAnsweredByItsOwnNodeAlone",
		forceTrue("protocol/replication", "home != c.self"),
	},
	{
		"R11 a new voter gets a patch first", "replication.TestNewMemberGetsSmallValueWithoutRefusal",
		skipStatement("protocol/replication", "outstanding.sentWhole = predictMissingBases(outstanding, configuration)"),
	},
}
