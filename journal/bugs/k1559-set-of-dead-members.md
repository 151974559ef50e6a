# K1559: the leader opens a set of dead members in place of its only intact voter

State: fixed

- **Found by** a model, as a tester of 581ae35d.
- **Symptom.** In simulator seed 4102002470 at 872c918e, two voters get empty disks, and a new node crashes just after its join. A new leader demotes the third voter as `late`, and opens a set of those three, which are dead but not yet expelled. Every load then waits for a declaration. Seed 4100208156 at d26ff3af is alike. No write is lost.
- **Cause.** The leader replaces a `late` voter although the new members have not renewed in its term. The new node's disk counts as empty, as in [K1444](k1444-set-of-unmarked-disks.md).
- **Fix (R20).** The leader keeps a voter that has renewed and is only late, while no member of the next set has renewed in its term and the last half of a lease. It also opens no set of two in the map that expels its own node, as after a false exit notice.
- **Cost.** Just after an election, a late voter can stay for one more renewal.
- **Tests.** `TestLateVoterStaysUntilMemberOfNextSetHasRenewed` and `TestLeaderKeepsOnlyIntactVoterBesideDeadMembers`, one for each seed.
