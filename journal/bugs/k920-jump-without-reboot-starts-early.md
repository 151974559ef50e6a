# K920. A common jump of the wall clocks during an outage passes deadlines early

State: fixed

**Found by** a model, in a review of the [synchronized start](../design/synchronized-start.md). No release had it: 596ef666 compared boot clocks.

**Cause.** Without time daemons, any majority of wall clocks that agreed started cluster time. That was held to be unavoidable, but it is so only across a reboot.

**Fix** (T6). The commit has each coordinator's boot id, and its wall clock minus its boot clock. Only a step changes that difference. An unsynchronized clock does not count if it has changed by over 1 s, and what the clock would read without the step can refute a majority that has rebooted.

| Option | Outcome |
|---|---|
| Tolerate 10 s, as between clocks | Rejected. Neither drift nor a slew nor a suspend changes the difference, so a wider limit would only permit earlier deadlines |
| Start at the boot clocks instead of waiting | Rejected for several hosts. A hypervisor's pause stops boot clocks, and the step that follows is then right |
| Distrust a synchronized clock that has jumped | Rejected. The first correction by a daemon, and each after a pause, would need an operator |

**Cost.** If most hosts lack a daemon and something steps their clocks during the outage, as `ntpdate` does, the cluster waits for `roamkv step-time --apply`. A coordinator's renewal grows by about 18 bytes and one system call.

**Tests.** `TestFullRestartDetectsJumpByBootClocks`, `TestOneBootClockRefutesWallClocks`, `TestRestartDetectsJumpByKernelBootClock`, the exhaustive test, and the simulator's experiment "jump of the wall clocks during an outage".
