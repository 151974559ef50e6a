# K292: a firewall that rejects made a running coordinator count as stopped

State: open

It is fixed for nodes with exit watchers, which `roamkv serve` starts on Linux.

**Found by** a model, as a tester. One of three nodes was cut off for 2 s by a firewall that answered with resets. A second crashed, and the first was reachable again. The two had no leader until the second returned. No data was lost.

**Cause.** The leader took a refused connection for a stopped process, and suspended the coordinator (M18). A suspended one returns only with the reports of both others.

**Fix.** A leader that has an exit watcher expects the others to have one, and ignores refusals.

**What remains.** Without watchers, a refusal is the only sign of a crash, and the two other nodes see the same in both cases. If they suspend the third, it cannot return beside only one of them:
that one's disk could go back to the time of the suspension, and it would then recover with the other, without what it had committed with the third (`TestRaceOldDiskPrecedesEndOfSuspension`).
If they do not, a restart of either waits for a crashed node ([K235](k235-three-coordinators-await-declaration.md)). A crash seemed likelier than a rejecting firewall, so the refusal still counts there.

**Cost.** If no watcher reports a crash in a cluster that has them, as when it dies with its node, the node counts as a lost machine: for 5 minutes, a restart of another of the three waits for it or for a declaration.

**Tests.** `TestRejectedCoordinatorFormsQuorumAfterCrashOfAnother`, and the expected failure `TestRejectedCoordinatorFormsQuorumWithoutExitWatchers`.
