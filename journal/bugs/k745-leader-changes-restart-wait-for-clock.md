# K745. Each new leader restarts the wait for an absent coordinator's clock

State: fixed

**Fix** ([the start from synchronized clocks](../design/synchronized-start.md)). The wait of 10 s for an absent clock is deleted. Without time daemons, clocks within 10 s agree, and the leader waits only two leases for further ones. `TestLeaderChangesDoNotExtendWaitForAbsentClock` covers it.

The rest of this entry describes 596ef666, whose rule did not ask the kernel about its clock.

**Found by** a model, in simulator seed 1000015480, which breaks P5. One of three coordinators was lost permanently, and all nodes then lost power. The other two had clocks 1.4 s apart and slow disks.
Each was demoted and gave up the leadership after 8.4 s and 6.3 s, so no node was ready 20 s after the last fault. Nothing is lost or wrong. It was not run on real processes.

**Cause.** Without a majority of agreeing clocks, a leader waits 10 s for an absent one (T6), and counts that from its own poll. Cluster time starts once one leader lasts that long, or the clocks agree.

**Why it stays.** No fix was tried. A successor would have to inherit the time already waited, and a wait that is too short lets wrong clocks expire records.

**Test.** `TestLeaderChangesDoNotExtendWaitForAbsentClock`, an expected failure.
