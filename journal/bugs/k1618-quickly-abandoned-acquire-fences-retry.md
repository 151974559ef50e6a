# K1618: an acquire that its client abandons within 200 ms can fence its own retry

State: open

The usual case, a short pause of the node, is fixed.

- **Found by** a model that read the history of [K391](k391-delayed-close-runs-abandoned-command.md).
- **Symptom.** A Redis client sends an unconditional acquire to a node that is paused for 100 ms. It gives up without closing its connection, and succeeds on another node. The first acquire then fences that handle.
- **Cause.** The node has only an upper bound on the age of input, and fresh input counts as up to 100 ms old. So it ignored ages of up to 200 ms, or it would refuse ordinary takeovers of a recent holder.
- **Fix of the usual case** (H24). On Linux, the kernel also gives a lower bound: the time since the socket's last data. An acquire that has certainly waited for 10 ms before its shard got it yields to one that arrived over 10 ms after it.
  With the kernel's tick, that protects a client that waits for at least 30 ms. An acquire that was sent after another's reply is never refused.
- **Cost.** One system call for an acquire on a quiet connection, and `TRYAGAIN` for an acquire that is overtaken during such a wait.
- **What remains.** The wait is below 200 ms, the connection stays open, and one of these holds: later commands have hidden the acquire's arrival, the socket is not TCP on Linux, or the acquire waits for its turn in an overload. A delay in the network is invisible in any system.

| Option for the rest | Result, by reasoning |
|---|---|
| Yield by the upper bound at any age | Refuses every takeover within 50 to 100 ms of the previous acquire, in a healthy cluster |
| Poll the idle sockets more often | Only lowers the threshold, at 0.4% of a core for each 1,000 sockets and 20 polls a second |
| Yield after a short wait for a turn | Contenders for one record overtake each other by up to 200 ms, and would refuse each other |

- **Workaround.** Close the connection when giving up, or use `GENERATION` or `IFTOKEN`. Go callers are not affected.
- **Tests.** `TestAcquireDoesNotFenceRetryAfterShortPause` and `TestAcquireYieldsAfterShortPauseOnlyToLaterOne` show the fix, and `TestAcquireWithUnknownShortWaitDoesNotFenceItsRetry` the rest.
