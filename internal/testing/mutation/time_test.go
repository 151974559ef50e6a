package mutation

import "slices"

// timeMutations remove rules T1 to T8.
var timeMutations = []mutation{
	{
		"T1 the slew has no limit", "membership.TestRaceMostClocksStep simulator.TestLockLastsItsTimeWhicheverClocksStep",
		replaceText("protocol/membership", "limit := elapsed / maxSlewDivisor", "limit := correction.Abs()"),
	},
	{
		"T1 time does not slew", "membership.TestTimeFollowsWallClocksDespiteDriftAndDelay",
		replaceText("protocol/membership", "limit := elapsed / maxSlewDivisor", "limit := time.Duration(0)"),
	},
	{
		"T1 time slews without agreement", "membership.TestRaceMedianJumpsToSlowClock",
		forceTrue("protocol/membership", "2*countAgreeing(offsets, survey.MedianOffset) > clockCount"),
	},
	{
		"T1 a sole member is a majority", "membership.TestRaceSoleMemberHasWrongClock",
		replaceText("protocol/membership#surveyClocks", "len(d.coordinator.state.Coordinators.Current)", "0"),
	},
	{
		"T2 an expired grant gives the time", "membership.TestRaceGrantWaitsForPausedNode",
		forceFalse("protocol/membership", "!isLeaseValid"),
	},
	{
		"T2 a slow grant sets the time back", "membership.TestRaceGrantWaitsForPausedNode",
		replaceText("protocol/membership", "grant.Time+roundTrip", "grant.Time"),
	},
	{
		"T2 a message's delay counts as an error", "membership.TestMessageDelayAddsNoTimeError",
		forceFalse("protocol/membership", "local >= received"),
	},
	{
		"T2 an estimate never goes back", "membership.TestNewLeaderOutvotesOneWrongEstimate",
		replaceText("protocol/membership", "min(estimate, grant.Time+roundTrip)", "estimate"),
	},
	{
		"T2 an older grant gives the time", "membership.TestOperatorStepsTime",
		forceFalse("protocol/membership", "!e.newestGrant.precedes(grant.ID)"),
	},
	{
		"T3 a jump goes unnoticed", "membership.TestJumpUnsynchronizesUntilNextGrant simulator.TestRaceSuspendedOwnerWakesWithoutGrant",
		forceFalse("model/clock", "max(jump, -jump) > MaxJump"),
	},
	{
		"T3 a second jump hides the first", "membership.TestJumpUnsynchronizesUntilNextGrant",
		skipStatement("protocol/membership", "l.member.time.hasJumped = true"),
	},
	{
		"T3 an unsynchronized owner runs jobs", "ownership.TestJobWaitsForClusterTime",
		replaceText("protocol/ownership", "&& l.now.IsSynchronized()\n}", "\n}"),
	},
	{
		"T3 an unsynchronized owner reads a record with a deadline", "simulator.TestUnsynchronizedOwnerServesNoExpiredRecord",
		forceFalse("protocol/ownership", "!now.IsSynchronized()"),
	},
	{
		"T4 a suspended leader keeps its time", "membership.TestRaceSuspendedCoordinatorLeads",
		replaceText("protocol/membership", "hasJumped := ", "t.current.Wall = d.layer.now.Wall - d.layer.now.Monotonic + t.current.Monotonic; hasJumped := "),
	},
	{
		"T4 a leader whose clock keeps jumping stays", "membership.TestLeaderWhoseClockKeepsJumpingHandsOver",
		skipStatement("protocol/membership", "t.jumpCount++"),
	},
	{
		"T4 a leader hands over to an unsynchronized coordinator", "membership.TestLeaderStaysIfAllClocksKeepJumping",
		forceTrue("protocol/membership", "d.leases.members[member.Incarnation].time.IsSynchronized"),
	},
	{
		"T4 the first synchronized estimate decides", "membership.TestNewLeaderOutvotesOneWrongEstimate",
		forceTrue("protocol/membership", "len(answers) > missingCount"),
	},
	{
		"T4 a majority of unsynchronized estimates decides", "membership.TestRaceOnlySynchronizedMemberIsPaused",
		replaceText("protocol/membership", "case missingCount > 0:", "case missingCount > len(answers):"),
	},
	{
		"T4 unsynchronized estimates yield to wall clocks", "membership.TestRaceMostClocksStep",
		forceFalse("protocol/membership", "highest != 0"),
	},
	{
		"T4 the lowest unsynchronized estimate decides", "membership.TestUnsynchronizedMembersContinueFromHighestEstimate",
		replaceText("protocol/membership", "highest = max(highest, estimate)", "if highest == 0 || estimate < highest { highest = estimate }"),
	},
	{
		"T4 old renewals count", "membership.TestRaceOldRenewalsReachUnsynchronizedLeader",
		slices.Concat(
			forceTrue("protocol/membership", "grant.SentAt > d.time.pollStartedAt"),
			forceTrue("protocol/membership", "maxDelay < d.getMaxSampleDelay()"),
		),
	},
	{
		"T5 an estimate ends without grants", "membership.TestTimeContinuesThroughLeaderChangesAndWithoutQuorum",
		replaceText("model/clock", "max(jump, -jump)", "max(jump, -jump, elapsed)"),
	},
	{
		"T5 only a grant ends a jump", "membership.TestClockStepWithoutQuorumEndsWithTimeOfPeers",
		forceFalse("protocol/membership", "m.time.hasJumped"),
	},
	{
		"T5 the first majority of answers decides", "membership.TestRaceMostMembersAreSuspendedWithoutQuorum",
		replaceText("protocol/membership", "requiredPollCount = 2", "requiredPollCount = 1"),
	},
	{
		"T5 an answer from before a jump counts", "membership.TestRaceSuspendDuringPollOfPeers",
		forceFalse("protocol/membership", "l.now.HasJumpedSince(startedAt)"),
	},
	{
		"T6 time starts at the highest wall clock", "membership.TestRaceFullRestartWithOneWrongClock",
		replaceText("protocol/membership", "return max(startTime, earliest)", "return max(slices.Max(readings), earliest)"),
	},
	{
		"T6 the first majority of clocks decides", "membership.TestFullRestartWaitsForClocksThatAgree",
		forceFalse("protocol/membership", "!hasTimedOut"),
	},
	{
		"T6 time starts before the committed time", "membership.TestFullRestartNeverStartsBeforeCommittedTime",
		replaceText("protocol/membership", "if state.CommittedTime != 0 {", "if false {"),
	},
	{
		"T6 time starts just above the committed time", "membership.TestFullRestartNeverSetsTimeBack",
		forceFalse("protocol/membership", "startTime < latestStored+maxUncommittedTime"),
	},
	{
		"T6 the time that members used without a leader is forgotten", "membership.TestFullRestartAfterLossOfQuorumNeverSetsTimeBack",
		skipStatement("protocol/membership", "l.tickStoredTime()"),
	},
	{
		"T6 a restart adopts clocks that were known to be ahead", "membership.TestFullRestartAfterJumpOfAllClocksKeepsTime",
		replaceText("protocol/membership", "startTime-state.ClockLead", "startTime"),
	},
	{
		"T6 the committed lead is that of all members", "membership.TestFullRestartAfterUnevenJumpKeepsTime",
		replaceText("protocol/membership", "max(0, findLowerMedian(offsets))", "max(0, d.time.survey.MedianOffset)"),
	},
	{
		"T6 boot clocks refute no jump", "membership.TestBootClocksRefuteJumpDuringOutage",
		forceFalse("protocol/membership", "boot.hasSeveralHosts"),
	},
	{
		"T6 the boot clock of one host refutes the wall clocks", "membership.TestLongOutageEndsAtWallClocksDespitePausedHosts",
		forceTrue("protocol/membership", "boot.hasSeveralHosts"),
	},
	{
		"T6 boot clocks refute no low reading", "membership.TestBootClocksShowWhetherLeadWasCorrected",
		replaceText("protocol/membership", "min(slices.Max(readings), boot.reachedByMost)", "0"),
	},
	{
		"T6 one boot clock cancels the lead", "membership.TestOneBootClockDoesNotCancelLead",
		replaceText("protocol/membership", "boot.reachedByMost", "boot.highest"),
	},
	{
		"T6 boot clocks refute no slow median", "membership.TestStartFollowsEvidenceOfClocks",
		replaceText("protocol/membership", "slices.Max(readings), boot.reachedByMost", "startTime, boot.reachedByMost"),
	},
	{
		"T6 one paused host cancels the boot clocks", "membership.TestStartFollowsEvidenceOfClocks",
		replaceText("protocol/membership", "times[len(times)-1-len(raftVoters)/2]", "times[0]"),
	},
	{
		"T6 a late start awaits no boot clock", "membership.TestStartFollowsEvidenceOfClocks",
		replaceText("protocol/membership", "max(startTime, min(slices.Max(readings), boot.highest))", "startTime"),
	},
	{
		"T6 a boot clock misses a step back", "membership.TestMissedStepDoesNotRaiseLimitOfBootClocks",
		skipStatement("protocol/membership", "d.recordCorrection(median - t.current.Cluster)"),
	},
	{
		"T6 a boot clock misses a slew back", "membership.TestMissedSlewDoesNotRaiseLimitOfBootClocks",
		skipStatement("protocol/membership", "d.recordCorrection(slew)"),
	},
	{
		"T6 a stored time undoes a step back", "membership.TestStoredTimeFromBeforeStepIsIgnored",
		forceTrue("protocol/membership", "(stored.GrantedTime - committed).Abs() <= maxUncommittedTime+d.getMaxSampleDelay()"),
	},
	{
		"T8 an expelled node answers with the old time", "membership.TestStepAwaitsEndOfContactOfFrozenNode",
		forceFalse("protocol/membership", "removal.Reason != clustermap.ReasonExited"),
	},
	{
		"T6 a start is granted before its commit", "membership.TestFullRestartNeverSetsTimeBack",
		forceTrue("protocol/membership", "committed >= d.time.requiredCommit"),
	},
	{
		"T6 most clocks step the time although one refutes it", "membership.TestOneRightClockPreventsStepAtFullRestart",
		forceFalse("protocol/membership", "reading < median-MaxClockOffset"),
	},
	{
		"T6 a step awaits no absent clock", "membership.TestOneRightClockPreventsStepAtFullRestart",
		forceFalse("protocol/membership", "!hasReading[entry.Name]"),
	},
	{
		"T6 a coordinator is replaced while its clock is awaited", "membership.TestReplacementDoesNotEndWaitForAbsentClock",
		forceFalse("protocol/membership", "d.mayAwaitAbsentClock()"),
	},
	{
		"T6 a tie awaits no absent clock", "simulator.TestFullRestartAwaitsClockThatBreaksTie",
		forceTrue("protocol/membership", "elapsed >= maxAbsentClockWait"),
	},
	{
		"T6 a delayed reading counts", "membership.TestRaceLeaderIsPausedWhileReadingClocks",
		replaceText("protocol/membership", "correctDelay(sample.sentAt.Wall+now.Monotonic-sample.receivedAt, sample.getMaxDelay(), now.Wall)", "sample.sentAt.Wall"),
	},
	{
		"T4 an estimate omits a reported suspend", "membership.TestRaceOnlySuspendedMemberHasEstimate",
		replaceText("model/clock", " + i.Suspended - earlier.Suspended", ""),
	},
	{
		"T4 an estimate below the committed time decides", "membership.TestRaceOnlySuspendedMemberHasEstimate",
		forceTrue("protocol/membership", "estimate >= earliest-d.getMaxSampleDelay()"),
	},
	{
		"T6 a time below the committed one is granted", "membership.TestOperatorStepsTime",
		forceTrue("protocol/membership", "committed <= d.time.current.Cluster"),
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
		forceFalse("protocol/ownership", "l.now.IsAhead"),
	},
	{
		"T8 the step does not wait for the members", "membership.TestOperatorStepsTime",
		forceFalse("protocol/membership", "missingCount != 0"),
	},
	{
		"T8 a request approves any step", "membership.TestRaceDelayedStepRequest",
		forceTrue("protocol/membership", "(step-requestedStep).Abs() <= MaxClockOffset"),
	},
	{
		"T8 a partial step is requested again in full", "membership.TestRaceLeaderFailsDuringStep",
		replaceText("protocol/membership", "s.Offset - appliedOffset", "s.Offset - 0*appliedOffset"),
	},
	{
		"T8 the step repeats the latest slew", "membership.TestStepDuringSlewEndsAtWallClocks",
		replaceText("protocol/membership", "d.stepTime(median,", "d.stepTime(t.current.Cluster+t.pendingStep,"),
	},
	{
		"T8 the step follows clocks that moved after the request", "membership.TestRaceClocksMoveDuringStep",
		forceTrue("protocol/membership", "t.isStepApproved(median-t.current.Cluster, t.pendingStep)"),
	},
}
