# K610. One clock that is behind at a full restart delays every deadline

State: fixed

**Fix** ([the start from synchronized clocks](../design/synchronized-start.md)). A synchronized majority decides. Without time daemons the cluster waits, since the case still equals a majority that is ahead. `TestFullRestartIgnoresOneClockThatIsBehind` covers it.

The rest of this entry describes 596ef666, whose rule did not ask the kernel about its clock.

**Found by** a model, by comparing the manual with that of 54dce99. A minority of wrong clocks must move no deadline, and the manual had gained an exception. The fix of K3 caused it.

**Symptom.** In the tests of `membership`, three nodes restart after 60 s, one with its clock 40 s behind. Cluster time starts 40 s behind, so records and locks outlast their deadlines, and timed ids from right clocks are refused.

**Cause.** The lowest plausible clock of a coordinator decides (T6). The members' median counts like one. Beside a right median, a clock that is behind by more than twice the outage is ignored. The start is late by the outage at most.

**Partial fix** (T6). If most coordinators return on Linux hosts that neither rebooted nor were paused, their boot clocks and one right wall clock refute any number of slow ones ([K620](k620-slow-median-overrides-boot-clocks.md)). A coordinator that missed a step forward does not count. That was also run on real processes.

**What remains.** Without those boot clocks, no fix is possible beside that of K3. An outage of 60 s with one clock 40 s behind, and one of 20 s with two clocks 40 s ahead, give the same disks and readings.
The median, which 54dce99 took, deletes records early in the second case, which nothing can undo. The slew or `step-time` ends a late start.

If all returning coordinators' wall clocks are behind, the start is at the highest of them, despite the boot clocks. Right wall clocks give the same readings if cluster time was ahead, or if the boot clocks ran fast.

**Cost.** None.

**Tests.** `TestStartFollowsEvidenceOfClocks`, `TestBootClocksRefuteOneSlowClock`, and `TestFullRestartIgnoresOneClockThatIsBehind`, an expected failure.
