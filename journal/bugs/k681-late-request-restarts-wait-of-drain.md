# K681. A late `roamkv drain` made a draining node stop without leaving

State: fixed

**Found by** a model, as a tester of the fix of K661. The fix of K630 caused it. It was never released.

**Cause.** A timer ended the wait for third copies once, and each request began it again.

**Fix.** The drain ends that wait at each poll in its last 10 s.

**Cost.** None.

**Test.** `TestDrainLeavesBeforeItsTimeoutWithoutThirdCopies`.
