package mutation

import "slices"

const (
	lossOfEphemeralNodesTest = "simulator.TestLossOfEphemeralNodesMovesNoRoleAndLosesNoWrite"
	ephemeralDeclarationTest = "simulator.TestEphemeralMembersNeitherPermitNorBlockDeclaration"
	ephemeralWitnessTest     = "simulator.TestOnlyStableNodesAreWitnessesOfRecovery"
	ephemeralSuccessorTest   = "simulator.TestEphemeralNodeTakesNoRoleOfFailedNode"
	ephemeralChurnTest       = "simulator.TestMapForgetsEphemeralNodes"
	ephemeralSpreadTest      = "simulator.TestLogsOfEphemeralNodesAreSpreadEvenly"
)

// includeEphemeralMembers makes the loop over the stable members of mapExpression visit all.
func includeEphemeralMembers(scope, mapExpression string) []Patch {
	return replaceText(scope, mapExpression+".ListStableMembers()", "func(yield func(*clustermap.Member) bool) { for index := range "+mapExpression+
		".Members { if !yield(&"+mapExpression+".Members[index]) { return } } }")
}

// ephemeralMutations remove rules M26 to M28, and L16.
var ephemeralMutations = []mutation{
	{"M26 every member is stable", lossOfEphemeralNodesTest, forceTrue("model/clustermap", "!m.Ephemeral")},
	{"M26 an ephemeral member is a home", ephemeralSuccessorTest, includeEphemeralMembers("protocol/placement#buildHomeTable", "draft")},
	{"M26 an ephemeral member is a coordinator", ephemeralSuccessorTest, includeEphemeralMembers("protocol/membership/leader#listCandidates", "l.getMap()")},
	{"M26 the zone of an ephemeral member counts", lossOfEphemeralNodesTest, forceTrue("model/clustermap#GetZoneRule", "member.IsStable()")},
	{"M26 ephemeral members are initial nodes", "simulator.TestEphemeralNodesDoNotCountAsInitialNodes", includeEphemeralMembers("protocol/placement#countServingMembers", "m")},
	{
		"M26 contact needs most of all members", "simulator.TestOnlyStableMembersAreWitnessesOfContact",
		replaceText("protocol/membership/member#addWitness", "m.maps.current.CountStableMembers()", "len(m.maps.current.Members)"),
	},
	{
		"M26 ephemeral members witness a declaration", ephemeralDeclarationTest,
		append(replaceText("protocol/membership/leader#handleRemovalRequest", "l.getMap().CountStableMembers()", "len(l.getMap().Members)"),
			includeEphemeralMembers("protocol/membership/leader#countMembersWithEpoch", "l.getMap()")...),
	},
	{
		"M26 ephemeral members raise the peak count", ephemeralDeclarationTest,
		replaceText("protocol/membership/leader#updatePeakMemberCount", "current.CountStableMembers()", "len(current.Members)"),
	},
	{"M26 an ephemeral node witnesses a recovery", ephemeralWitnessTest, forceFalse("protocol/membership/member#getWitnessName", "m.Config.IsEphemeral")},
	{
		"M26 a recovery waits for ephemeral nodes", ephemeralWitnessTest,
		replaceText("protocol/membership/coordinator#countExpectedWitnesses", "return current.CountStableMembers()", "return len(current.Members)"),
	},
	{
		"M26 cluster time follows ephemeral members", "simulator.TestClusterTimeIgnoresClocksOfEphemeralNodes",
		replaceText("protocol/clustertime#surveyClocks", "member := range current.ListStableMembers()", "_, member := range current.Members"),
	},
	{
		"M26 cluster time steps beside running ephemeral members", "simulator.TestClusterTimeContinuesFromEphemeralNodesAfterRestartOfStableOnes",
		replaceText("protocol/clustertime#recoverTime", "s.listPollAnswers(true)", "s.listPollAnswers(false)"),
	},
	{"M26 links to ephemeral members count", "simulator.TestLinksToEphemeralMembersCauseNoResignation", forceFalse("protocol/health#surveyLinks", "!peer.isStable()")},
	{
		"M26 stable members are compared with ephemeral ones", "simulator.TestBusyStableMembersAreNotSlowBesideIdleEphemeralOnes",
		slices.Concat(
			replaceText("protocol/health", "summarizeRoundTrips(d.stableMembers)", "summarizeRoundTrips(d.members)"),
			replaceText("protocol/health", "comparedRoundTrip := d.stableMembers,", "comparedRoundTrip := d.members,"),
		),
	},
	{
		"M26 ephemeral members use up the demotions of stable ones", "simulator.TestEphemeralMembersDoNotUseUpDemotionsOfStableOnes",
		forceTrue("protocol/membership/leader", "record.isStable == candidate.isStable"),
	},
	{
		"M27 an ephemeral node takes a stable name", "simulator.TestEphemeralNodeCannotTakeNameOfAbsentStableNode",
		forceFalse("protocol/membership/leader#handleJoinRequest", "request.IsEphemeral"),
	},
	{
		"M27 an ephemeral node joins in format 5", "simulator.TestEphemeralNodeJoinsOnlyInFormatThatHasThem",
		forceFalse("protocol/membership/member#tickMember", "m.awaitsEphemeralFormat()"),
	},
	{"M28 the leader looks for ephemeral nodes", ephemeralChurnTest, forceTrue("protocol/membership/coordinator", "member.IsStable()")},
	{
		"M28 the departure of an ephemeral member raises the peak count", ephemeralChurnTest,
		replaceText("protocol/membership/leader", "slices.ContainsFunc(planned.Removed, current.IsStableMember)", "slices.ContainsFunc(planned.Removed, current.IsMember)"),
	},
	{"M28 an ephemeral node keeps its zone counted", ephemeralChurnTest, forceTrue("protocol/placement#PlanAbsentZones", "member.IsStable()")},
	{
		"M28 an absent ephemeral node delays the format", "simulator.TestAbsentEphemeralNodeDoesNotDelayFormat",
		forceTrue("protocol/membership/member#recordExpulsions", "member.IsStable()"),
	},
	{"L16 an ephemeral member holds a log", lossOfEphemeralNodesTest, includeEphemeralMembers("protocol/placement#listCandidates", "draft")},
	{"L16 a small cluster has no logs", lossOfEphemeralNodesTest, forceFalse("protocol/placement", "m.CountStableMembers() < len(m.Members)")},
	{"L16 a cluster in one zone has no logs", lossOfEphemeralNodesTest, forceTrue("protocol/placement", "zoneRule > 1")},
	{"L16 a restarted holder gets no logs back", ephemeralSpreadTest, skipStatement("protocol/placement", "chosen.levelEphemeralLogs(draft, candidates, logCounts)")},
}
