# K1183: in a flood, a cancelled call ran until its result or its deadline

State: fixed

- **Found by** a model that read the limits of the manual.
- **Symptom.** From 4,096 calls with at most 1 s left, a further such call ignored its cancellation, and its write could still start.
- **Cause.** The fix of [K25](k25-calls-return-late-in-overload.md) keeps those callers from watching their contexts, so that a deadline does not wake them twice.
- **Fix.** One goroutine polls their contexts, and wakes only the cancelled ones (B7). `context.AfterFunc` would start a goroutine at every deadline.
- **Cost.** `BenchmarkDelayAfterDeadline`, with 25,000 callers and deadlines of 250 ms on two shared cores, over three alternating runs:

| | Before | After |
|---|---|---|
| Outage: thousands of calls a second | 88 to 90 | 85 to 88 |
| Outage: p99 of the delay | 0.16 to 0.23 s | 0.18 to 0.23 s |
| Overload: thousands of successes a second | 35 to 60 | 27 to 50 |
| Overload: p99 of the delay | 0.20 to 0.41 s | 0.23 to 0.37 s |

- **Test.** `TestCancelledCallInFloodIsWithdrawn`.
