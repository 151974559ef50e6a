package mutation

// healthMutations remove the rules of package health.
var healthMutations = []mutation{
	{
		"M16 no wait in a widespread silence", "membership.TestMassSilenceGetsAnotherLeasePeriod",
		replaceText("protocol/health#ListFailures", "if isWidespread {", "if false && isWidespread {"),
	},
	{
		"M16 a return from a widespread silence excuses nobody", "membership.TestLastMemberOfMassSilenceKeepsItsExtension",
		forceFalse("protocol/health", "other.isInWidespreadSilence"),
	},
	{
		"M16 a member that receives nothing stays", "membership.TestMemberThatReceivesNothingIsExpelled",
		forceTrue("protocol/health", "renewal.HasNewGrant"),
	},
	{
		"M16 excuses have no limit", "membership.TestExcusesDoNotAddUp membership.TestStarvedMemberIsExpelledAfterTimeout",
		replaceText("protocol/health", "min(until, state.confirmedAt+d.config.MaxSilence)", "until"),
	},
	{
		"M16 an overload excuses a lost machine", "membership.TestLostMachineIsExpelledAfterOneLeaseInOverload",
		forceTrue("protocol/health", "!state.hasWatcher"),
	},
	{
		"M16 an overload excuses no member without a watcher", "membership.TestOverloadExcusesMemberWithoutWatcherForTenLeases",
		forceFalse("protocol/health", "!state.hasWatcher"),
	},
	{
		"M16 the handshakes after many joins excuse nobody", "membership.TestHandshakesAfterManyJoinsExcuseSilence",
		forceFalse("protocol/health", "now+d.config.PeerTimeout < d.connectedAt"),
	},
	{
		"D4 an election ends an overload", "membership.TestNewLeaderInheritsOverload",
		forceFalse("protocol/membership/leader", "m.IsClusterOverloaded()"),
	},
	{
		"M14 a starved member is expelled", "membership.TestStarvedMemberStaysAcrossElection",
		replaceText("protocol/health", "MaxSilence\n\t\td.excuseSilence(state, now)", "MaxSilence"),
	},
	{
		"M14 the notices end with the last slow probe", "exitwatcher.TestStarvedNodeGetsNoticesWhileItStaysBusyWithoutGrant",
		forceFalse("runtime/exitwatcher", "d.cpuTime.Nano()-previousCPUTime.Nano() >= int64(pollInterval/busyDivisor)"),
	},
	{
		"M14 a heartbeat always excuses", "membership.TestHeartbeatsExcuseNoSilenceWithoutOverload",
		forceTrue("protocol/health", "d.expectsDelays(now) || state.isSlow"),
	},
	{
		"M14 a demotion excuses the silence that caused it", "membership.TestCutOffMemberIsExpelledWhenOverloadEnds",
		forceTrue("protocol/health", "state.excusedUntil <= state.confirmedAt"),
	},
	{
		"D2 a demoted disk sets the usual delay", "membership.TestIdleClusterKeepsOneOfTwoSlowDisksDemoted",
		forceFalse("protocol/health", "state.demotion.Has(clustermap.SlowDisk)"),
	},
	{
		"M14 a heartbeat excuses a member that resigns", "membership.TestHeartbeatsDoNotExcuseMemberThatReceivesNothingAndResigns",
		replaceText("protocol/health", "state == nil || state.report.IsInMinority", "state == nil"),
	},
	{
		"M14 a node that receives nothing sends heartbeats", "simulator.TestOverloadDoesNotExcuseNodeThatReceivesNothing",
		forceFalse("protocol/health", "now-m.reception.receivedAt >= m.getLinkTimeout(false)"),
	},
	{
		"M14 a heartbeat never excuses", "membership.TestLostMachineIsExpelledAfterOneLeaseAfterItsDemotion",
		forceFalse("protocol/health", "d.expectsDelays(now) || state.isSlow"),
	},
	{
		"M8 a member in a minority stays", "simulator.TestNodeWithOneLinkResignsOnceAndRejoinsAfterRepair",
		forceFalse("protocol/health", "counts.requiresResignation()"),
	},
	{
		"M8 a node in a minority joins", "membership.TestMemberInMinorityResignsOnceAndRejoinsPromptly",
		forceTrue("protocol/membership/leader", "!waiting.request.IsWaiting"),
	},
	{
		"M8 a node that does not hear the leader is admitted", "membership.TestNodeThatDoesNotHearLeaderIsNotAdmitted",
		replaceText("protocol/membership/member", " || !state.hearsLeader()", ""),
	},
	{
		"M8 a node joins before most links work", "health.TestIdleNodeThatIsSuspectedResignsUntilMostLinksWork",
		forceFalse("protocol/health", "!counts.permitsJoin()"),
	},
	{
		"M8 a suspected node tests no link", "health.TestIdleNodeThatIsSuspectedResignsUntilMostLinksWork",
		forceFalse("protocol/health", "m.isSuspected.Load()"),
	},
	{
		"M8 a short silence counts in an overload", "health.TestSilenceMustLastLongerInOverload",
		replaceText("protocol/health", " || m.isOverloaded.Load() || m.links.overloadedAt > since", " || since < 0"),
	},
	{
		"M8 most members resign", "membership.TestResignationsThatAreBriefOrWidespreadExpelNobody",
		forceTrue("protocol/health", "d.leavesMajority(resigning, countStable(worst))"),
	},
	{
		"M8 a member resigns before one that lacks more links", "membership.TestOnlyMemberWithMostFailingLinksResigns",
		forceFalse("protocol/health", "state.report.FailingLinkCount < maxFailingCount"),
	},
	{
		"M8 a resignation outlasts the expulsion of another member", "membership.TestOnlyMemberWithMostFailingLinksResigns",
		forceFalse("protocol/health", "!isSettled"),
	},
	{
		"M8 a relay around a handshake counts as a broken link", "health.TestRelaysAroundFirstHandshakesCauseNoResignation",
		replaceText("protocol/health", "getLinkTimeout(!peer.hasDirectLinkWorked.Load())", "getLinkTimeout(false)"),
	},
	{
		"M8 the search for a relay does not count", "health.TestSearchForRelayCountsTowardsResignationInOverload",
		replaceText("protocol/health", "-m.getLinkTimeout(true)/searchTimeDivisor", "+0*searchTimeDivisor"),
	},
	{
		"M8 a rejoin forgets which links have worked", "health.TestNodeThatRejoinsFindsItsBrokenLinksAtOnce",
		replaceText("protocol/health", "if isNew {", "if isNew || previous.self != next.self {"),
	},
	{
		"M8 a node that rejoins tests no links", "health.TestNodeThatRejoinsFindsItsBrokenLinksAtOnce",
		forceFalse("protocol/health", "m.self.getMember().Process != 0"),
	},
	{
		"M15 the control lane tries only coordinators at first", "health.TestControlLaneFindsRelayInThirdZoneWithinLease",
		forceFalse("protocol/health", "mayConnect || current.relay.Load() != nil"),
	},
	{
		"M8 a leader that lacks most links stays", "membership.TestLeaderThatLacksMostLinksHandsOverOnce",
		forceFalse("protocol/membership/leader", "l.leases.detector.LacksMostLinks(member.Incarnation)"),
	},
	{
		"D2 a late ping brings no more pings", "health.TestPingsAreRareUntilOneIsLate",
		forceFalse("protocol/health", "config.showsQueue(cmp.Or(sample.answeredAt, now)-sample.sentAt, baseline)"),
	},
	{
		"D1 a slow member's report is not compressed", "owner.TestSlowMemberCompressesItsReport",
		forceFalse("protocol/home", "lookup.IsSlowMember(r.clusterMap, r.self)"),
	},
	{
		"D2 pings have no padding", "simulator.TestSlowMemberStaysDemotedInIdleClusterUntilItIsRepaired",
		replaceText("protocol/health", "return pingPadding", "return pingPadding[:0]"),
	},
	{
		"D3 an idle cluster restores a slow member", "simulator.TestSlowMemberStaysDemotedInIdleClusterUntilItIsRepaired",
		forceFalse("protocol/health", "current.hasSlowMember"),
	},
	{
		"D3 an overload restores a slow member", "membership.TestOverloadRestoresNoSlowMember",
		replaceText("protocol/health", "overloadDelayFactor, slowReasons", "overloadDelayFactor, 0"),
	},
	{
		"M15 a silent data lane gets no relay", "simulator.TestPartialPartitionExpelsNobody",
		skipStatement("protocol/health", "m.dataRouter.beginSearch(peer, causeSilence, now)"),
	},
	{
		"M15 a silent control lane gets no relay", "simulator.TestNewNodeJoinsWithoutLinkToLeader",
		forceFalse("protocol/core", "membership.ExpectsAnswer(message)"),
	},
	{
		"M15 only the end that hears nothing searches", "health.TestBrokenLinkIsRelayedUntilItIsRepaired",
		skipStatement("protocol/health", "r.handleProposal(sender, relay, now)"),
	},
	{
		"M15 one round trip selects a relay", "health.TestRacePausedPeerResumesDuringSearch",
		replaceText("protocol/health", "s.nextRoundAt = now + max(", "r.setRelay(peer, relay, now); s.nextRoundAt = now + max("),
	},
	{
		"M15 one direct reply ends a relayed path", "health.TestLinkThatFlapsEverySecondStaysRelayed",
		forceTrue("protocol/health", "current.replyCount >= recoveryReplyCount"),
	},
	{
		"M15 a relay bypasses a queue", "health.TestQueueOnDirectLinkIsNotBypassed",
		forceFalse("protocol/health", "now-testedAt > timeout"),
	},
	{
		"M15 the control lane tests relays behind broken links", "health.TestControlLaneTestsNoRelayThatDataLaneCannotReach",
		replaceText("protocol/health", "return relay.dataPath.relay.Load() == nil && !r.preferences[0]", "return !r.preferences[0]"),
	},
	{
		"M15 a draining relay stays", "health.TestUnreliableRelayIsReplacedWithoutLoss",
		forceFalse("protocol/health", "!currentRelay.isReliable()"),
	},
	{
		"D2 slowness is not relative to the others", "simulator.TestWidespreadSlownessDemotesNobody membership.TestSoleMemberWithTwoObserversIsComparedWithTheOthers",
		forceTrue("protocol/health", "len(delays) < 2"),
	},
	{
		"D2 one observer suffices", "membership.TestDemotionNeedsTwoObserversAndLastingFaultSignal",
		replaceText("protocol/health", "minObserverCount = 2", "minObserverCount = 1"),
	},
	{
		"D2 a fast observer does not count", "membership.TestDemotionNeedsTwoObserversAndLastingFaultSignal",
		replaceText("protocol/health", " && s[0] > limit/2", ""),
	},
	{
		"D4 an overload demotes like any other time", "membership.TestOverloadDemotesOnlyExtremeOutlier",
		forceFalse("protocol/health", "2*lateCount >= len(members)"),
	},
	{
		"D4 a long round trip is an overload", "membership.TestHighBaselineIsNoOverload",
		replaceText("protocol/health", "roundTrip.Delay, roundTrip.Baseline)", "roundTrip.Delay, 0)"),
	},
	{
		"D4 no round trip is measured as extreme", "health.TestRoundTripLongerThanWindowIsMeasured",
		forceTrue("protocol/health", "r.samples[0].answeredAt != 0"),
	},
	{
		"D4 a slow disk takes the slot of a slow member", "membership.TestSlowDiskDoesNotTakeSlotOfSlowMember",
		forceFalse("protocol/membership/leader", "reason == clustermap.Slow"),
	},
	{
		"M8 a resignation waits for no tests of links", "membership.TestResignationWaitsForTestsOfAllLinks",
		forceFalse("protocol/health", "state.report.HasUntestedLinks"),
	},
	{
		"M8 a member lags by its back-off after a repair", "health.TestBothEndsNoticeRepairTogether",
		skipStatement("protocol/health", "m.retestDirectLink(m.FindPeer(fromAddress))"),
	},
	{
		"M15 a renewal waits until both ends have a relay", "simulator.TestMemberWithoutLinksToCoordinatorsStays",
		skipStatement("protocol/core", "control.layer.UpdateLeaderRelay(c.monitor.FindControlRelay)"),
	},
	{
		"M16 pauses excuse a missing grant for ever", "health.TestMemberThatReceivesNothingIsExpelledAlthoughFewRenewalsArrive",
		forceTrue("protocol/health", "now-state.firstPauseAt < d.config.PeerTimeout"),
	},
	{
		"D2 a change of members ends the observation", "simulator.TestDemotionIsPromptWhileMembersChange",
		forceTrue("protocol/health", "former.assignedAt < since"),
	},
	{
		"D2 slow reads demote nobody", "membership.TestSlowReadsDemoteOnlyAnOutlier",
		forceFalse("protocol/health", "state.report.ReadDelay > factor*d.usualReadDelay"),
	},
	{
		"R16 a scan returns the copy without a value", "replication.TestScanTakesNoValuesFromDemotedVoter",
		forceFalse("protocol/replication#finishScanWithPage", "index >= 0"),
	},
	{
		"M14 old grants stop the heartbeats", "simulator.TestLateMemberWhoseGrantsAreQueuedStays",
		forceFalse("protocol/membership/member", "now-state.answeredAt > 3*interval"),
	},
	{
		"M14 a queue excuses only after its demotion", "simulator.TestSlowMemberStaysUntilItsDemotion",
		forceFalse("protocol/core", "c.monitor.IsReceiving()"),
	},
	{
		"M14 received frames excuse beyond PeerTimeout", "membership.TestReceivedFramesExcuseSilenceForPeerTimeout",
		replaceText("protocol/health", "min(now, state.confirmedAt+d.config.PeerTimeout)", "now"),
	},
	{
		"M16 a renewal without a grant is no excuse", "health.TestSlowMemberStaysWhileRetransmissionsStallItsLink simulator.TestSlowMemberWithoutWatcherStaysWhileItsGrantsStall",
		forceFalse("protocol/health", "renewal.IsReceiving"),
	},
	{
		"M8 lossy links count as failing", "health.TestLossyLinksCountAsFailingOnlyOnceTheyBreak",
		forceFalse("protocol/health", "m.isRelayedOnlyForLoss(peer)"),
	},
	{
		"M15 packet loss counts as a queue", "health.TestLinkWithHeavyLossIsRelayed",
		forceFalse("protocol/health", "isLosingPackets != nil"),
	},
	{
		"M15 a lossy link stays on a failed relay", "health.TestLossyLinkLeavesRelayThatFails",
		forceFalse("protocol/health", "current.relayCheck.isOverdue(now, timeout)"),
	},
	{
		"N9 late replies do not count", "node.TestLateRepliesOfMostMembersEndIsolation",
		skipStatement("runtime/monitor", "source.Queries.ObserveReplies(livenessTopic, liveness.recordReply)"),
	},
}
