# K611. A new coordinator could be a node that was about to become a voter

State: fixed

**Found by** a model, as a lead, and by the simulator in 10 of 6,671 seeds once its check of R12 covered all five coordinators. Leases could then queue behind that node's writes, although other nodes sufficed.

**Cause.** The choice of a coordinator avoided each partition's voters, but not its next voters. In a new cluster the fifth coordinator is often chosen during the first copy.

**Fix.** It avoids both. The check had also taken the end of that copy for the time of the placement.

**Limit.** The leader decides from the applied state, so a coordinator and a placement that commit together can still choose one node. The check exempts those within 30 ms of each other, which is half of the fourth and fifth coordinators.

**Cost.** None.

**Test.** `TestCandidateForCoordinatorIsNoPresentOrNextVoter`.
