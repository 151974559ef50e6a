# K470: acquires stalled every command of a busy Redis connection for seconds

State: fixed

**Found** by a model, as a tester of the fix of K366. Without any fault, 4,000 writes of 1 KB and 83 acquires a second had a median latency of 0.5 to 2.8 s. It is now 2 ms.

**Cause.** After any 16 KiB of input, an acquire waited until the sender was idle, for up to 1 s. A steady sender is never idle.

**Fix** (H23). A close can hide only behind a receive window that has closed. So the node waits only after a burst of a quarter of `SO_RCVBUF` (at least 16 KiB) without an empty socket.
It then reads in rounds of 2 ms and two round trips, while a round brings the 32 KiB that a sender with a backlog reaches even in slow start, and for at most 20 rounds.

**Limit.** A backlog behind a slow link looks like a steady sender. Below 32 KiB a round (130 Mbit/s in a local network), a close behind it stays hidden, which is [K391](k391-delayed-close-runs-abandoned-command.md).
The earlier rule covered such links for 1 s, at the price of this bug. Only loopback was measured.

**Cost.** An acquire after a large burst waits for one round, or for 20 if the client goes on sending above that rate.

**Tests.** `TestReadAheadDoesNotWaitForSteadySenderToBecomeIdle`, `TestOnlyLargeBurstMayHaveBlockedSender`.
