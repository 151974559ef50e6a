# K921. One host with a wrong clock ignores an outage that it could measure

State: fixed

**Found by** the simulator's rule T1, in seeds 20100 and 40836 of 16066afe. No release had it.

**Cause.** One host without a time daemon continues from the committed time if its clock was wrong, so that it always starts. Cluster time then lagged by the outage, 1.8 s and 3.2 s in those seeds, and the simulator allowed only the errors of wall clocks.
In seed 40836 a coordinator had taken the other's former address, so that two clocks seemed to be on one host.

**Fix** (T6). The start adds the outage as the boot clock has measured it.

**What no fix reaches.** After a reboot, the only clock is one that is known to be wrong. An outage of no length with one more jump gives the same disk and readings as a long outage, so any start above the committed time is early in some history.
The simulator's rule now allows that lag, only with one host address, wrong clocks and a reboot. It allows no more lead than before.

**Tests.** `TestOneHostWithWrongClockCountsOutageUnlessItReboots` and `TestOneHostMeasuresOutageByBootClock`.
