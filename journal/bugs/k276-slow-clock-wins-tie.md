# K276: one slow wall clock set cluster time after a full restart

State: fixed

**Found by** the simulator ("T6: a start at the correct clocks"), and traced by a model. One of three coordinators had a clock an hour behind, and another joined over a second late. Cluster time resumed where it had stopped, so every deadline was late by the whole outage.

**Cause.** With two readings that disagree, the lower one decides after a timeout of two leases. That timeout ran from the election, so it could have passed before any second reading arrived.

**Fix.** While no majority agrees and a coordinator's reading is absent, the leader waits up to 10 s. After that the lower reading still decides, since an early deadline cannot be undone.

**Cost.** A full restart with both a wrong clock and an absent coordinator serves up to 10 s later.

**Test.** `TestFullRestartAwaitsClockThatBreaksTie`.
