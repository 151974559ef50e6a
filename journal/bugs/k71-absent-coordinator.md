# K71: one absent coordinator blocked every key after a restart of the others

State: fixed

**Found by** two models, as testers. After a crash of 12 or 24 nodes, the cluster had no leader while one coordinator stayed down, and `remove --disk-lost` timed out.
A full disk of one coordinator, beside a restart of another, did the same. The test that the manual cited left coordinators out.

**Cause.** A restarted coordinator distrusts its disk, and so needs reports from enough others to intersect every majority (M6). With three coordinators that is both, and clusters under 50 members had three.

**Fix.**

- A cluster has five coordinators, or four, wherever the loss of a zone still leaves a majority (M17).
- A coordinator whose log cannot be written reports it from memory.
- `remove --disk-lost` works without a leader (M19). It needs a majority with logs of their own, so a node that is only cut off cannot lead beside them.
  The call used to compare replicas with a map that its node did not have yet, and answered that the node was running.

**Why three remain in some layouts.** Take three zones, of which two have the single nodes Y and Z. The third, X, may have one node or many.

1. The cluster must survive the loss of X. So while X is cut off, Y and Z expel its nodes and acknowledge writes.
2. All nodes crash. Y starts on a snapshot from before step 1, and Z stays down or is cut off.

Every disk and message that X and Y now have is the same as after a crash without step 1. A protocol that elects a leader in that case does so here too, and loses the writes.
So in these layouts it must wait for Z or for an operator. Witnesses cannot help, because all other nodes are in X.

**Cost.** Two more nodes sync the Raft log, and answer the leader's rounds. Two of four coordinators are no quorum, so four nodes in four zones have no leader after any two failures, where half of the pairs left one before.
Tests that needed a member without that role got more nodes.

**Tests.** `TestRestartElectsLeaderWithoutAnyOneNode`, `TestCoordinatorsSurviveAnyZone`, `TestCoordinatorWithFullDiskReportsItsLog`, `TestDeclarationEndsWaitForAbsentCoordinator`, `TestDeclarationsMakeNoSecondLeader`,
`TestManualHasSharesOfFailuresWithoutLeader`, and `TestCrashOfAllNodesDoesNotAwaitMissingHolder`, which no longer exempts coordinators.
