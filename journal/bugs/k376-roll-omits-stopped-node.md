# K376. `roll` omitted a node that SIGTERM had stopped

State: fixed

**Found by** a model, as a tester: a host shut down during a roll and stayed down. The roll exited with 0.

**Cause.** The fix of K342 took a node that is neither a member nor absent for removed. An orderly stop records no absence either.

**Fix.** The status lists the nodes that were removed or drained permanently. A batch omits a node only if it is listed, or has failed and is no longer absent, and otherwise waits for it. An omitted node that returns gets a further batch.

**Cost.** While the oldest member runs an earlier release, there is no such list, so the roll waits for a drained node until its timeout, as that release does.

**Test.** `TestRollOmitsPlannedNodeOnlyIfItIsRemoved`, which replaces the test of K342, and `TestStatusTellsRemovalFromOrderlyStop`.
