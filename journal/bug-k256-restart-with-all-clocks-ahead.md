# K256: a full restart with every coordinator's clock ahead expires records and locks

State: open

**Found** by a model, as the rest of K3. It takes a restart of all nodes at which the clocks of all coordinators that return, and of most members, are ahead.

**Partial fix** (T6, format 5). If the clocks jumped while the cluster ran, it knew their error. The leader now commits that lead with the time, and a restart subtracts it, unless the result would precede the committed time.

**Cost.** If the clocks are corrected during an outage that is longer than their error was, deadlines pass late by that error until the slew or `step-time` removes it. A restart no longer makes a step forward that `step-time` would.

**Why no fix is complete.** A restart after 1 s during which the clocks jump 2 h ahead, and a restart after 2 h with right clocks, give each node the same disk and the same readings.
The second must end with the right time and without an operator, so the first starts 2 h ahead. Only a host that did not reboot has a further clock. Using it was not built:
it would help only if the clocks jump in the outage itself, and a reboot is the usual way to get that.

**Tests.** `TestFullRestartAfterJumpOfAllClocksKeepsTime`. `TestFullRestartWithAllClocksAheadKeepsTime` is expected to fail.
