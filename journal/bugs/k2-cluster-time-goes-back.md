# K2: cluster time went back after a full restart, or by a leader's pause

State: fixed

**Found** by a model, in the simulator, whose checks were then weakened. A tester showed it on real processes: a TTL of 5 s lasted 39 s.

**Causes.** The committed time was up to a minute old, and a start was granted before its commit. A wall clock's reading had no bound on its delay.
A leader also continued from an estimate that had missed a suspend, which was one route of K1.

**Fix** (T4, T6). The leader commits the time every second, starts at least 1.25 s above the last commit, and grants a start only once it is committed.
It reads wall clocks from renewals, whose delay the preceding grant bounds. Estimates count the suspends that `CLOCK_BOOTTIME` reports, and the committed time overrides one that has missed others.

**Rejected.** Starting at a committed ceiling at once: after a quick restart with right clocks, that is a step forward, and locks end early. So the leader waits for the ceiling to pass.

**Cost.** Each coordinator syncs its log once a second. A restart of all nodes takes until 1.25 s after the last commit, or 1.25 s after the election if the clocks are behind. K255 remains.

**Tests.** `TestFullRestartNeverSetsTimeBack`, `TestRaceLeaderIsPausedWhileReadingClocks`, `TestRaceOnlySuspendedMemberHasEstimate`. The simulator again awaits deadlines after any setback, and allows no lag for a delayed reading.
