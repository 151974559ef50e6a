# K21: of three nodes, one was briefly away and a second crashed, and the cluster stayed down

State: fixed

**Found by** a model's review, and shown on processes by another, with a pause of 2 s and with a roll.

**Cause.** The leader removed a silent coordinator after half a second, because restarts need every other coordinator's report (M6). The two that remained had no quorum after one crash, and the returned node was no coordinator any more.

**Fix.** One of three Raft voters stays until its successor votes (M18), so a node that was paused or cut off forms a majority with either of the others.
Keeping it permanently, as the first plan was, would have blocked every restart while one node is down. So one that has stopped is *suspended*: it stays a voter, but restarts do not wait for it.
The simulator draws two faults again without regard to coordinators, which it had avoided after a failure during a replacement.

If the first node has *restarted* when it returns, no protocol can go on safely: see [K235](k235-three-coordinators-await-declaration.md). `remove --disk-lost` now ends that wait, which it could not before.
The reproduction for the roll was adapted to declare the crashed node lost.

**Cost.** For 5 minutes after the machine of one of three nodes is lost, a restart of another waits for it or for a declaration. A suspension and its end each cost an election of a few milliseconds.

**Tests.** `TestPausedThirdCoordinatorFormsQuorumAfterCrashOfAnother`, `TestThirdCoordinatorIsRemovedAfterItsSuccessorVotes`, `TestRestartDoesNotAwaitSuspendedCoordinator`, `TestRaceOldDiskPrecedesEndOfSuspension` and `TestRaceFenceIsNotCommitted`.
