# K476: after a pause, a steady Redis client waited one more second

State: fixed

**Found** by two models, as testers of the fix of K451 (also as K490). After a pause of 1.2 s, a connection that sent 0.5 MB/s got its next reply 1.03 s later. With acquires, a pause of 250 ms was enough.

**Cause.** As in [K470](k470-read-ahead-stalls-steady-connection.md), the node read ahead until the sender was idle, here for 50 ms.

**Fix** (H23). It reads for 50 ms, once for each pause, and then by the rule of K470.

**Cost.** The first reply comes 0.1 s after the pause, against 0.01 s without the check for a close.

**Test.** `TestReadAheadDoesNotWaitForSteadySenderToBecomeIdle`.
