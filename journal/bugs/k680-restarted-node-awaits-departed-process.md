# K680. For 5 s after its start, a node awaited a process that had left

State: fixed

**Found by** a model, as a tester of the fix of [K533](k533-drain-leaves-token-undecided.md). After a roll, a stale acquire got `TRYAGAIN` on a node that had just restarted, and `FENCED` on the others. 54dce99 refuses at once, because it lacks the fix of K8.

**Cause.** A process knew only the departures that it had seen, and counts any other absence from its own start (H15). The record's token is provisional, so the node waited in case its process was only paused (H22).

**Fix.** The coordinators replicate the last 256 processes that have left or exited, and the leader sends them with its acceptance of a join. A full map comes with its sender's list, and a step back of cluster time keeps it.
Any other removal takes its process off the list, so a pause after a false exit notice is still awaited.

**Rejected.** Not waiting would fence a connected holder after a pause (K8). The leader's memory alone would not do, since a restarted coordinator can win the election that it forces.

**Limit.** It needs format 5 (K40). `TestRollFromPreviousRelease` could still meet it in format 4, but never has: the token must stay provisional through a drain and a restart, and the stale acquire must come first, on the restarted node.
In 2 of 8 drains of that test, one of the shared keys had no acquire between the exit and the end of the restart.

**Cost.** Up to 256 integers in a snapshot, a join's reply and a full map.

**Tests.** `TestRestartedNodeKnowsOfEarlierDeparture`, `TestFullMapComesWithSkippedExits`, `TestPauseAfterFalseExitNoticeIsNoExit`, `TestExitsOutlastStepBackOfTime`.
