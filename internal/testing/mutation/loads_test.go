package mutation

// loadMutations remove the rules for loads from restarted or slow sets (R22, B18).
var loadMutations = []mutation{
	{
		"R22 every source reads the value", "replication.TestLoadAfterRestartReadsOneValue",
		forceFalse("protocol/replication#chooseLoadPhase", "load.soleSource == 0"),
	},
	{
		"R22 the value is read before a read quorum of headers", "replication.TestLoadReadsValueOfHighestHeaderInReadQuorum",
		forceTrue("protocol/replication#handleHeader", "c.hasLoadQuorum(load)"),
	},
	{
		"R22 a value below the highest header completes a load", "replication.TestRaceLowerValueArrivesAfterHeaders",
		forceFalse("protocol/replication#handleValue", "reply.Copy.Version.Compare(load.copied.Version) < 0"),
	},
	{
		"R22 a value of an earlier number completes a load", "replication.TestRaceValueOfEarlierNumberArrivesAfterHeaders",
		forceFalse("protocol/replication#handleValue", "reply.ConfigNumber != load.number"),
	},
	{
		"R22 a kept copy of another version completes a load", "replication.TestLoadOfAbsentKeyOrKeptVersionReadsNoValue",
		forceTrue("protocol/replication#handleHeader", "load.kept.Version == load.copied.Version"),
	},
	{
		"R22 a load waits for ever for its holder", "replication.TestLoadCompletesWithoutOnlyHolderThatCannotRead",
		replaceText("protocol/replication", "load.hasMissedValue = true", "load.hasMissedValue = false"),
	},
	{
		"B18 the loads of a set are unbounded", "replication.TestWaitingLoadsAreNotSentOrRetransmitted",
		replaceText("protocol/replication#admitLoad", "window.heldCount < window.limit && window.waiting.Len() == 0", "true"),
	},
	{
		"B18 late loads do not narrow their window", "replication.TestLoadWindowFollowsLatency",
		forceFalse("protocol/replication#finishLoadSlot", "latency >= maxLatency"),
	},
	{
		"B18 the delay of a source narrows its window like that of its disk", "simulator.TestDelayOfSourcesDoesNotCloseTheirWindow",
		forceTrue("protocol/replication#finishLoadSlot", "2*readTime >= latency"),
	},
	{
		"B18 a slow disk gets as many loads as a saturated node", "simulator.TestSlowSetDelaysNoOtherAfterPowerLoss",
		forceFalse("protocol/replication#finishLoadSlot", "2*readTime >= latency"),
	},
	{
		"B18 a blocked load keeps its slot", "replication.TestOldestLoadsReplaceExpiredOnes",
		forceFalse("protocol/replication", "now-overdue.slot.enteredAt >= loadSlotTimeout"),
	},
	{
		"B18 a delayed load keeps the owner's slot", "simulator.TestSlowSetDelaysNoOtherAfterPowerLoss",
		replaceText("protocol/owner#startLoad", "e.pipeline.slot.Release()", "_ = e"),
	},
}
