# K600. A forced drain on a node without a lease ignores other drains

State: fixed

**Found by** a model that repeated `TestNodeInDrainDelayCountsAsLeaving` under the race detector on saturated cores. A third node of four accepted `drain --force` while two others were in their drain delay.

**Cause.** A drain is refused, even with `--force`, if too few nodes remain to take over. The map marks a node as draining only after its delay, so the check asks the members.
A node whose lease renewal was late dropped their answers, and checked its map alone.

**Fix.** Such a node still asks the members, and counts on none that reports a drain. It counts on silent ones, since it may be the one that is cut off, and `--force` is the way to drain it then.

**Limit.** A node that has no lease and gets no answer from the draining nodes within 3 s still accepts a forced drain.
So does one whose draining peers run an earlier release, which a model found as a tester (K671, in [K40](k40-fixes-need-raised-format.md)).

**Cost.** A forced drain on a node without a lease begins up to 3 s later.

**Test.** `TestForcedDrainWithoutLeaseCountsNodesInDrainDelay`.
