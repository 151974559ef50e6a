# K256: a full restart without a right clock expires records and locks

State: fixed

**Fix** ([the start from synchronized clocks](../design/synchronized-start.md)). A boot or a manual step leaves a clock unsynchronized, and the cluster waits for the time daemons. Without daemons, the same wrong time on all hosts remains an assumption. `TestFullRestartAwaitsTimeDaemons` covers it.

The rest of this entry describes 596ef666, whose rule did not ask the kernel about its clock.

**Found** by a model, as the rest of K3. It takes a restart of all nodes at which most clocks of the coordinators that return, and of the members, are ahead, and no such coordinator's clock is right.

**Partial fixes** (T6, format 5). If the clocks jumped while the cluster ran, it knew their error. The leader commits that lead with the time, and a restart subtracts it.

If they jump during the outage, the boot clocks of Linux hosts that did not reboot refute them. That needs estimates from most of the Raft voters at the outage, on at least two hosts. A voter that stays down has none, nor has one that missed a step forward of more than the outage.
The highest estimate counts, so one host that was not paused suffices, and one boot clock that is ahead, as on a clone, raises the limit.
Of five nodes, only three may be voters after a crash or a drain, so two reboots can suffice. That probably explains a start 4.6 s ahead in 1 of 32 random restarts on real processes, whose voters were not recorded.
On three and six processes, each with its own boot id, a jump of 2 h moved the start by 0.01 s. After a change of all boot ids it still moved it by 2 h.

**Cost.** If the clocks are corrected during an outage with reboots, deadlines can pass late ([K494](k494-corrected-clocks-start-behind.md)). A restart no longer makes a step forward that `step-time` would.
If a hypervisor pauses all hosts that give an estimate while their nodes are down, the start is late by that pause until the slew or `step-time` removes it, as it already was if the nodes ran. A coordinator writes one more record after each boot.

**Why no fix is complete.** A reboot of 1 min during which the clocks jump 2 h ahead, and a power failure of 2 h with right clocks, give each node the same disk and the same readings.
The second must end with the right time and without an operator, so the first starts 2 h ahead.

Without a reboot, a jump of 2 h and a pause of 2 h are equally alike. A single host is paused whenever a laptop with a virtual machine sleeps, so there the wall clock wins. A pause of several hosts that outlasts their nodes is rare, so there the late deadline wins.

**Tests.** `TestStartFollowsEvidenceOfClocks`, `TestFullRestartAfterJumpOfAllClocksKeepsTime`, `TestBootClocksRefuteJumpDuringOutage`, `TestLongOutageEndsAtWallClocksDespitePausedHosts`, `TestPauseOfAllHostsDuringOutageDelaysTime`. `TestFullRestartWithAllClocksAheadKeepsTime` is expected to fail.
