# K610. One clock that is behind at a full restart delays every deadline

State: open

**Found by** a model, by comparing the manual with that of 54dce99. A minority of wrong clocks must move no deadline, and the manual had gained an exception. The fix of K3 caused it.

**Symptom.** In the tests of `membership`, three nodes restart after 60 s, one with its clock 40 s behind. Cluster time starts 40 s behind, so records and locks outlast their deadlines, and timed ids from right clocks are refused.

**Cause.** The lowest plausible clock of a coordinator decides (T6). A clock that is behind by more than the outage is ignored.

**Partial fix** (T6). If most coordinators' Linux hosts did not reboot, their boot clocks refute the slow one. That was also run on real processes.

**What remains.** After reboots, no fix is possible beside that of K3. An outage of 60 s with one clock 40 s behind, and one of 20 s with two clocks 40 s ahead, give the same disks and readings.
The median, which 54dce99 took, deletes records early in the second case, which nothing can undo. The slew or `step-time` ends a late start.

**Cost.** None.

**Tests.** `TestBootClocksRefuteOneSlowClock`, and `TestFullRestartIgnoresOneClockThatIsBehind`, an expected failure.
