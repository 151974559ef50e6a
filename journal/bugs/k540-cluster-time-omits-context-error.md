# K540. The error of `ClusterTime` on an isolated node did not match its context's

State: fixed

**Found by** a model, as a tester. The fix of K394 caused it. It was never released.

**Cause.** After its wait, the call returned the error from before it.

**Fix.** It returns the error of the wait, which is also `ErrClosed` after a close.

**Cost.** None.

**Test.** `TestClusterTimeOfIsolatedNodeFailsWithErrorOfContext`.
