# K646: a node that was only paused answered go-redis's `ROAM.LEASE` and `ROAM.NODES` with `TRYAGAIN`

State: fixed

**Found** by a model, as a tester of the fix of K572. It showed after a pause of 4.6 s (3 of 3), also for `TIME`. No release has it.

**Cause.** The pause had used up the pipeline's budget, so the wait for the node to rejoin ended at once.

**Fix.** The budget prevents the resend of a write. So the pause does not count for such a command if it is its whole pipeline.

**Cost.** go-redis may send it again, and the first lease then expires unused.

**Limit.** In a pipeline with other commands, the pause still counts.

**Test.** `TestOnlySingleCommandWithoutWriteWaitsForClusterAfterPause`.
