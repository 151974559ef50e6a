package mutation

var readBarrierMutations = []mutation{
	{
		"O24 an earlier request confirms a later read", "simulator.TestVotersConfirmNoReadAfterStoppedClocks",
		replaceText("protocol/readbarrier", "Ticket(b.lastTicket.Load() + 1)", "max(Ticket(b.lastTicket.Load()), 2) - 1"),
	},
	{
		"O24 an echo answers the latest request", "readbarrier.TestRequestRidesOnEcho",
		replaceText("protocol/readbarrier", "b.recordAnswer(w, message.Echo)", "b.recordAnswer(w, w.requested)"),
	},
	{
		"O24 a read needs no round", "simulator.TestHoldersConfirmNoReadAfterStoppedClocks",
		forceTrue("protocol/core#ReadConfirmed", "quorums.IsConfirmed(partition, ticket)"),
	},
	{
		"O24 a pipeline needs no round", "readbarrier.TestQueueKeepsConfirmationsOfBlockedPartition",
		forceTrue("protocol/readbarrier#TakeConfirmed", "quorums.IsConfirmed(list.partition, list.confirmations[count].Ticket)"),
	},
	{
		"O24 a ticket outlasts its batch of Redis commands", "command.TestEachBatchOfReadsNeedsOneRound",
		replaceText("frontend/resp/command", "*reads = batchTicket{batchCount: c.GetBatchCount()}", "reads.batchCount = c.GetBatchCount()"),
	},
	{
		"O24 echoes outlast an incarnation", "readbarrier.TestEchoesDoNotOutlastIncarnation",
		forceFalse("protocol/readbarrier", "previous.owner != self"),
	},
	{
		"O25 two holders confirm a read", "simulator.TestBarrierNeedsEveryHolder",
		replaceText("protocol/readbarrier", "getQuorum(log.Holders)", "getQuorum(log.Holders[:2])"),
	},
	{
		"O25 two voters confirm a read", "simulator.TestBarrierNeedsEveryVoter",
		replaceText("protocol/readbarrier", "getQuorum(partition.Voters)", "getQuorum(partition.Voters[:min(len(partition.Voters), 2)])"),
	},
	{
		"O25 the holders of a closed log confirm a read", "readbarrier.TestOnlyOpenLogConfirms",
		forceTrue("protocol/readbarrier", "!log.IsClosed"),
	},
	{
		"O25 a lone voter confirms itself without a message", "readbarrier.TestOnlyVoterAsksItself",
		forceFalse("protocol/readbarrier", "len(set) == 1"),
	},
	{
		"O25 the barrier runs in format 5", "readbarrier.TestFormat5HasNoBarrier",
		forceFalse("protocol/readbarrier", "!clusterMap.HasReadBarrier()"),
	},
	{
		"O25 a majority set has a quorum", "readbarrier.TestFormat5HasNoBarrier",
		forceTrue("protocol/readbarrier", "partition.HasSets"),
	},
	{
		"O26 reads wait for a late holder", "simulator.TestVotersConfirmReadsWhileHolderIsLate",
		forceTrue("protocol/readbarrier#JoinRound", "!candidate.isLate()"),
	},
	{
		"O26 pipelines wait for a late holder", "simulator.TestVotersConfirmReadsWhileHolderIsLate",
		forceTrue("protocol/readbarrier#RequestTicket", "!candidate.isLate()"),
	},
	{
		"O26 a Go read waits for a dead witness", "readbarrier.TestLateRoundEndsWithItsAnswerOrAfterMaxRoundTime",
		forceFalse("protocol/readbarrier#Tick", "w.getWait(now) >= MaxRoundTime"),
	},
	{
		"O26 a lost request is not repeated", "readbarrier.TestLateWitnessDelaysOnlyItsPartitions",
		forceFalse("protocol/readbarrier#Tick", "w.isRetryDue(now)"),
	},
}
