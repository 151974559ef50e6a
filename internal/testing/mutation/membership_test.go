package mutation

import "slices"

// membershipMutations remove rules M1 to M10.
var membershipMutations = []mutation{
	{
		"M1 a change applies to any epoch", "membership.TestRaceCommitDecidedOnOldNext",
		slices.Concat(
			forceFalse("model/clustermap", "delta.BaseEpoch != m.Epoch"),
			forceTrue("protocol/membership", "entry.MapChange.Delta.BaseEpoch == s.Map.Epoch"),
		),
	},
	{
		"M1 a frame for another incarnation is accepted", "simulator.TestRaceGrantDelayedPastRestart",
		slices.Concat(
			forceFalse("protocol/core", "clustermap.Incarnation(header.To) != e.view.self"),
			replaceText("protocol/membership", "self == deadline.self &&", "self <= deadline.self &&"),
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
		forceFalse("protocol/membership", "m.hasEpoch(full.Epoch)"),
	},
	{
		"M1 an incarnation is reused", "clustermap.TestApplyRejectsInvalidDelta",
		forceTrue("model/clustermap", "member.Incarnation > next.LastIncarnation"),
	},
	{
		"M2 a lease is granted without a round", "membership.TestReplacedLeaderGrantsNothing",
		replaceText("protocol/membership", "d.rounds.grants = append(d.rounds.grants, grant)", "d.sendLeaseReply(&grant, d.getLeaseDuration())"),
	},
	{
		"M2 a round that began before the request grants it", "membership.TestRaceRoundBeganBeforeRequest",
		replaceText("protocol/membership", "d.rounds.started + 1}", "d.rounds.started}"),
	},
	{
		"M2 a leader grants before it has applied its inherited log", "membership.TestRaceNewLeaderInheritsUncommittedExpulsion",
		slices.Concat(
			replaceText("protocol/membership", "if len(entries) == 0 {", "if len(entries) == 0 && c.role.RaftState != raft.StateLeader {"),
			forceTrue("protocol/membership", "c.log.getTerm(c.applied) == c.log.Term"),
			replaceText("protocol/membership", "d.rounds.grants = append(d.rounds.grants, grant)", "d.sendLeaseReply(&grant, d.getLeaseDuration())"),
		),
	},
	{
		"M2 a lease counts from the reply", "membership.TestDelayedGrantCountsFromRequest",
		replaceText("protocol/membership#handleLeaseReply", "reply.SentAt.Add(", "l.now.Add("),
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
		replaceText("protocol/membership", "1+d.layer.config.MaxClockDrift", "1"),
	},
	{
		"M3 a member that is being expelled still gets leases", "membership.TestMemberInMinorityResignsOnceAndRejoinsPromptly",
		slices.Concat(
			replaceText("protocol/membership", "entry == nil || entry.removalReason != 0", "entry == nil"),
			replaceText("protocol/membership", "; entry != nil && entry.removalReason == 0", "; entry != nil"),
		),
	},
	{
		"M3 an expulsion does not wait for the lease", "membership.TestMemberInMinorityResignsOnceAndRejoinsPromptly",
		replaceText("protocol/membership", "!= 0 && entry.renewedAt <= cutoff", "!= 0 && cutoff == cutoff"),
	},
	{
		"M3 a new leader assumes no leases", "membership.TestReelectedLeaderHonorsLeasesOfInterveningLeader",
		slices.Concat(
			replaceText("protocol/membership", "d.synchronizeLeases(0)", "d.synchronizeLeases(-time.Hour)"),
			replaceText("protocol/health", "max(state.confirmedAt, state.excusedUntil)", "state.confirmedAt"),
		),
	},
	{
		"M3 a lease table survives another leader's term", "membership.TestReelectedLeaderHonorsLeasesOfInterveningLeader",
		forceTrue("protocol/membership", "former.term+1 == term"),
	},
	{
		"M3 silence counts during the leader's stall", "membership.TestStalledLeaderExpelsNobody",
		replaceText("protocol/membership", "min(sinceRound, d.leases.maxUnconfirmedTime)", "sinceRound"),
	},
	{
		"M4 a drain keeps the home term", "simulator.TestRaceDrainMovesHome",
		replaceText("protocol/placement", "if partition.HomeEpoch != draft.Epoch", "if partition.HomeEpoch != draft.Epoch && !draft.IsMember(partition.Home)"),
	},
	{
		"M4 an expelled home keeps its partitions", "placement.TestRandomFaultsKeepRulesAndConverge",
		replaceText("protocol/placement", "assignOrphanedHomes(draft)", "if !isPlaced(draft) { assignOrphanedHomes(draft) }"),
	},
	{
		"M4 a former home keeps its directory", "ownership.TestRaceHomeMovesWithoutExpulsion",
		skipStatement("protocol/home", "delete(h.directories, id)"),
	},
	{
		"M5 an expelled node keeps its incarnation", "membership.TestExpelledNodeRejoinsAsNewIncarnation",
		skipStatement("protocol/membership#updateSelf", "l.resetMember()"),
	},
	{
		"M5 an expelled node does not verify its handles", "simulator.TestExpulsionEndsOnlyReplacedHandles",
		replaceText("protocol/core", "owner.layer.Close()", "[]*ownership.Request(nil)"),
	},
	{
		"M5 a new incarnation's lease is valid for the former one", "core.TestLeaseBelongsToOneIncarnation",
		forceTrue("protocol/core", "current.self == self"),
	},
	{
		"M6 a restarted coordinator trusts its disk", "membership.TestRaceCoordinatorVotesTwiceAfterLosingDisk",
		forceTrue("protocol/membership", "counts.logCount > quorumSize"),
	},
	{
		"M6 recovery needs one report fewer", "membership.TestRaceCoordinatorVotesTwiceAfterLosingDisk",
		replaceText("protocol/membership", "c.countLogs(raftVoters).runningCount >=", "c.countLogs(raftVoters).runningCount+1 >="),
	},
	{
		"M6 recovery does not vote for itself", "membership.TestRaceCoordinatorVotesTwiceAfterLosingDisk",
		replaceText("protocol/membership", "c.log.Vote = c.identity.ID", "c.log.Vote = 0"),
	},
	{
		"M6 recovery ignores higher terms", "membership.TestRaceCoordinatorVotesTwiceAfterLosingDisk",
		skipStatement("protocol/membership", "selected.Term = max(selected.Term, log.Term)"),
	},
	{
		"M6 recovery keeps its own log", "membership.TestRaceOldDiskWhileLeaderUsesPreviousConfiguration",
		forceFalse("protocol/membership", "log.isHigherThan(&selected)"),
	},
	{
		"M6 recovery covers only the last configuration", "membership.TestRaceOldDiskWhileLeaderUsesPreviousConfiguration",
		replaceText("protocol/membership", "range configurations {", "range configurations[len(configurations)-1:] {"),
	},
	{
		"M6 recovery ignores the configuration at the checkpoint", "membership.TestRecoveryCoversConfigurationsSinceLastCommittedCheckpoint",
		replaceText("protocol/membership", "{set.Marked.Coordinators, set.Current}", "{set.Current}"),
	},
	{
		"M6 a message with another start vector is accepted", "membership.TestRaceAppendFromFormerStartArrivesLate",
		replaceText("protocol/membership", "c.send(message.From, noPayload, nil)\n\t\treturn", "c.send(message.From, noPayload, nil)"),
	},
	{
		"M6 a change of the start vector keeps the votes", "membership.TestRaceVoteFromFormerStartArrivesLate",
		replaceText("protocol/membership", "wasLeader :=", "if c.node != nil { return }; wasLeader :="),
	},
	{
		"M6 a change of the start vector keeps the reports", "membership.TestRaceReporterRestartsDuringRecovery",
		skipStatement("protocol/membership", "c.recovery.discardReports()"),
	},
	{
		"M6 a coordinator runs under an exceeded start number", "membership.TestOldDiskGetsNewStartNumber",
		replaceText("protocol/membership", "if wasExceeded {", "if false && wasExceeded {"),
	},
	{
		"M6 recovery takes the longest log", "membership.TestRecoverySelectsLogByTermAndRaisesCommit",
		replaceText("protocol/membership", "term > otherTerm || term == otherTerm &&", "term+otherTerm > 0 &&"),
	},
	{
		"M6 recovery ignores reported commit indexes", "membership.TestRecoverySelectsLogByTermAndRaisesCommit",
		skipStatement("protocol/membership", "selected.raiseCommit(log.Commit, log.getTerm(log.Commit))"),
	},
	{
		"M6 recovery commits an entry of another term", "membership.TestRecoverySelectsLogByTermAndRaisesCommit",
		forceFalse("protocol/membership", "r.getTerm(index) != term"),
	},
	{
		"M6 a change of coordinators does not wait for the checkpoint", "membership.TestCoordinatorChangeNeedsCurrentCheckpoint",
		replaceText("protocol/membership", "|| s.NeedsCheckpoint {", "{"),
	},
	{
		"M6 a change of coordinators applies to any checkpoint", "membership.TestCoordinatorChangeNeedsCurrentCheckpoint",
		forceFalse("protocol/membership", "change.CheckpointIndex != s.Marked.Index"),
	},
	{
		"M6 recovery keeps reports that precede its directory", "membership.TestRecoveryRequestsReportsThatPrecedeItsRegistryAgain",
		replaceText("protocol/membership", "c.selectLog(); !hasCheckpoint", "c.selectLog(); false && !hasCheckpoint"),
	},
	{
		"M6 a wiped coordinator skips recovery", "membership.TestWipedCoordinatorDoesNotSkipRecovery",
		forceTrue("protocol/membership", "own.Incarnation == l.member.incarnation"),
	},
	{
		"M7 the bootstrap node is the only first coordinator", "membership.TestBootstrapNodeOnFirstDiskDoesNotForkCluster",
		slices.Concat(
			forceFalse("protocol/membership", "name != config.Name"),
			forceFalse("protocol/membership", "len(d.Coordinators) == 1"),
			forceTrue("protocol/membership", "c.mayRunAlone(&selected)"),
		),
	},
	{
		"M7 a host name becomes a fourth zone", "membership.TestFourthZoneMustBeConfigured",
		forceTrue("protocol/membership", "!request.NeedsZoneCheck"),
	},
	{
		"M7 a restart avoids the zone check", "membership.TestFourthZoneMustBeConfigured",
		forceTrue("protocol/membership", "!l.needsZoneCheck"),
	},
	{
		"M7 the zone check ignores first coordinators that have not joined", "membership.TestNewClusterWithoutZonesAdmitsOnlyItsCoordinators",
		skipStatement("protocol/membership", "zones.unknownCount++"),
	},
	{
		"M7 the zone check refuses a former member", "membership.TestFormerMembersRestartWithoutZones",
		skipStatement("protocol/membership", "l.endZoneCheck()"),
	},
	{
		"M7 a cluster of one node grows", "membership.TestOneNodeClusterAdmitsNoOtherNode",
		forceFalse("protocol/membership", "d.layer.discovery.registry.excludesNode(request.Name)"),
	},
	{
		"M7 a sole Raft voter with seeds runs alone", "membership.TestSoleRaftVoterWithSeedsDoesNotRunAlone",
		forceFalse("protocol/membership", "c.layer.discovery.hasOtherSeed()"),
	},
	{
		"M7 a sole Raft voter of several initial nodes runs alone", "membership.TestSoleRaftVoterOfSeveralNodesDoesNotRunAlone",
		forceTrue("protocol/membership", "mustDecodeState(log.Snapshot).Map.Settings.InitialNodeCount <= 1"),
	},
	{
		"M7 the bootstrap node's log wins a tie", "membership.TestRaceSecondCreationPrecedesFirstElection",
		replaceText("protocol/membership#selectLog", "slices.Backward(", "slices.All("),
	},
	{
		"M7 a second bootstrap node's start number counts", "membership.TestSecondBootstrapNodeCausesNoElection",
		slices.Concat(
			replaceText("protocol/membership", "!l.discovery.registry.permitsID(message.From, message.Name)", "l.discovery.registry.isRetired(message.From)"),
			forceTrue("protocol/membership#admitSender", "listed == nil"),
		),
	},
	{
		"M7 a join evicts the holder of its name", "membership.TestJoinNeverEvictsLiveHolder",
		replaceText("protocol/membership", "waiting.lastHeardAt =", "if holder != nil { d.leases.members[holder.Incarnation].removalReason = clustermap.ReasonSilent }; waiting.lastHeardAt ="),
	},
	{
		"M7 a second process gets the holder's incarnation", "membership.TestJoinNeverEvictsLiveHolder",
		slices.Concat(
			forceTrue("protocol/membership", "d.coordinator.state.Tokens[holder.Incarnation] == request.Token"),
			replaceText("protocol/membership", "d.acceptJoin(fromAddress, holder.Incarnation)", "d.layer.host.Send(fromAddress, &joinReply{Token: request.Token, Incarnation: holder.Incarnation, Epoch: d.getMap().Epoch})"),
		),
	},
	{
		"M7 an empty disk founds a cluster", "membership.TestEmptyDisksNeverFoundCluster",
		replaceText("protocol/membership", "stored, err := loadRecords(", "if len(storedEntries) == 0 { storedEntries = encodeBootstrapRecords(newBootstrapState(&config, clustermap.Settings{ClusterID: config.ClusterID, PartitionCount: 1, FirstHomeTerm: 1}, nil)) }; stored, err := loadRecords("),
	},
	{
		"M7 a second bootstrap node keeps the first bootstrap node's Raft ID", "membership.TestSecondCreationJoinsExistingCluster",
		forceTrue("protocol/membership", "entry == nil || entry.Name == name"),
	},
	{
		"M7 a bootstrap node starts although it knows of another", "membership.TestBootstrapNodeThatKnowsOfAnotherCreationDoesNotStart",
		forceTrue("protocol/membership", "r.creationError == nil"),
	},
	{
		"M7 a peer of another cluster is accepted", "transport.TestOtherClusterIsRefused",
		forceFalse("runtime/transport", "peer.ClusterID != h.ClusterID"),
	},
	{
		"M7 a disk of another cluster is accepted", "storage.TestOpenRefusalsLoseNothing",
		forceFalse("runtime/storage", "stored != expected"),
	},
	{
		"D2 a failed disk is not reported", "membership.TestFailedDiskCostsCoordinatorRoleButNotMembership",
		forceTrue("protocol/membership", "!l.diskFailed"),
	},
	{
		"M9 a leaving node keeps its lease", "membership.TestRollingRestartKeepsEveryOtherLease",
		skipStatement("protocol/membership", "l.host.SetLease(l.maps.self, clock.Instant{})"),
	},
	{
		"M9 a leaving node accepts a late grant", "membership.TestRaceGrantArrivesAfterLeaseIsRelinquished",
		replaceText("protocol/membership", "|| l.departure.leaving ||", "||"),
	},
	{
		"M10 clients and a restore overlap", "backup.TestClientsAndRestoreExcludeEachOther",
		forceTrue("protocol/core", "isRestore == owner.awaitsRestore()"),
	},
}
