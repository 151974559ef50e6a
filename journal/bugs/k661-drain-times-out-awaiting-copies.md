# K661: a drain that timed out while it awaited third copies counted as a crash

State: fixed

**Found** by a model, as a tester of the fix of [K630](k630-drain-leaves-two-copies.md), which caused it. With a `drain_timeout` of 20 s beside a node that drained after SIGTERM, the node exited without leaving, and the status advised starting it.

**Cause.** The other node's slots stay reserved for 30 s, and the wait for their copies had no end before the drain's deadline.

**Fix.** That wait ends 10 s before the deadline, or after half of a shorter timeout than 20 s (M9). The node then leaves, and the command exits with 5 and warns of the two copies.

**Cost.** Copies that would have been complete within that margin also get the warning.

**Test.** `TestDrainLeavesBeforeItsTimeoutWithoutThirdCopies`.
