package mutation

// slowMachineMutations remove the rules that keep slow machines and their repairs from setting the cluster's pace.
var slowMachineMutations = []mutation{
	{
		"D7 a slow owner stays", "simulator.TestSlowOwnerIsExpelledWithinStatedTime",
		forceFalse("protocol/health", "state.blockingTime >= d.config.MaxSilence"),
	},
	{
		"D7 an overload expels its slowest member", "health.TestOnlyOwnerThatIsFarSlowerThanOthersIsExpelled",
		replaceText("protocol/health", "max(d.config.MaxRoundTrip, overloadDelayFactor*usualRoundTrip)", "d.config.MaxRoundTrip+0*usualRoundTrip"),
	},
	{
		"D7 one prompt reply resets the time", "health.TestOnlyOwnerThatIsFarSlowerThanOthersIsExpelled",
		replaceText("protocol/health", "max(state.blockingTime-interval, 0)", "0"),
	},
	{
		"M8 the stalls of a slow member are broken links", "health.TestSlowMemberDoesNotResignWhileRetransmissionsStallItsLinks",
		forceFalse("protocol/health", "m.links.isSlow"),
	},
	{
		"M8 a demotion for broken links delays the resignation", "health.TestDemotionThatBrokenLinksCauseDelaysNoResignation",
		forceTrue("protocol/health", "counts.failing == 0 && counts.permitsJoin()"),
	},
	{
		"M8 the end of an overload breaks the links", "health.TestEndOfOverloadTurnsNoQueueIntoBrokenLink",
		forceFalse("protocol/health", "m.links.overloadedAt > since"),
	},
	{
		"M8 a peer whose replies arrive is unreachable", "health.TestPeerWhoseOldRepliesArriveIsNotUnreachable",
		replaceText("protocol/health", "min(s.waited, m.readClock()-peer.answeredAt.load())", "s.waited"),
	},
	{
		"M8 a resignation outlasts the repair by a back-off", "health.TestRepairEndsResignationWithinOneLease",
		forceFalse("protocol/health", "survey.isInMinority && current.self != 0"),
	},
	{
		"M8 a resignation cannot be withdrawn", "membership.TestResignationIsWithdrawnOnlyWhileLeaseRunsOut",
		forceFalse("protocol/membership/leader", "l.withdrawsResignation(entry, request)"),
	},
	{
		"M8 a resignation is withdrawn after its removal was proposed", "membership.TestResignationIsWithdrawnOnlyWhileLeaseRunsOut",
		forceTrue("protocol/membership/leader", "entry.renewedAt > l.getExpiryCutoff()"),
	},
	{
		"D8 a copy that adds no redundancy begins at once", "placement.TestCopiesThatAddNoRedundancyArePaced",
		replaceText("protocol/placement", "!hasAllCopies(draft, partition) && !mayDeferCopy(", "!mayDeferCopy("),
	},
	{
		"D8 such a copy begins in an overload", "placement.TestOverloadPostponesOnlyWorkThatAddsNoRedundancy",
		forceTrue("protocol/placement", "!current.postponesWork"),
	},
	{
		"D8 homes return in an overload", "placement.TestOverloadPostponesOnlyWorkThatAddsNoRedundancy",
		forceFalse("protocol/placement", "p.conditions.postponesWork"),
	},
	{
		"D8 an endless overload postpones copies for ever", "placement.TestOverloadPostponesOnlyWorkThatAddsNoRedundancy",
		forceTrue("protocol/placement", "now < t.startedAt+config.RetirementDelay"),
	},
	{
		"D8 overlapping lateness causes a full copy", "placement.TestOverlappingLatenessOfAllVotersCopiesNoPartition",
		replaceText("protocol/placement", "count >= 2*maxOptionalSetCount", "count >= maxOptionalSetCount"),
	},
	{
		"D8 the size of a copy does not count", "membership.TestSlownessMustOutlastCopyOfWhatMemberStores",
		replaceText("protocol/membership/leader", "DemotionBackoff, copyTime)", "DemotionBackoff, 0*copyTime)"),
	},
	{
		"D9 maps have no budget", "placement.TestLongCopyCommitsFewMaps",
		forceFalse("protocol/placement", "!p.budget.hasToken(input.Now)"),
	},
	{
		"D9 a demotion waits for the budget", "placement.TestLongCopyCommitsFewMaps",
		forceFalse("protocol/placement", "demotion&^member.Demotion != 0"),
	},
	{
		"M15 a relay around a handshake tests all links", "health.TestSlowHandshakeCausesNoFurtherHandshakes",
		replaceText("protocol/health", "relay != nil && !r.awaitsHandshake(peer)", "relay != nil"),
	},
	{
		"M15 a handshake is bypassed through further handshakes", "health.TestSlowHandshakeCausesNoFurtherHandshakes",
		replaceText("protocol/health", "avoidsHandshakes := r.awaitsHandshake(target)", "avoidsHandshakes := false"),
	},
	{
		"M15 a handshake gets no more time", "health.TestSlowHandshakeCausesNoFurtherHandshakes",
		replaceText("protocol/health", "r.lane != wire.ControlLane && isHandshaking != nil", "false && isHandshaking != nil"),
	},
	{
		"D2 a member is compared with its own report", "health.TestMemberIsNotComparedWithItsOwnReport",
		replaceText("protocol/health", "delays = delays[1:]", "delays = delays[0:]"),
	},
	{
		"O26 a saturated owner asks every voter", "readbarrier.TestOwnerWithoutAnswersAsksFewVoters",
		forceTrue("protocol/readbarrier", "b.askedCount < maxAskedWitnesses"),
	},
	{
		"O26 each late voter gets its own repetitions", "readbarrier.TestOwnerWithoutAnswersAsksFewVoters",
		forceFalse("protocol/readbarrier", "b.overdueCount > maxPromptRetries"),
	},
	{
		"O26 dead voters keep reads from the others", "readbarrier.TestDeadVotersDoNotKeepReadsFromOthers",
		forceTrue("protocol/readbarrier", "now < w.inFlight[0].sentAt+maxAskedTime"),
	},
	{
		"M15 the tests of a large cluster are as frequent", "health.TestQueueOfHandshakesGetsTimeForSizeOfCluster",
		skipStatement("protocol/health", "timeout *= time.Duration(r.monitor.directory.Load().sizeFactor)"),
	},
	{
		"M3 each expiry in a large cluster makes a map", "membership.TestLargeClusterExpelsRackInOneChange",
		forceTrue("protocol/membership/leader", "l.getMap().GetSizeFactor() == 1"),
	},
	{
		"D2 former peers add to the pings of a large cluster", "health.TestFormerPeersAddNoPingsInLargeCluster",
		forceFalse("protocol/health", "current.sizeFactor > 1"),
	},
	{
		"H15 all members ask the oldest", "membership.TestAbsencesSpreadAlongTree",
		replaceText("protocol/membership/member", "(index - 1) / m.Config.FanOut", "0"),
	},
	{
		"H15 a member passes on absences that it lacks", "membership.TestMemberPassesOnOnlyCompleteAbsences",
		forceTrue("protocol/membership/member", "m.findAbsenceSource() == nil"),
	},
	{
		"H15 a request follows every grant", "membership.TestUnansweredAbsenceRequestsBecomeRare",
		forceFalse("protocol/membership/member", "backoff.remainingSkips > 0"),
	},
	{
		"M1 a group follows from the order of the members", "membership.TestForwardersKeepTheirGroupsWhenMemberLeaves",
		replaceText("protocol/membership/leader", "uint64(member.Incarnation)%uint64(len(groups))", "len(grouped)/m.Config.FanOut"),
	},
	{
		"M15 a handshake that a test began gets no more time", "health.TestQueueOfHandshakesGetsTimeForSizeOfCluster",
		forceTrue("protocol/health", "s.roundCount != 1"),
	},
	{
		"M15 a handshake causes one on the control lane", "health.TestQueueOfHandshakesGetsTimeForSizeOfCluster",
		forceTrue("protocol/health", "!m.mayBeWaiting(peer)"),
	},
	{
		"M15 each search of the control lane connects to new relays", "health.TestSearchesOfControlLaneReuseTheirRelays",
		skipStatement("protocol/health", "seed = uint64(s.roundCount)"),
	},
}
