package mutation

// backPressureMutations remove rules B1 to B13.
var backPressureMutations = []mutation{
	{
		"B1 a caller queues on the core's mutex", "node.TestCallersDoNotWaitForBusyCore",
		replaceText("runtime/node", "case q.isClosed ||", "case true ||"),
	},
	{
		"B2 a backlog of loads leaves processors idle", "admission.TestBacklogOfLoadsWidensWindowsOfTakeoversGradually",
		skipStatement("protocol/admission", "s.widenForLoads()"),
	},
	{
		"B2 a storm of moves widens its window", "admission.TestBacklogOfAcquiresWidensOnlyWhileTheyNeedLoads",
		forceTrue("protocol/admission", "minLoadShareDivisor*loads.heldWeight >= loads.limit"),
	},
	{
		"B2 a backlog of writes takes the share of acquires", "admission.TestWindowOfAcquiresWidensOnlyDuringBacklogOfWrites",
		forceFalse("protocol/admission#getLimit", "len(c.groups) > 0"),
	},
	{
		"B2 the load of an acquire leaves at its grant", "owner.TestBacklogOfLoadsHoldsBackLookups",
		forceTrue("protocol/owner#admitLoad", "o.purpose != lookup.PurposeAcquire"),
	},
	{
		"B2 any number of loads wait", "owner.TestBacklogOfLoadsHoldsBackLookups",
		forceFalse("protocol/admission", "next.memberCount >= max(successorQueueFactor, w.distance.getGrowth())*next.limit"),
	},
	{
		"B5 unblocked work joins the tail of its queue", "admission.TestUnblockedWorkStartsFirst",
		replaceText("protocol/admission", "target.groups, 0,", "target.groups, len(target.groups),"),
	},
	{
		"O3 an origin sends superseded acquires first", "owner.TestNewestGenerationOvertakesOnlyUnorderedAcquiresOfItsNode",
		replaceText("protocol/owner", "o.selectAcquirer()", "o.queue[0]"),
	},
	{
		"B2 a window has no limit", "owner.TestForwardsAreBounded owner.TestLoadsOfLateGrantsArePaced",
		forceTrue("protocol/admission", "w.heldWeight < w.getLimit()"),
	},
	{
		"B2 a window of slow work stays wide", "admission.TestWindowNarrowsWhileWorkIsSlow",
		forceTrue("protocol/admission", "w.promptLatency <= target"),
	},
	{
		"B2 the windows of a large cluster do not grow", "admission.TestWindowOfLargeClusterGrowsWhileWorkIsPrompt",
		forceTrue("protocol/admission", "w.peerGrowth <= 1"),
	},
	{
		"B2 slots expire by the median latency", "admission.TestSlowPeersDoNotLimitTheRate",
		replaceText("protocol/admission", "slotTimeoutMargin*w.promptLatency", "slotTimeoutMargin*w.medianLatency"),
	},
	{
		"B2 the waiting requests of a key do not share a commit", "owner.TestWaitingWritesOfOneKeyShareOneCommit",
		forceFalse("protocol/owner", "e == shard.batchedEntry"),
	},
	{
		"B3 a request begins just before its deadline", "owner.TestWriteNearItsDeadlineNeverRuns",
		forceTrue("protocol/admission", "remaining >= min(needed, timeout/2)"),
	},
	{
		"B2 a window ignores short timeouts", "admission.TestWindowNarrowsForShortTimeouts",
		forceFalse("protocol/admission", "allowed != 0"),
	},
	{
		"B2 an ordered acquire joins the backlog", "owner.TestOrderedAcquireIsNotOvertaken",
		replaceText("protocol/owner", "true, request.Unordered, acquire.Condition.Token", "true, true, acquire.Condition.Token"),
	},
	{
		"B3 a skipped acquire waits beside an empty window", "owner.TestSkippedAcquireStartsAfterBacklogUnlessOrdered",
		skipStatement("protocol/owner", "shard.intake.restartSkippedAcquires()"),
	},
	{
		"B3 work that has begun fails at its deadline", "owner.TestFinishTimeoutExtendsOnlyWorkThatHasBegun",
		replaceText("protocol/owner", " + t.request.FinishTimeout", ""),
	},
	{
		"B4 a queued write is sent again", "replication.TestRequestIsRetransmittedOnlyToReplicasThatConsumedIt",
		forceTrue("protocol/replication", "c.sender.HasConsumed(replica, state.sentAt)"),
	},
	{
		"B4 a lookup is repeated while it holds its slot", "owner.TestLookupInOverloadIsRepeatedWhenItsSlotExpires",
		forceFalse("protocol/owner#isLookupOverdue", "o.slot.IsTimely(origins.now.Monotonic, origins.config.MaxSlotTimeout)"),
	},
	{
		"B4 a queued lookup is sent again", "owner.TestLookupWaitsForCongestedHome",
		forceTrue("protocol/lookup", "network.HasConsumed(receiver, t.sentAt)"),
	},
	{
		"B5 a write that fits the log's reserve waits for voters", "simulator.TestCongestedVotersBlockNoWriteThatFitsReserve",
		replaceText("protocol/commit", "return r.hasCapacityFor(key) && !r.appender.IsStalled()", "return r.IsLogging()"),
	},
	{
		"B5 a write stays blocked after a stall", "simulator.TestEndOfStallUnblocksWriteWithCongestedVoters",
		forceFalse("protocol/owner", "a.replicator.CanLog(work.(keyedWork).getKey())"),
	},
	{
		"B6 a commit has any number of operations", "owner.TestLargeRecordRunsFewOperationsForEachCommit",
		forceFalse("protocol/owner", "p.processedBytes >= shard.config.MaxBytesPerCommit"),
	},
	{
		"B6 a step has any amount of work", "owner.TestStepAboveWorkLimitIsRefusedOnEveryRoute",
		forceFalse("model/record", "m.Total > MaxStepWork"),
	},
	{
		"B6 a batch ignores the work budget", "owner.TestWorkBudgetDefersOnlyExpensiveRequests",
		forceFalse("protocol/owner", "len(outcomes) > 0"),
	},
	{
		"B6 a job ignores the work budget", "owner.TestWorkBudgetDefersOnlyExpensiveRequests",
		forceFalse("protocol/owner#runJob", "shard.work.deferJob(p, &j)"),
	},
	{
		"B7 failures return at once", "node.TestFailuresArePacedAfterABurst",
		forceFalse("runtime/node", "c.pacer.delayFailure(c)"),
	},
	{
		"B7 failures take all of the time in an overload", "node.TestFailuresLeaveBackloggedNodeHalfOfItsTime",
		forceTrue("runtime/node", "p.hasSpareCapacity(cycleTime)"),
	},
	{
		"B7 failures are delayed while the node is idle", "node.TestSpareCapacityReturnsFailuresInRounds",
		forceFalse("runtime/node", "p.hasSpareCapacity(cycleTime)"),
	},
	{
		"B7 a busy application delays failures in an outage", "node.TestIsolatedNodeHasCapacityForFailuresUnderLoad",
		forceFalse("runtime/node#newCapacityCheck", "lacksMembers(n)"),
	},
	{
		"B7 a failure is delayed for any time", "node.TestDelayOfFailureIsBounded",
		forceTrue("runtime/node", "now < oldest.delay.GetDueAt()"),
	},
	{
		"B7 any number of failures are delayed", "node.TestDelayedFailuresAreLimitedByMemory",
		forceTrue("runtime/node", "p.delayedCount <= p.maxDelayedCount"),
	},
	{
		"B8 a node scans its own voter on the data lane", "node.TestScanOfOwnVoterBypassesDataLane",
		forceFalse("runtime/node", "lane == wire.BulkLane"),
	},
	{
		"B8 slow scans follow each other without a pause", "replication.TestSlowScansTakeHalfOfVoterTime",
		forceTrue("protocol/replication", "now >= q.nextRefillAt"),
	},
	{
		"B8 a voter serves every scan at once", "replication.TestVoterServesScansWithinItsBudget",
		forceFalse("protocol/replication", "queue.budget.isExhausted()"),
	},
	{
		"B10 a load reads the value from a saturated voter", "replication.TestLoadAvoidsNewDrainingAndDemotedMembers",
		forceFalse("protocol/replication", "delay < chosenDelay"),
	},
	{
		"B10 a saturated member keeps its homes", "simulator.TestSaturatedMemberShedsWorkWithinOneSecondInOverload",
		replaceText("model/clustermap", "BrokenLink | Flapping | Saturated", "BrokenLink | Flapping"),
	},
	{
		"B10 a saturated member holds logs", "simulator.TestSaturatedMemberShedsWorkWithinOneSecondInOverload",
		replaceText("model/clustermap", "d.Has(Saturated|Late)", "d.Has(Late)"),
	},
	{
		"B10 any number of members shed work", "membership.TestOnlySlowestQuarterShedsWork",
		replaceText("protocol/health", "len(d.stableMembers) / saturationDivisor", "len(d.members)"),
	},
	{
		"B11 reconnects are not throttled", "resp.TestConnectionsAreThrottledWhileClientsAbandonBacklog",
		skipStatement("frontend/resp", "c.server.throttle.activateIfBacklogged()"),
	},
	{
		"B12 hints ignore waiting acquires", "owner.TestWaitingAcquiresSlowHints",
		forceFalse("protocol/owner", "a.scheduler.CountWaiting(admission.Acquires)+a.scheduler.CountWaiting(admission.Loads) > 0"),
	},
	{
		"B13 an accept loop never waits", "node.TestWaitForCapacityWaitsOnlyWhileAcquiresAreQueued",
		forceTrue("runtime/node", "n.callers.acquireCount.Load() < maxPendingAcquires"),
	},
	{
		"B2 a load for a blocked partition keeps its slot", "owner.TestWorkOfBlockedPartitionHoldsNoSlot",
		forceFalse("protocol/owner#expireSlots", "timeline.LacksAnyQuorum()"),
	},
	{
		"B2 windows back off while a log is blocked", "owner.TestBlockedLogCausesNoBackOff",
		skipStatement("protocol/owner", "shard.scheduler.ResetBackOff()"),
	},
	{
		"B2 a load outlasts its callers for ever", "owner.TestAbandonedLoadsAreReleased",
		forceFalse("protocol/owner", "shard.isLoadAbandoned(p)"),
	},
}
