package mutation

// coordinatorMutations remove the rules for formats, settings, duplicate processes and elections.
var coordinatorMutations = []mutation{
	{
		"M1 a coordinator skips an entry that it cannot apply", "membership.TestCoordinatorStopsAtEntryThatItCannotApply",
		replaceText("protocol/membership/coordinator", "c.applyEntry(entry); err != nil", "c.applyEntry(entry); false && err != nil"),
	},
	{
		"M2 a round finishes before its index is applied", "membership.TestRaceLeaderGrantsBeforeItHasAppliedLoweredLease",
		forceTrue("protocol/membership/coordinator", "c.pendingReads[0].Index <= c.Applied"),
	},
	{
		"M6 an entry is acknowledged before its sync", "membership.TestNothingCommitsBeforeMajorityHasSynced",
		forceTrue("protocol/membership/coordinator", "c.member.IsLogSynced()"),
	},
	{
		"M12 the format rises during a planned stop", "membership.TestFormatAwaitsNodeThatStopsInOrderToGoBack",
		forceFalse("protocol/membership/coordinator", "slices.ContainsFunc(current.Members, mayBeGoingBack)"),
	},
	{
		"M6 a start number is used before its sync", "membership.TestCoordinatorIsSilentUntilStartNumberIsDurable",
		replaceText("protocol/membership/coordinator", "&c.Identity)\n\tc.blockUntilSynced()", "&c.Identity)"),
	},
	{
		"M6 a failed term keeps the election timeout", "membership.TestLeaderIsReplacedOverSlowLinks",
		skipStatement("protocol/membership/coordinator", "c.leaderlessTermCount++"),
	},
	{
		"M6 a leader that commits nothing ends the back-off", "membership.TestLeaderThatCommitsNothingResetsNoBackoff",
		forceTrue("protocol/membership/coordinator", "c.Log.getTerm(c.Log.Commit) == c.Log.Term"),
	},
	{
		"M6 a leader with a slow disk stays", "membership.TestOneSlowDiskCostsNoLease",
		skipStatement("protocol/membership/coordinator", "c.transferIfDiskLags()"),
	},
	{
		"M6 a report has the committed entries", "membership.TestReportSizeDoesNotDependOnLogLength",
		replaceText("protocol/membership/coordinator", "GetFormatVersion(), &report)", "GetFormatVersion(), &c.Log)"),
	},
	{
		"M6 a coordinator with a full disk reports nothing", "membership.TestCoordinatorWithFullDiskReportsItsLog",
		skipStatement("protocol/membership/coordinator", "c.answerFromMemory(message)"),
	},
	{
		"M6 safe-to-stop counts a coordinator without a log", "admin.TestCoordinatorWithoutLogDoesNotMakeStopSafe",
		forceTrue("runtime/monitor", "r.RaftID == coordinator.ID"),
	},
	{
		"M7 a second process takes over a connected address", "transport.TestSecondProcessDoesNotTakeOverAddress",
		forceFalse("runtime/transport", "sender.peer.InstanceID != peer.InstanceID"),
	},
	{
		"M7 a delayed request admits a process that has left", "membership.TestDelayedJoinOfNodeThatHasLeftIsIgnored",
		forceFalse("protocol/membership/leader", "slices.Contains(l.leases.leftTokens, request.Token)"),
	},
	{
		"M7 an expelled node is not told of the leader", "membership.TestPausedNodeRejoinsAfterAllAddressesHaveChanged",
		skipStatement("protocol/membership/leader", "l.announceToFormerMember()"),
	},
	{
		"M9 a node that is no member counts as drained", "simulator.TestDrainOfExpelledVoterAwaitsItsPartitions",
		forceTrue("protocol/core", "!c.mayHaveRoles.Load()"),
	},
	{
		"M9 a leaving node admits requests", "simulator.TestDrainLeavesNoOutcomeUnknown",
		skipStatement("protocol/core", "c.StopAdmitting()"),
	},
	{
		"M9 a close fails the requests in progress", "integration.TestPlannedStopLeavesNoOutcomeUnknown",
		forceTrue("runtime/node", "!n.core.HasClientRequests()"),
	},
	{
		"M9 a connection closes between the pieces of a pipeline", "resp.TestShutdownAwaitsRestOfPipeline",
		replaceText("frontend/resp", "if isPieceLate &&", "if (isPieceLate || true) &&"),
	},
	{
		"M9 a node that may be admitted counts as drained", "simulator.TestDrainAwaitsRequestedJoin",
		forceTrue("protocol/core", "!control.layer.MayBeAdmitted()"),
	},
	{
		"M9 a drain does not await an expelled successor", "integration.TestDrainAwaitsBrieflyAbsentSuccessor",
		forceFalse("runtime/node", "now.Sub(expulsion.Time) < maxSuccessorAbsence"),
	},
	{
		"D1 a demoted zone loses its last coordinator", "membership.TestDemotedZoneKeepsOneCoordinator",
		forceTrue("model/clustermap", "healthyZoneCount >= BaseCoordinatorCount"),
	},
	{
		"M17 every cluster has three coordinators", "membership.TestRestartElectsLeaderWithoutAnyOneNode",
		forceFalse("model/clustermap", "count <= 0"),
	},
	{
		"M6 an empty disk counts as present", "membership.TestRecoveryCountsEmptyDiskAsAbsent",
		forceTrue("protocol/membership/coordinator#hasEnoughLogs", "counts.absentCount == 0"),
	},
	{
		"M6 a restarted coordinator counts as running", "membership.TestRecoveryCountsEmptyDiskAsAbsent",
		replaceText("protocol/membership/coordinator", "IsRunning: c.recovery == nil", "IsRunning: true"),
	},
	{
		"M6 a running quorum does not suffice", "membership.TestEmptyCoordinatorTrustsOnlyRunningQuorum",
		replaceText("protocol/membership/coordinator", "IsRunning: c.recovery == nil", "IsRunning: false"),
	},
	{
		"M17 three zones have five coordinators", "membership.TestZoneAndCoordinatorNeedAtMostOneToReturn",
		forceFalse("model/clustermap", "m.CountStableMembers() >= layout.minMemberCount"),
	},
	{
		"M17 six coordinators precede format 6", "membership.TestFormat5KeepsFiveCoordinators",
		replaceText("model/clustermap", "if m.HasZoneAndNodeLayouts() &&", "if"),
	},
	{
		"D1 a successor is chosen before a joiner renews", "membership.TestJoinerSucceedsDemotedCoordinatorOfItsZone",
		forceFalse("protocol/membership", "l.hasUnrenewedJoiner()"),
	},
	{
		"M17 one zone has most coordinators", "membership.TestCoordinatorsSurviveAnyZone",
		forceTrue("model/clustermap", "zoneCount < BaseCoordinatorCount"),
	},
	{
		"M17 a running fifth Raft voter is removed", "membership.TestDemotedCoordinatorOfFiveStaysWithoutSuccessor",
		forceTrue("protocol/membership/leader", "len(raftVoters) != clustermap.UsualCoordinatorCount"),
	},
	{
		"M17 an absent fourth Raft voter stays until it is dead", "membership.TestCoordinatorChangesKeepToleranceOfFailures",
		forceFalse("protocol/membership/leader", "len(raftVoters)%2 == 0"),
	},
	{
		"M18 a stopped Raft voter is not suspended", "membership.TestRestartDoesNotAwaitSuspendedCoordinator",
		skipStatement("protocol/membership/coordinator", "c.fenceStoppedVoter()"),
	},
	{
		"M18 a rejected link counts as a stop", "membership.TestRejectedCoordinatorFormsQuorumAfterCrashOfAnother",
		forceTrue("protocol/membership/leader", "!config.HasExitWatcher"),
	},
	{
		"M18 a fence counts before its commit", "membership.TestRaceFenceIsNotCommitted",
		forceTrue("protocol/membership/messages", "known.Counter == entry.FencedCounter"),
	},
	{
		"M18 a suspension outlasts the return", "membership.TestRaceOldDiskPrecedesEndOfSuspension",
		replaceText("protocol/membership/messages", "known.IsFence() && known.Counter == entry.FencedCounter", "known.Counter > 0 && entry.FencedCounter > 0"),
	},
	{
		"M19 a declaration replaces a majority of logs", "membership.TestDeclarationsMakeNoSecondLeader",
		forceTrue("protocol/membership/coordinator", "logCount >= clustermap.WriteQuorumSize(len(raftVoters))"),
	},
	{
		"M19 a declaration counts in a later recovery", "membership.TestRaceDeclarationArrivesInLaterRecovery",
		forceTrue("protocol/membership/coordinator", "message.Starts.GetStart(message.To) == c.Identity.Starts.GetStart(message.To)"),
	},
	{
		"M19 a running coordinator's report is skipped", "membership.TestDeclarationAwaitsReportOfRunningCoordinator",
		forceTrue("protocol/membership/coordinator", "declaredAt-silentSince >= c.member.Config.LeaseDuration"),
	},
	{
		"M21 the registry does not follow the map", "membership.TestOutdatedCoordinatorsElectNoLeaderBesideWitness",
		skipStatement("protocol/membership/leader", "l.renewRegistry()"),
	},
	{
		"M21 a recovery awaits no witness", "membership.TestOutdatedCoordinatorsElectNoLeaderBesideWitness",
		forceTrue("protocol/membership/coordinator", "c.hasHeardWitnesses()"),
	},
	{
		"M21 a minority of the members suffices as witnesses", "membership.TestOutdatedCoordinatorsElectNoLeaderWithoutWitness",
		replaceText("protocol/membership/coordinator", "nodeCount/2+1-heardCount", "0"),
	},
	{
		"M21 a change of members awaits the checkpoint interval", "membership.TestOutdatedCoordinatorsElectNoLeaderBesideWitness",
		replaceText("protocol/membership/leader", "elapsed >= l.member.Config.LeaseDuration*time.Duration(current.GetSizeFactor())", "elapsed >= l.member.Config.CheckpointInterval"),
	},
	{
		"M21 a fork with a newer registry continues", "membership.TestForkedLeaderStopsWhenWitnessReturns",
		skipStatement("protocol/membership", "l.getLeader().StopIfContradicted(&message.Registry)"),
	},
	{
		"M29 a voter installs a map before it has stored its position", "membership.TestLastChangeOutlastsOldAndEmptyDiskOfThreeCoordinators",
		forceTrue("protocol/membership/member", "update.Position.Index <= m.position.synced.Index"),
	},
	{
		"M29 a rewritten log loses the position", "membership.TestPositionOutlastsRewriteOfLog",
		forceFalse("protocol/membership/member", "m.position.appended.Index != 0"),
	},
	{
		"M29 two logs of three need only most witnesses", "membership.TestLastChangeOutlastsOldAndEmptyDiskOfThreeCoordinators",
		forceFalse("protocol/membership", "c.lacksSpareLog(active)"),
	},
	{
		"M29 a recovery ignores positions", "membership.TestLastChangeOutlastsOldAndEmptyDiskOfThreeCoordinators",
		replaceText("protocol/membership/coordinator", "selected.RaiseCommit(shown.Index, shown.Term) && hasCheckpoint", "shown.Index > 0 || hasCheckpoint"),
	},
	{
		"M29 a leader ignores positions", "membership.TestLeaderStopsAtPositionThatItLacks",
		skipStatement("protocol/membership", "l.getLeader().NoteShownPosition(message.Position)"),
	},
	{
		"M29 a node outside all sets waits for its disk", "membership.TestHungDiskDelaysOnlyMapsOfItsSets",
		forceTrue("protocol/membership/member", "acknowledgesWrites(next, m.Config.Name)"),
	},
	{
		"M21 a forked leader continues", "membership.TestForkedLeaderStopsWhenWitnessReturns",
		skipStatement("protocol/membership/leader", "l.noteMissingCheckpoint()"),
	},
	{
		"M7 a second process acts under a live Raft ID", "membership.TestCopyOfRunningNodeDisturbsNobody membership.TestDuplicateDoesNotTakeRaftIDDuringElection",
		forceTrue("protocol/membership/coordinator#AdmitSender", "listed == nil"),
	},
	{
		"M7 two members have one address", "membership.TestJoinWaitsForHolderOfAddress",
		forceTrue("protocol/membership/leader", "!isAddressHeld[waiting.request.Address]"),
	},
	{
		"M11 a lowered lease counts at once", "membership.TestLoweredLeaseWaitsForLongerOnes",
		forceTrue("protocol/membership/leader", "plan.observedAt <= l.getExpiryCutoff()"),
	},
	{
		"M11 a delayed request reverts a later one", "membership.TestRaceSettingsRequestArrivesAfterNextOne",
		forceFalse("protocol/membership/leader", "request.Epoch < next.ConfiguredEpoch"),
	},
	{
		"M11 the key limit falls", "membership.TestLeaderIgnoresUnsafeSettings",
		forceFalse("model/clustermap", "p.MaxKeyBytes < current.MaxKeyBytes"),
	},
	{
		"M12 the format rises above that of a member", "membership.TestRollingUpgradeRaisesFormat",
		replaceText("protocol/membership/coordinator", "members[index].MaxFormatVersion)", "members[index].MaxFormatVersion+1)"),
	},
	{
		"M12 a release decodes a newer format", "simulator.TestMixedReleasesServeAndOldOneIsThenRefused",
		forceFalse("model/wire", "version > maxVersion"),
	},
	{
		"M11 a raised lease advances table time", "membership.TestRaceRenewalWaitsForRaisedLease",
		replaceText("protocol/membership/leader", "min(sinceRound, l.leases.maxUnconfirmedTime)", "min(sinceRound, l.getLeaseDuration()/member.RenewalsPerLease)"),
	},
}
