# K255: cluster time goes back after a loss of the Raft quorum and a full restart with slow clocks

State: fixed

**Fix** ([the start from synchronized clocks](../design/synchronized-start.md)). Clocks that are unsynchronized, or that precede the committed time, start nothing. Right clocks are above every time that was used, so members no longer store their estimates. `TestFullRestartWithoutMembersThatServedNeverSetsTimeBack` covers it.

The rest of this entry describes 596ef666, whose rule did not ask the kernel about its clock.

**Found** by a model, while it fixed K2. It takes three faults in a row: the coordinators cannot commit, then all nodes restart, and most coordinators' clocks are behind.
Cluster time then started up to the length of the first fault below a time that was used. Deadlines pass late. None passes early, and no timed id applies twice (O22).

**Partial fix** (T6, format 5). A member without grants stores its estimate once a second, and reports it after a restart. The start is above the highest report.
A report counts only if its last grant was near the committed time, so one from before a step back is ignored.

The first version stored at once on coordinators too. That sync delayed the writes of an election, and `TestLeaderIsReplacedOnSlowDisks` failed. A coordinator now waits until its log has been idle for 3 s.

**Cost.** One sync a second on each member while it has no leader.

**Why no fix is complete.** Members serve without a leader (T5), so a time can be used by nodes that are all absent when the start is chosen. The others then have the same disks and clocks as if it had never been used.
Only stopping without a leader, or waiting for every former member, would close that, and each breaks a promise of availability. If only coordinators return, up to 3 s are also unstored.

**Tests.** `TestFullRestartAfterLossOfQuorumNeverSetsTimeBack`, `TestFullRestartContinuesFromTimeOfLastCoordinator`, `TestStoredTimeFromBeforeStepIsIgnored`.
`TestFullRestartWithoutMembersThatServedNeverSetsTimeBack` is expected to fail.
