package mutation

import "slices"

// membershipMutations remove rules M1 to M10.
var membershipMutations = []mutation{
	{
		"M1 a change applies to any epoch", "membership.TestRaceCommitDecidedOnOldNext",
		slices.Concat(
			forceFalse("model/clustermap/delta.go", "delta.BaseEpoch != m.Epoch"),
			forceTrue("protocol/membership/state.go", "entry.MapChange.Delta.BaseEpoch == s.Map.Epoch"),
		),
	},
	{
		"M1 a frame for another incarnation is accepted", "simulator.TestRaceGrantDelayedPastRestart",
		slices.Concat(
			forceFalse("protocol/core/endpoint.go", "clustermap.Incarnation(header.To) != e.view.self"),
			replaceText("protocol/membership/contact.go", "self == deadline.self &&", "self <= deadline.self &&"),
		),
	},
	{
		"M1 a frame from an expelled incarnation is accepted", "core.TestFramesOfOtherIncarnationsAreRejected",
		replaceText("protocol/core/endpoint.go", "sender == nil {\n\t\treturn false", "sender == nil {\n\t\treturn true"),
	},
	{
		"M1 a frame is handled before its sender's map", "simulator.TestRaceMessageOvertakesMap",
		forceTrue("protocol/core/receive.go", "header.Epoch <= installedEpoch"),
	},
	{
		"M1 a map goes back", "membership.TestOlderFullMapIsIgnored",
		forceFalse("protocol/membership/maps.go", "m.hasEpoch(full.Epoch)"),
	},
	{
		"M1 an incarnation is reused", "clustermap.TestApplyRejectsInvalidDelta",
		forceTrue("model/clustermap/delta.go", "member.Incarnation > next.LastIncarnation"),
	},
	{
		"M2 a lease is granted without a round", "membership.TestReplacedLeaderGrantsNothing",
		replaceText("protocol/membership/leases.go", "d.rounds.grants = append(d.rounds.grants, grant)", "d.sendLeaseReply(&grant, d.getLeaseDuration())"),
	},
	{
		"M2 a round that began before the request grants it", "membership.TestRaceRoundBeganBeforeRequest",
		replaceText("protocol/membership/leases.go", "d.rounds.started + 1}", "d.rounds.started}"),
	},
	{
		"M2 a leader grants before it has applied its inherited log", "membership.TestRaceNewLeaderInheritsUncommittedExpulsion",
		slices.Concat(
			replaceText("protocol/membership/raft.go", "if len(entries) == 0 {", "if len(entries) == 0 && c.role.RaftState != raft.StateLeader {"),
			forceTrue("protocol/membership/raft.go", "c.log.getTerm(c.applied) == c.log.Term"),
			replaceText("protocol/membership/leases.go", "d.rounds.grants = append(d.rounds.grants, grant)", "d.sendLeaseReply(&grant, d.getLeaseDuration())"),
		),
	},
	{
		"M2 a lease counts from the reply", "membership.TestDelayedGrantCountsFromRequest",
		replaceText("protocol/membership/member.go", "reply.SentAt.Add(", "l.now.Add("),
	},
	{
		"M2 a suspend does not void the lease", "simulator.TestRaceOwnerResumesFromSuspend",
		forceTrue("model/clock/clock.go", "i.Wall-i.Slew < deadline.Wall-deadline.Slew"),
	},
	{
		"M2 a lease runs on the slewed clock", "membership.TestLeaseExpiresBeforeExpulsionWhileClocksSlew",
		replaceText("model/clock/slew.go", "f.estimateRaw(slewed.Monotonic)", "slewed.Monotonic"),
	},
	{
		"M2 a slew hides a suspend", "clock.TestSlewHidesNoSuspendFromLease",
		replaceText("model/clock/clock.go", "i.Wall-i.Slew < deadline.Wall-deadline.Slew", "i.Wall < deadline.Wall"),
	},
	{
		"M3 no margin for drift", "membership.TestLeaseOnSlowClockExpiresBeforeExpulsion",
		replaceText("protocol/membership/leases.go", "1+d.layer.config.MaxClockDrift", "1"),
	},
	{
		"M3 a member that is being expelled still gets leases", "membership.TestMemberInMinorityResignsOnceAndRejoinsPromptly",
		slices.Concat(
			replaceText("protocol/membership/leases.go", "entry == nil || entry.removalReason != 0", "entry == nil"),
			replaceText("protocol/membership/leases.go", "; entry != nil && entry.removalReason == 0", "; entry != nil"),
		),
	},
	{
		"M3 an expulsion does not wait for the lease", "membership.TestMemberInMinorityResignsOnceAndRejoinsPromptly",
		replaceText("protocol/membership/leases.go", "!= 0 && entry.renewedAt <= cutoff", "!= 0 && cutoff == cutoff"),
	},
	{
		"M3 a new leader assumes no leases", "membership.TestReelectedLeaderHonorsLeasesOfInterveningLeader",
		slices.Concat(
			replaceText("protocol/membership/leader.go", "d.synchronizeLeases(0)", "d.synchronizeLeases(-time.Hour)"),
			replaceText("protocol/health/detector.go", "max(state.confirmedAt, state.excusedUntil)", "state.confirmedAt"),
		),
	},
	{
		"M3 a lease table survives another leader's term", "membership.TestReelectedLeaderHonorsLeasesOfInterveningLeader",
		forceTrue("protocol/membership/leases.go", "former.term+1 == term"),
	},
	{
		"M3 silence counts during the leader's stall", "membership.TestStalledLeaderExpelsNobody",
		replaceText("protocol/membership/leases.go", "min(sinceRound, d.leases.maxUnconfirmedTime)", "sinceRound"),
	},
	{
		"M4 a drain keeps the home term", "simulator.TestRaceDrainMovesHome",
		replaceText("protocol/placement/homes.go", "if partition.HomeEpoch != draft.Epoch", "if partition.HomeEpoch != draft.Epoch && !draft.IsMember(partition.Home)"),
	},
	{
		"M4 an expelled home keeps its partitions", "placement.TestRandomFaultsKeepRulesAndConverge",
		replaceText("protocol/placement/planner.go", "assignOrphanedHomes(draft)", "if !isPlaced(draft) { assignOrphanedHomes(draft) }"),
	},
	{
		"M4 a former home keeps its directory", "ownership.TestRaceHomeMovesWithoutExpulsion",
		skipStatement("protocol/ownership/rebuild.go", "delete(h.directories, id)"),
	},
	{
		"M5 an expelled node keeps its incarnation", "membership.TestExpelledNodeRejoinsAsNewIncarnation",
		skipStatement("protocol/membership/member.go", "l.resetMember()"),
	},
	{
		"M5 an expelled node does not verify its handles", "simulator.TestExpulsionEndsOnlyReplacedHandles",
		replaceText("protocol/core/owner.go", "owner.layer.Close()", "[]*ownership.Request(nil)"),
	},
	{
		"M5 a new incarnation's lease is valid for the former one", "core.TestLeaseBelongsToOneIncarnation",
		forceTrue("protocol/core/control.go", "current.self == self"),
	},
	{
		"M6 a restarted coordinator trusts its disk", "membership.TestRaceCoordinatorVotesTwiceAfterLosingDisk",
		forceTrue("protocol/membership/recovery.go", "reportCount >= clustermap.ReadQuorumSize(len(raftVoters))"),
	},
	{
		"M6 recovery needs one report fewer", "membership.TestRaceCoordinatorVotesTwiceAfterLosingDisk",
		replaceText("protocol/membership/recovery.go", "return reportCount >=", "return reportCount+1 >="),
	},
	{
		"M6 recovery does not vote for itself", "membership.TestRaceCoordinatorVotesTwiceAfterLosingDisk",
		replaceText("protocol/membership/recovery.go", "c.log.Vote = c.identity.ID", "c.log.Vote = 0"),
	},
	{
		"M6 recovery ignores higher terms", "membership.TestRaceCoordinatorVotesTwiceAfterLosingDisk",
		skipStatement("protocol/membership/recovery.go", "selected.Term = max(selected.Term, log.Term)"),
	},
	{
		"M6 recovery keeps its own log", "membership.TestRaceOldDiskWhileLeaderUsesPreviousConfiguration",
		forceFalse("protocol/membership/recovery.go", "log.isHigherThan(&selected)"),
	},
	{
		"M6 recovery covers only the last configuration", "membership.TestRaceOldDiskWhileLeaderUsesPreviousConfiguration",
		replaceText("protocol/membership/recovery.go", "range configurations {", "range configurations[len(configurations)-1:] {"),
	},
	{
		"M6 recovery ignores the configuration at the checkpoint", "membership.TestRecoveryCoversConfigurationsSinceLastCommittedCheckpoint",
		replaceText("protocol/membership/recovery.go", "{set.Marked.Coordinators, set.Current}", "{set.Current}"),
	},
	{
		"M6 a message with another start vector is accepted", "membership.TestRaceAppendFromFormerStartArrivesLate",
		replaceText("protocol/membership/coordinator.go", "c.send(message.From, noPayload, nil)\n\t\treturn", "c.send(message.From, noPayload, nil)"),
	},
	{
		"M6 a change of the start vector keeps the votes", "membership.TestRaceVoteFromFormerStartArrivesLate",
		replaceText("protocol/membership/coordinator.go", "wasLeader :=", "if c.node != nil { return }; wasLeader :="),
	},
	{
		"M6 a change of the start vector keeps the reports", "membership.TestRaceReporterRestartsDuringRecovery",
		skipStatement("protocol/membership/coordinator.go", "c.recovery.discardReports()"),
	},
	{
		"M6 a coordinator runs under an exceeded start number", "membership.TestOldDiskGetsNewStartNumber",
		replaceText("protocol/membership/coordinator.go", "if wasExceeded {", "if false && wasExceeded {"),
	},
	{
		"M6 recovery takes the longest log", "membership.TestRecoverySelectsLogByTermAndRaisesCommit",
		replaceText("protocol/membership/raft_log.go", "term > otherTerm || term == otherTerm &&", "term+otherTerm > 0 &&"),
	},
	{
		"M6 recovery ignores reported commit indexes", "membership.TestRecoverySelectsLogByTermAndRaisesCommit",
		skipStatement("protocol/membership/recovery.go", "selected.raiseCommit(log.Commit, log.getTerm(log.Commit))"),
	},
	{
		"M6 recovery commits an entry of another term", "membership.TestRecoverySelectsLogByTermAndRaisesCommit",
		forceFalse("protocol/membership/raft_log.go", "r.getTerm(index) != term"),
	},
	{
		"M6 a change of coordinators does not wait for the checkpoint", "membership.TestCoordinatorChangeNeedsCurrentCheckpoint",
		replaceText("protocol/membership/registry.go", "|| s.NeedsCheckpoint {", "{"),
	},
	{
		"M6 a change of coordinators applies to any checkpoint", "membership.TestCoordinatorChangeNeedsCurrentCheckpoint",
		forceFalse("protocol/membership/registry.go", "change.CheckpointIndex != s.Marked.Index"),
	},
	{
		"M6 recovery keeps reports that precede its directory", "membership.TestRecoveryRequestsReportsThatPrecedeItsRegistryAgain",
		replaceText("protocol/membership/recovery.go", "c.selectLog(); !hasCheckpoint", "c.selectLog(); false && !hasCheckpoint"),
	},
	{
		"M6 a wiped coordinator skips recovery", "membership.TestWipedCoordinatorDoesNotSkipRecovery",
		forceTrue("protocol/membership/discovery.go", "own.Incarnation == l.member.incarnation"),
	},
	{
		"M7 the bootstrap node is the only first coordinator", "membership.TestBootstrapNodeOnFirstDiskDoesNotForkCluster",
		slices.Concat(
			forceFalse("protocol/membership/creation.go", "name != config.Name"),
			forceFalse("protocol/membership/creation.go", "len(d.Coordinators) == 1"),
			forceTrue("protocol/membership/recovery.go", "c.mayRunAlone(&selected)"),
		),
	},
	{
		"M7 a host name becomes a fourth zone", "membership.TestFourthZoneMustBeConfigured",
		forceTrue("protocol/membership/zones.go", "!request.NeedsZoneCheck"),
	},
	{
		"M7 a restart avoids the zone check", "membership.TestFourthZoneMustBeConfigured",
		forceTrue("protocol/membership/discovery.go", "!l.needsZoneCheck"),
	},
	{
		"M7 the zone check ignores first coordinators that have not joined", "membership.TestNewClusterWithoutZonesAdmitsOnlyItsCoordinators",
		skipStatement("protocol/membership/zones.go", "zones.unknownCount++"),
	},
	{
		"M7 the zone check refuses a former member", "membership.TestFormerMembersRestartWithoutZones",
		skipStatement("protocol/membership/member.go", "l.endZoneCheck()"),
	},
	{
		"M7 a cluster of one node grows", "membership.TestOneNodeClusterAdmitsNoOtherNode",
		forceFalse("protocol/membership/joins.go", "d.layer.discovery.registry.excludesNode(request.Name)"),
	},
	{
		"M7 a sole Raft voter with seeds runs alone", "membership.TestSoleRaftVoterWithSeedsDoesNotRunAlone",
		forceFalse("protocol/membership/creation.go", "c.layer.discovery.hasOtherSeed()"),
	},
	{
		"M7 a sole Raft voter of several initial nodes runs alone", "membership.TestSoleRaftVoterOfSeveralNodesDoesNotRunAlone",
		forceTrue("protocol/membership/creation.go", "mustDecodeState(log.Snapshot).Map.Settings.InitialNodeCount <= 1"),
	},
	{
		"M7 the bootstrap node's log wins a tie", "membership.TestRaceSecondCreationPrecedesFirstElection",
		replaceText("protocol/membership/recovery.go", "slices.Backward(", "slices.All("),
	},
	{
		"M7 a second bootstrap node's start number counts", "membership.TestSecondBootstrapNodeCausesNoElection",
		slices.Concat(
			replaceText("protocol/membership/coordinator.go", "!l.discovery.registry.permitsID(message.From, message.Name)", "l.discovery.registry.isRetired(message.From)"),
			forceTrue("protocol/membership/duplicates.go", "listed == nil"),
		),
	},
	{
		"M7 a join evicts the holder of its name", "membership.TestJoinNeverEvictsLiveHolder",
		replaceText("protocol/membership/joins.go", "waiting.lastHeardAt =", "if holder != nil { d.leases.members[holder.Incarnation].removalReason = clustermap.ReasonSilent }; waiting.lastHeardAt ="),
	},
	{
		"M7 a second process gets the holder's incarnation", "membership.TestJoinNeverEvictsLiveHolder",
		slices.Concat(
			forceTrue("protocol/membership/joins.go", "d.coordinator.state.Tokens[holder.Incarnation] == request.Token"),
			replaceText("protocol/membership/joins.go", "d.acceptJoin(fromAddress, holder.Incarnation)", "d.layer.host.Send(fromAddress, &joinReply{Token: request.Token, Incarnation: holder.Incarnation, Epoch: d.getMap().Epoch})"),
		),
	},
	{
		"M7 an empty disk founds a cluster", "membership.TestEmptyDisksNeverFoundCluster",
		replaceText("protocol/membership/layer.go", "stored, err := loadRecords(", "if len(storedEntries) == 0 { storedEntries = encodeBootstrapRecords(newBootstrapState(&config, clustermap.Settings{ClusterID: config.ClusterID, PartitionCount: 1, FirstHomeTerm: 1}, nil)) }; stored, err := loadRecords("),
	},
	{
		"M7 a second bootstrap node keeps the first bootstrap node's Raft ID", "membership.TestSecondCreationJoinsExistingCluster",
		forceTrue("protocol/membership/registry.go", "entry == nil || entry.Name == name"),
	},
	{
		"M7 a bootstrap node starts although it knows of another", "membership.TestBootstrapNodeThatKnowsOfAnotherCreationDoesNotStart",
		forceTrue("protocol/membership/recovery.go", "r.creationError == nil"),
	},
	{
		"M7 a peer of another cluster is accepted", "transport.TestOtherClusterIsRefused",
		forceFalse("runtime/transport/handshake.go", "peer.ClusterID != h.ClusterID"),
	},
	{
		"M7 a disk of another cluster is accepted", "storage.TestOpenRefusalsLoseNothing",
		forceFalse("runtime/storage/identity.go", "stored != expected"),
	},
	{
		"D2 a failed disk is not reported", "membership.TestFailedDiskCostsCoordinatorRoleButNotMembership",
		forceTrue("protocol/membership/layer.go", "!l.diskFailed"),
	},
	{
		"M9 a leaving node keeps its lease", "membership.TestRollingRestartKeepsEveryOtherLease",
		skipStatement("protocol/membership/member.go", "l.host.SetLease(l.maps.self, clock.Instant{})"),
	},
	{
		"M9 a leaving node accepts a late grant", "membership.TestRaceGrantArrivesAfterLeaseIsRelinquished",
		replaceText("protocol/membership/member.go", "|| l.departure.leaving ||", "||"),
	},
	{
		"M10 clients and a restore overlap", "backup.TestClientsAndRestoreExcludeEachOther",
		forceTrue("protocol/core/requests.go", "request.IsRestore == owner.awaitsRestore()"),
	},
}
