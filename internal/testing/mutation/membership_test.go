package mutation

import "slices"

// membershipMutations remove rules M1 to M10.
var membershipMutations = []mutation{
	{
		"M1 a change applies to any epoch", "membership.TestRaceCommitDecidedOnOldNext",
		slices.Concat(
			forceFalse("model/clustermap", "delta.BaseEpoch != m.Epoch"),
			forceTrue("protocol/membership/coordinator", "entry.MapChange.Delta.BaseEpoch == s.Map.Epoch"),
		),
	},
	{
		"M1 a frame for another incarnation is accepted", "simulator.TestRaceGrantDelayedPastRestart",
		slices.Concat(
			forceFalse("protocol/core", "clustermap.Incarnation(header.To) != e.view.self"),
			replaceText("protocol/membership/member", "self == deadline.self &&", "self <= deadline.self &&"),
		),
	},
	{
		"M1 a frame from an expelled incarnation is accepted", "core.TestFramesOfOtherIncarnationsAreRejected",
		replaceText("protocol/core", "sender == nil {\n\t\treturn false", "sender == nil {\n\t\treturn true"),
	},
	{
		"M1 a frame is handled before its sender's map", "simulator.TestRaceMessageOvertakesMap",
		forceTrue("protocol/core", "header.Epoch <= installedEpoch"),
	},
	{
		"M1 a map goes back", "membership.TestOlderFullMapIsIgnored",
		forceFalse("protocol/membership/member", "cache.hasEpoch(full.Epoch)"),
	},
	{
		"M1 an incarnation is reused", "clustermap.TestApplyRejectsInvalidDelta",
		forceTrue("model/clustermap", "member.Incarnation > next.LastIncarnation"),
	},
	{
		"M2 a lease is granted without a round", "membership.TestReplacedLeaderGrantsNothing",
		replaceText("protocol/membership/leader", "l.rounds.grants = append(l.rounds.grants, grant)", "l.sendLeaseReply(&grant, l.getLeaseDuration())"),
	},
	{
		"M2 a round that began before the request grants it", "membership.TestRaceRoundBeganBeforeRequest",
		replaceText("protocol/membership/leader", "l.rounds.started + 1}", "l.rounds.started}"),
	},
	{
		"M2 a leader grants before it has applied its inherited log", "membership.TestRaceNewLeaderInheritsUncommittedExpulsion",
		slices.Concat(
			replaceText("protocol/membership/coordinator", "if len(entries) == 0 {", "if len(entries) == 0 && c.role.RaftState != raft.StateLeader {"),
			forceTrue("protocol/membership/coordinator", "c.Log.getTerm(c.Applied) == c.Log.Term"),
			replaceText("protocol/membership/leader", "l.rounds.grants = append(l.rounds.grants, grant)", "l.sendLeaseReply(&grant, l.getLeaseDuration())"),
		),
	},
	{
		"M2 a lease counts from the reply", "membership.TestDelayedGrantCountsFromRequest",
		replaceText("protocol/membership/member#HandleLeaseReply", "reply.SentAt.Add(", "m.Now.Add("),
	},
	{
		"M2 a suspend does not void the lease", "simulator.TestRaceOwnerResumesFromSuspend",
		forceTrue("model/clock", "i.Wall-i.Slew < deadline.Wall-deadline.Slew"),
	},
	{
		"M2 a lease runs on the slewed clock", "membership.TestLeaseExpiresBeforeExpulsionWhileClocksSlew",
		replaceText("model/clock", "f.estimateRaw(slewed.Monotonic)", "slewed.Monotonic"),
	},
	{
		"M2 a slew hides a suspend", "clock.TestSlewHidesNoSuspendFromLease",
		replaceText("model/clock", "i.Wall-i.Slew < deadline.Wall-deadline.Slew", "i.Wall < deadline.Wall"),
	},
	{
		"M3 no margin for drift", "membership.TestLeaseOnSlowClockExpiresBeforeExpulsion",
		replaceText("protocol/membership/leader", "1+l.member.Config.MaxClockDrift", "1"),
	},
	{
		"M3 a member that is being expelled still gets leases", "membership.TestMemberInMinorityResignsOnceAndRejoinsPromptly",
		slices.Concat(
			replaceText("protocol/membership/leader", "entry == nil || entry.removalReason != 0", "entry == nil"),
			replaceText("protocol/membership/leader", "; entry != nil && entry.removalReason == 0", "; entry != nil"),
		),
	},
	{
		"M3 an expulsion does not wait for the lease", "membership.TestMemberInMinorityResignsOnceAndRejoinsPromptly",
		replaceText("protocol/membership/leader", "!= 0 && entry.renewedAt <= cutoff", "!= 0 && cutoff == cutoff"),
	},
	{
		"M3 a new leader assumes no leases", "membership.TestReelectedLeaderHonorsLeasesOfInterveningLeader",
		slices.Concat(
			replaceText("protocol/membership/leader", "l.synchronizeLeases(0)", "l.synchronizeLeases(-time.Hour)"),
			replaceText("protocol/health", "max(state.confirmedAt, state.excusedUntil)", "state.confirmedAt"),
		),
	},
	{
		"M3 a lease table survives another leader's term", "membership.TestReelectedLeaderHonorsLeasesOfInterveningLeader",
		forceTrue("protocol/membership/leader", "former.term+1 == term"),
	},
	{
		"M3 silence counts during the leader's stall", "membership.TestStalledLeaderExpelsNobody",
		replaceText("protocol/membership/leader", "min(sinceRound, l.leases.maxUnconfirmedTime)", "sinceRound"),
	},
	{
		"M4 a drain keeps the home term", "simulator.TestRaceDrainMovesHome",
		replaceText("protocol/placement", "if partition.HomeEpoch != draft.Epoch", "if partition.HomeEpoch != draft.Epoch && !draft.IsMember(partition.Home)"),
	},
	{
		"M4 an expelled home keeps its partitions", "placement.TestRandomFaultsKeepRulesAndConverge",
		replaceText("protocol/placement", "assignOrphanedHomes(draft, p.probations, input.SlowHolders)", "if !isPlaced(draft) { assignOrphanedHomes(draft, p.probations, input.SlowHolders) }"),
	},
	{
		"M4 a former home keeps its directory", "owner.TestRaceHomeMovesWithoutExpulsion",
		skipStatement("protocol/home", "delete(h.directories, id)"),
	},
	{
		"M5 an expelled node keeps its incarnation", "membership.TestExpelledNodeRejoinsAsNewIncarnation",
		skipStatement("protocol/membership/member#updateSelf", "m.resetMember()"),
	},
	{
		"M5 an expelled node does not verify its handles", "simulator.TestExpulsionEndsOnlyReplacedHandles",
		replaceText("protocol/core", "p.shard.Close()", "[]*owner.Request(nil)"),
	},
	{
		"M5 a new incarnation's lease is valid for the former one", "core.TestLeaseBelongsToOneIncarnation",
		forceTrue("protocol/core", "current.self == self"),
	},
	{
		"M6 a restarted coordinator trusts its disk", "membership.TestRaceCoordinatorVotesTwiceAfterLosingDisk",
		forceTrue("protocol/membership/coordinator", "counts.logCount > quorumSize"),
	},
	{
		"M6 recovery needs one report fewer", "membership.TestRaceCoordinatorVotesTwiceAfterLosingDisk",
		replaceText("protocol/membership/coordinator", "c.countLogs(raftVoters).runningCount >=", "c.countLogs(raftVoters).runningCount+1 >="),
	},
	{
		"M6 recovery does not vote for itself", "membership.TestRaceCoordinatorVotesTwiceAfterLosingDisk",
		replaceText("protocol/membership/coordinator", "c.Log.Vote = c.Identity.ID", "c.Log.Vote = 0"),
	},
	{
		"M6 recovery ignores higher terms", "membership.TestRaceCoordinatorVotesTwiceAfterLosingDisk",
		skipStatement("protocol/membership/coordinator", "selected.Term = max(selected.Term, log.Term)"),
	},
	{
		"M6 recovery keeps its own log", "membership.TestRaceOldDiskWhileLeaderUsesPreviousConfiguration",
		forceFalse("protocol/membership/coordinator", "log.isHigherThan(&selected)"),
	},
	{
		"M6 recovery covers only the last configuration", "membership.TestRaceOldDiskWhileLeaderUsesPreviousConfiguration",
		replaceText("protocol/membership/coordinator", "range configurations {", "range configurations[len(configurations)-1:] {"),
	},
	{
		"M6 recovery ignores the configuration at the checkpoint", "membership.TestRecoveryCoversConfigurationsSinceLastCommittedCheckpoint",
		replaceText("protocol/membership/coordinator", "{set.Marked.Coordinators, set.Current}", "{set.Current}"),
	},
	{
		"M6 a message with another start vector is accepted", "membership.TestRaceAppendFromFormerStartArrivesLate",
		replaceText("protocol/membership/coordinator", "c.send(message.From, messages.NoPayload, nil)\n\t\treturn", "c.send(message.From, messages.NoPayload, nil)"),
	},
	{
		"M6 a change of the start vector keeps the votes", "membership.TestRaceVoteFromFormerStartArrivesLate",
		replaceText("protocol/membership/coordinator", "wasLeader :=", "if c.Node != nil { return }; wasLeader :="),
	},
	{
		"M6 a change of the start vector keeps the reports", "membership.TestRaceReporterRestartsDuringRecovery",
		skipStatement("protocol/membership/coordinator", "c.recovery.discardReports()"),
	},
	{
		"M6 a coordinator runs under an exceeded start number", "membership.TestOldDiskGetsNewStartNumber",
		replaceText("protocol/membership/coordinator", "if wasExceeded {", "if false && wasExceeded {"),
	},
	{
		"M6 recovery takes the longest log", "membership.TestRecoverySelectsLogByTermAndRaisesCommit",
		replaceText("protocol/membership/coordinator", "term > otherTerm || term == otherTerm &&", "term+otherTerm > 0 &&"),
	},
	{
		"M6 recovery ignores reported commit indexes", "membership.TestRecoverySelectsLogByTermAndRaisesCommit",
		skipStatement("protocol/membership/coordinator", "selected.RaiseCommit(log.Commit, log.getTerm(log.Commit))"),
	},
	{
		"M6 recovery commits an entry of another term", "membership.TestRecoverySelectsLogByTermAndRaisesCommit",
		forceFalse("protocol/membership/coordinator", "r.getTerm(index) != term"),
	},
	{
		"M6 a change of coordinators does not wait for the checkpoint", "membership.TestCoordinatorChangeNeedsCurrentCheckpoint",
		replaceText("protocol/membership/coordinator", "|| s.NeedsCheckpoint {", "{"),
	},
	{
		"M6 a change of coordinators applies to any checkpoint", "membership.TestCoordinatorChangeNeedsCurrentCheckpoint",
		forceFalse("protocol/membership/coordinator", "change.CheckpointIndex != s.Marked.Index"),
	},
	{
		"M6 recovery keeps reports that precede its directory", "membership.TestRecoveryRequestsReportsThatPrecedeItsRegistryAgain",
		replaceText("protocol/membership/coordinator", "c.selectLog(); !hasCheckpoint", "c.selectLog(); false && !hasCheckpoint"),
	},
	{
		"M6 a wiped coordinator skips recovery", "membership.TestWipedCoordinatorDoesNotSkipRecovery",
		forceTrue("protocol/membership", "own.Incarnation == l.GetAcceptedIncarnation()"),
	},
	{
		"M7 the bootstrap node is the only first coordinator", "membership.TestBootstrapNodeOnFirstDiskDoesNotForkCluster",
		slices.Concat(
			forceFalse("protocol/membership/coordinator", "name != config.Name"),
			forceFalse("protocol/membership/messages", "len(r.Coordinators) == 1"),
			forceTrue("protocol/membership/coordinator", "c.mayRunAlone(&selected)"),
		),
	},
	{
		"M7 a host name becomes a fourth zone", "membership.TestFourthZoneMustBeConfigured",
		forceTrue("protocol/membership/leader", "!request.NeedsZoneCheck"),
	},
	{
		"M7 a restart avoids the zone check", "membership.TestFourthZoneMustBeConfigured",
		forceTrue("protocol/membership/member", "!m.needsZoneCheck"),
	},
	{
		"M7 the zone check ignores first coordinators that have not joined", "membership.TestNewClusterWithoutZonesAdmitsOnlyItsCoordinators",
		skipStatement("protocol/membership/leader", "zones.unknownCount++"),
	},
	{
		"M7 the zone check refuses a former member", "membership.TestFormerMembersRestartWithoutZones",
		skipStatement("protocol/membership/member", "m.endZoneCheck()"),
	},
	{
		"M7 a cluster of one node grows", "membership.TestOneNodeClusterAdmitsNoOtherNode",
		forceFalse("protocol/membership/leader", "l.member.GetRegistry().ExcludesNode(request.Name)"),
	},
	{
		"M7 a sole Raft voter with seeds runs alone", "membership.TestSoleRaftVoterWithSeedsDoesNotRunAlone",
		forceFalse("protocol/membership/coordinator", "c.member.HasOtherSeed()"),
	},
	{
		"M7 a sole Raft voter of several initial nodes runs alone", "membership.TestSoleRaftVoterOfSeveralNodesDoesNotRunAlone",
		forceTrue("protocol/membership/coordinator", "MustDecodeState(log.Snapshot).Map.Settings.InitialNodeCount <= 1"),
	},
	{
		"M7 the bootstrap node's log wins a tie", "membership.TestRaceSecondCreationPrecedesFirstElection",
		replaceText("protocol/membership/coordinator#selectLog", "slices.Backward(", "slices.All("),
	},
	{
		"M7 a second bootstrap node's start number counts", "membership.TestSecondBootstrapNodeCausesNoElection",
		slices.Concat(
			replaceText("protocol/membership", "!l.GetRegistry().PermitsID(message.From, message.Name)", "l.GetRegistry().IsRetired(message.From)"),
			forceTrue("protocol/membership/coordinator#AdmitSender", "listed == nil"),
		),
	},
	{
		"M7 a join evicts the holder of its name", "membership.TestJoinNeverEvictsLiveHolder",
		replaceText("protocol/membership/leader", "waiting.lastHeardAt =", "if holder != nil { l.leases.members[holder.Incarnation].removalReason = clustermap.ReasonSilent }; waiting.lastHeardAt ="),
	},
	{
		"M7 a second process gets the holder's incarnation", "membership.TestJoinNeverEvictsLiveHolder",
		slices.Concat(
			forceTrue("protocol/membership/leader", "l.coordinator.State.Tokens[holder.Incarnation] == request.Token"),
			replaceText("protocol/membership/leader", "l.acceptJoin(fromAddress, holder.Incarnation)", "l.member.Host.Send(fromAddress, &messages.JoinReply{Token: request.Token, Incarnation: holder.Incarnation, Epoch: l.getMap().Epoch})"),
		),
	},
	{
		"M7 an empty disk founds a cluster", "membership.TestEmptyDisksNeverFoundCluster",
		replaceText("protocol/membership/coordinator#LoadRecords", "stored := new(StoredState)", "if len(records) == 0 { records = EncodeBootstrapRecords(NewBootstrapState(config, clustermap.Settings{ClusterID: config.ClusterID, PartitionCount: 1, FirstHomeTerm: 1}, nil)) }; stored := new(StoredState)"),
	},
	{
		"M7 a second bootstrap node keeps the first bootstrap node's Raft ID", "membership.TestSecondCreationJoinsExistingCluster",
		forceTrue("protocol/membership/messages", "entry == nil || entry.Name == name"),
	},
	{
		"M7 a bootstrap node starts although it knows of another", "membership.TestBootstrapNodeThatKnowsOfAnotherCreationDoesNotStart",
		forceTrue("protocol/membership/coordinator", "r.creationError == nil"),
	},
	{
		"M7 a peer of another cluster is accepted", "transport.TestOtherClusterIsRefused",
		forceFalse("runtime/transport", "peer.ClusterID != h.ClusterID"),
	},
	{
		"M7 a disk of another cluster is accepted", "storage.TestOpenRefusalsLoseNothing",
		forceFalse("runtime/storage", "stored.ClusterID != expected.ClusterID || stored.NodeName != expected.NodeName"),
	},
	{
		"D2 a failed disk is not reported", "membership.TestFailedDiskCostsCoordinatorRoleButNotMembership",
		forceTrue("protocol/membership/member", "!m.diskFailed"),
	},
	{
		"M9 a leaving node keeps its lease", "membership.TestRollingRestartKeepsEveryOtherLease",
		skipStatement("protocol/membership/member", "m.Host.SetLease(m.maps.self, clock.Instant{})"),
	},
	{
		"M9 a leaving node accepts a late grant", "membership.TestRaceGrantArrivesAfterLeaseIsRelinquished",
		replaceText("protocol/membership/member", "|| m.departure.leaving ||", "||"),
	},
	{
		"M10 clients and a restore overlap", "backup.TestClientsAndRestoreExcludeEachOther",
		forceTrue("protocol/core", "isRestore == p.awaitsRestore()"),
	},
}
