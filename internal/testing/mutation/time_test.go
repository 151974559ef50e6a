package mutation

import "slices"

// timeMutations remove rules T1 to T8.
var timeMutations = []mutation{
	{
		"T1 the slew has no limit", "membership.TestRaceMostClocksStep simulator.TestLockLastsItsTimeWhicheverClocksStep",
		replaceText("protocol/clustertime", "limit := elapsed / maxSlewDivisor", "limit := correction.Abs()"),
	},
	{
		"T1 time does not slew", "membership.TestTimeFollowsWallClocksDespiteDriftAndDelay",
		replaceText("protocol/clustertime", "limit := elapsed / maxSlewDivisor", "limit := time.Duration(0)"),
	},
	{
		"T1 time slews without agreement", "membership.TestRaceMedianJumpsToSlowClock",
		forceTrue("protocol/clustertime", "2*countAgreeing(offsets, survey.MedianOffset, MaxClockOffset) > clockCount"),
	},
	{
		"T1 a sole member is a majority", "membership.TestRaceSoleMemberHasWrongClock",
		replaceText("protocol/clustertime#surveyClocks", "len(s.leader.GetCoordinators())", "0"),
	},
	{
		"T2 an expired grant gives the time", "membership.TestRaceGrantWaitsForPausedNode",
		forceFalse("protocol/clustertime", "!isLeaseValid"),
	},
	{
		"T2 a slow grant sets the time back", "membership.TestRaceGrantWaitsForPausedNode",
		replaceText("protocol/clustertime", "grant.Time+roundTrip", "grant.Time"),
	},
	{
		"T2 a message's delay counts as an error", "membership.TestMessageDelayAddsNoTimeError",
		forceFalse("protocol/clustertime", "local >= received"),
	},
	{
		"T2 an estimate never goes back", "membership.TestNewLeaderOutvotesOneWrongEstimate",
		replaceText("protocol/clustertime", "min(estimate, grant.Time+roundTrip)", "estimate"),
	},
	{
		"T2 an older grant gives the time", "membership.TestOperatorStepsTime",
		forceFalse("protocol/clustertime", "!e.newestGrant.Precedes(grant.ID)"),
	},
	{
		"T3 a jump goes unnoticed", "membership.TestJumpUnsynchronizesUntilNextGrant simulator.TestRaceSuspendedOwnerWakesWithoutGrant",
		forceFalse("model/clock", "max(jump, -jump) > MaxJump || jump-(i.Suspended-earlier.Suspended) > MaxUnreportedJump"),
	},
	{
		"T3 a second jump hides the first", "membership.TestJumpUnsynchronizesUntilNextGrant",
		skipStatement("protocol/clustertime", "e.hasJumped = true"),
	},
	{
		"T3 an unsynchronized owner runs jobs", "owner.TestJobWaitsForClusterTime",
		replaceText("protocol/owner", "&& n.now.IsSynchronized()\n}", "\n}"),
	},
	{
		"T3 an unsynchronized owner reads a record with a deadline", "simulator.TestUnsynchronizedOwnerServesNoExpiredRecord",
		forceFalse("protocol/owner", "!now.IsSynchronized()"),
	},
	{
		"T3 a short suspend goes unnoticed", "membership.TestShortSuspendMovesNoDeadline",
		forceFalse("model/clock", "jump-(i.Suspended-earlier.Suspended) > MaxUnreportedJump"),
	},
	{
		"T4 a suspended leader keeps its time", "membership.TestRaceSuspendedCoordinatorLeads",
		replaceText("protocol/clustertime", "hasJumped := ", "s.current.Wall = now.Wall - now.Monotonic + s.current.Monotonic; hasJumped := "),
	},
	{
		"T4 a leader whose clock keeps jumping stays", "membership.TestLeaderWhoseClockKeepsJumpingHandsOver",
		skipStatement("protocol/clustertime", "s.jumpCount++"),
	},
	{
		"T4 a leader hands over to an unsynchronized coordinator", "membership.TestLeaderStaysIfAllClocksKeepJumping",
		forceTrue("protocol/clustertime", "s.findSample(name).IsSynchronized"),
	},
	{
		"T4 the first synchronized estimate decides", "membership.TestLeaderAwaitsEstimatesOfMostMembers",
		forceTrue("protocol/clustertime", "len(answers) > missingCount"),
	},
	{
		"T4 a majority of unsynchronized estimates decides", "membership.TestRaceOnlySynchronizedMemberIsPaused",
		replaceText("protocol/clustertime", "case missingCount > 0:", "case missingCount > len(answers):"),
	},
	{
		"T4 unsynchronized estimates yield to wall clocks", "membership.TestRaceMostClocksStep",
		forceFalse("protocol/clustertime", "highest != 0"),
	},
	{
		"T4 the lowest unsynchronized estimate decides", "membership.TestUnsynchronizedMembersContinueFromHighestEstimate",
		replaceText("protocol/clustertime", "highest = max(highest, estimate)", "if highest == 0 || estimate < highest { highest = estimate }"),
	},
	{
		"T4 old renewals count", "membership.TestRaceOldRenewalsReachUnsynchronizedLeader",
		slices.Concat(
			forceTrue("protocol/clustertime", "grant.SentAt > s.pollStartedAt"),
			forceTrue("protocol/clustertime#recoverTime", "maxDelay < s.getMaxSampleDelay()"),
		),
	},
	{
		"T4 an estimate omits a reported suspend", "membership.TestRaceOnlySuspendedMemberHasEstimate",
		replaceText("model/clock", " + i.Suspended - earlier.Suspended", ""),
	},
	{
		"T4 an estimate below the committed time decides", "membership.TestRaceOnlySuspendedMemberHasEstimate",
		forceTrue("protocol/clustertime", "estimate >= earliest-s.getMaxSampleDelay()"),
	},
	{
		"T4 a paused survivor sets the time", "membership.TestBootClocksRefuteEstimateOfPausedSurvivor",
		forceTrue("protocol/clustertime#continueUnlessRefuted", "s.hasEstimatesOfMostVoters()"),
	},
	{
		"T4 wall clocks select no survivor", "membership.TestWallClocksSelectSurvivorThatWasNotPaused",
		forceFalse("protocol/clustertime#checkSurvivors", "estimate > latest"),
	},
	{
		"T4 a survivor outweighs synchronized clocks", "membership.TestSynchronizedClocksAwaitPausedSurvivor",
		forceFalse("protocol/clustertime#checkSurvivors", "e.isTrusted(r)"),
	},
	{
		"T4 boot clocks confirm no survivor", "membership.TestSurvivorOutweighsWallClocksThatHaveJumped",
		forceTrue("protocol/clustertime#checkSurvivors", "!confirmsEstimate"),
	},
	{
		"T6 format 5 ignores boot clocks", "membership.TestFormat5DetectsJumpByBootClocks",
		forceTrue("protocol/clustertime#addFormat5Boot", "bootID == 0"),
	},
	{
		"T6 the format rises before time starts", "membership.TestFormat5DetectsJumpByBootClocks",
		forceFalse("protocol/membership/leader#raiseFormatVersion", "!l.time.GetCurrent().IsSynchronized()"),
	},
	{
		"T5 an estimate ends without grants", "membership.TestTimeContinuesThroughLeaderChangesAndWithoutQuorum",
		replaceText("model/clock", "max(jump, -jump)", "max(jump, -jump, elapsed)"),
	},
	{
		"T5 only a grant ends a jump", "membership.TestClockStepWithoutQuorumEndsWithTimeOfPeers",
		forceFalse("protocol/clustertime", "e.hasJumped && e.reference.IsSynchronized()"),
	},
	{
		"T5 the first majority of answers decides", "membership.TestRaceMostMembersAreSuspendedWithoutQuorum",
		replaceText("protocol/clustertime", "requiredPollCount = 2", "requiredPollCount = 1"),
	},
	{
		"T5 an answer from before a jump counts", "membership.TestRaceSuspendDuringPollOfPeers",
		forceFalse("protocol/membership/member", "m.Now.HasJumpedSince(startedAt)"),
	},
	{
		"T6 time starts just above the committed time", "membership.TestFullRestartNeverSetsTimeBack",
		forceTrue("protocol/clustertime", "startTime >= committed+maxUncommittedTime"),
	},
	{
		"T6 a start is granted before its commit", "membership.TestFullRestartNeverSetsTimeBack",
		forceTrue("protocol/clustertime", "committed >= s.requiredCommit"),
	},
	{
		"T6 a delayed reading counts", "membership.TestRaceLeaderIsPausedWhileReadingClocks",
		replaceText("protocol/clustertime", "correctDelay(sample.sentAt.Wall+now.Monotonic-sample.receivedAt, sample.getMaxDelay(), now.Wall)", "sample.sentAt.Wall"),
	},
	{
		"T6 a time below the committed one is granted", "membership.TestOperatorStepsTime",
		forceTrue("protocol/clustertime", "committed <= s.current.Cluster"),
	},
	{
		"T6 unsynchronized clocks start a cluster that has time daemons", "membership.TestFullRestartAwaitsTimeDaemons",
		replaceText("protocol/clustertime", "hasTimeDaemons: committed.hasTimeDaemons()", "hasTimeDaemons: false"),
	},
	{
		"T6 an unsynchronized clock is trusted", "clustertime.TestStartKeepsItsPromisesForAllClocks",
		replaceText("protocol/clustertime", "return r.isSynchronized && e.isCredible(r)", "return e.isCredible(r)"),
	},
	{
		"T6 a minority of clocks starts the time", "clustertime.TestStartKeepsItsPromisesForAllClocks",
		replaceText("protocol/clustertime", "return 2*count > e.voterCount", "return 2*count >= e.voterCount"),
	},
	{
		"T6 a clock that was wrong counts", "membership.TestFullRestartDistrustsClocksThatWereWrong",
		forceFalse("protocol/clustertime", "r.former.Offset.Abs() > MaxUnsynchronizedOffset"),
	},
	{
		"T6 a daemon that was wrong corrects its clock", "membership.TestFullRestartDistrustsClocksThatWereWrong",
		forceTrue("protocol/clustertime", "!r.former.IsSynchronized"),
	},
	{
		"T6 a clock before the committed time counts", "membership.TestFullRestartWithoutMembersThatServedNeverSetsTimeBack",
		forceTrue("protocol/clustertime", "r.time >= e.earliest-MaxUnsynchronizedOffset"),
	},
	{
		"T6 most clocks step the time although one refutes it", "membership.TestFullRestartWithoutTimeDaemonsWaitsIfOneClockRefutesOthers",
		forceTrue("protocol/clustertime", "!e.isRefuted(credibleMedian)"),
	},
	{
		"T6 the first majority of unsynchronized clocks decides", "membership.TestFullRestartWithoutTimeDaemonsWaitsIfOneClockRefutesOthers",
		forceTrue("protocol/clustertime", "len(evidence.readings) == len(raftVoters)"),
	},
	{
		"T6 clocks that have drifted apart need an operator", "membership.TestFullRestartWithoutTimeDaemonsToleratesDrift",
		replaceText("protocol/clustertime", "e.findAgreement(credible, MaxUnsynchronizedOffset)", "e.findAgreement(credible, MaxClockOffset)"),
	},
	{
		"T6 one host without a time daemon waits", "membership.TestRestartOnOneHostWithoutTimeDaemonNeverWaits",
		replaceText("protocol/clustertime", "isOneHost: isOneHost(raftVoters)", "isOneHost: false"),
	},
	{
		"T6 a clock that has jumped since the commit counts", "membership.TestFullRestartDetectsJumpByBootClocks",
		forceTrue("protocol/clustertime", "r.measureJump().Abs() <= MaxClockOffset"),
	},
	{
		"T6 a step by a time daemon is a jump", "membership.TestFullRestartAcceptsJumpByTimeDaemons",
		replaceText("protocol/clustertime", "r.isSynchronized || !r.hasSameBoot()", "!r.hasSameBoot()"),
	},
	{
		"T6 the boot clocks of two boots are compared", "membership.TestOneBootClockRefutesWallClocks",
		forceTrue("protocol/clustertime", "r.boot.ID == r.former.Boot.ID"),
	},
	{
		"T6 a boot clock refutes nothing", "membership.TestOneBootClockRefutesWallClocks",
		replaceText("protocol/clustertime", "r = r.undoJump()", ""),
	},
	{
		"T6 one host ignores its boot clock", "membership.TestOneHostMeasuresOutageByBootClock simulator.TestOneHostWithWrongClockCountsOutageUnlessItReboots",
		replaceText("protocol/clustertime", "max(e.continueByBootClock(), e.earliest)", "e.earliest"),
	},
	{
		"T6 a pause falsifies a reading of the boot clock", "membership.TestRaceProcessIsPausedWhileReadingBootClock",
		forceTrue("protocol/membership/member", "m.Host.Now().GetElapsedSince(before) < maxReadDuration"),
	},
	{
		"T6 time starts before the committed time", "clustertime.TestStartKeepsItsPromisesForAllClocks",
		replaceText("protocol/clustertime", "return max(median, e.earliest), reason", "return median, reason"),
	},
	{
		"T6 a reading from before a step counts as synchronized", "membership.TestRaceDaemonStepsClockDuringQuery",
		forceTrue("protocol/membership/member", "!m.Host.Now().HasJumpedSince(m.Now)"),
	},
	{
		"T7 deadlines use the wall clock", "simulator.TestClockStepOnOneNodeDeletesNothing simulator.TestLockLastsItsTimeWhicheverClocksStep",
		replaceText("model/clock", "i.Cluster.Milliseconds()", "i.Wall.Milliseconds()"),
	},
	{
		"T7 front ends use the wall clock", "resp.TestCommandsIgnoreWrongWallClock backup.TestBackupAndRestoreUseClusterTime",
		replaceText("runtime/node", "int64(now.Cluster)", "int64(now.Wall)"),
	},
	{
		"T7 an absolute expiry is accepted while time is ahead", "resp.TestAbsoluteExpiryIsRefusedWhileClusterTimeIsAhead",
		forceFalse("protocol/owner", "r.now.IsAhead"),
	},
	{
		"T8 an expelled node answers with the old time", "membership.TestStepAwaitsEndOfContactOfFrozenNode",
		forceFalse("protocol/clustertime", "removal.Reason != clustermap.ReasonExited"),
	},
	{
		"T8 the step does not wait for the members", "membership.TestOperatorStepsTime",
		forceFalse("protocol/clustertime", "missingCount != 0"),
	},
	{
		"T8 a request approves any step", "membership.TestRaceDelayedStepRequest",
		forceTrue("protocol/clustertime", "(step-requestedStep).Abs() <= MaxClockOffset"),
	},
	{
		"T8 a partial step is requested again in full", "membership.TestRaceLeaderFailsDuringStep",
		replaceText("protocol/clustertime", "s.target.Cluster + (now.Monotonic - s.target.Monotonic) - now.Cluster", "s.Offset"),
	},
	{
		"T8 the step repeats the latest slew", "membership.TestStepDuringSlewEndsAtWallClocks",
		replaceText("protocol/clustertime", "s.stepTime(median,", "s.stepTime(s.current.Cluster+s.pendingStep,"),
	},
	{
		"T8 the step follows clocks that moved after the request", "membership.TestRaceClocksMoveDuringStep",
		forceTrue("protocol/clustertime", "s.isStepApproved(median-s.current.Cluster, s.pendingStep)"),
	},
	{
		"T8 a request accepts any clocks", "membership.TestOperatorAcceptsClocksDuringWait",
		forceTrue("protocol/clustertime", "(max(approved, s.getEarliestTime()) - startTime).Abs() <= MaxClockOffset"),
	},
}
