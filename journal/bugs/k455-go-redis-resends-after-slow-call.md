# K455: go-redis resent a pipeline in which slow calls had succeeded

State: fixed

**Found** by a model, by review of the fix of K510. With two of six nodes down and three paused for 2 s, a pipeline of `INCR`, 1,100 `SET`s and a blocked `GET` took 8.7 s and incremented twice (3 of 3).

**Cause.** The fix of [K510](k510-go-redis-budget-fails-healthy-pipeline.md) gave a late call a full timeout, since the client might have a longer `ReadTimeout`. Both kinds of client send the same bytes.

**Fix.** go-redis 9.24 has one deadline for writing a whole pipeline, and then one for reading all its replies. Ending within `ReadTimeout` of the first byte meets both, so the whole duration now always counts. The case above ends after 4.0 s.
A client declares a longer timeout in its `IdentitySuffix`. The wait for the memory of a reply also ends at the deadline.

**Failed.** That alone still let 100,000 acquires, or 300,000 `SET`s, be resent on overloaded cores: each refusal built a call, and waited for space in the pipeline.
A refusal now precedes the call, and the node reads ahead after half of the time, to reserve time for the rest. One million `SET`s then ended after 4.5 s.

**Rejected.** Exempting pipelines of reads: a later write's reply would wait behind a read with a full timeout.

**Cost.** K510 returns for a client that declares nothing: the rest of a healthy pipeline gets `TRYAGAIN` after 3.1 to 4.4 s, and its last calls can get `UNKNOWN`.
On three overloaded cores, all 32 of K510's pipelines had errors, and none with `read_timeout=60s`. By the code, a busy full-duplex `AutoPipeline` is refused for 0.6 s in every 5 s, unless it sets `DisableIdentity`.

**Limit.** A pause of the node that includes the client's deadline, a link that is too slow for the pipeline, or a command or transaction of over 16 KiB that waits for memory can still cause a resend. That needs `ROAM.ONCE`.
So can a piece that ends exactly after an answered command, if the node has neither refused a command nor stalled its sender: the rest gets a new budget.

**Tests.** `TestWaitsOfGoRedisPipelineShareOneBudget`, `TestBudgetCountsWholeDurationOfPipeline`, `TestCommandsAfterBudgetAreRefusedWithoutCalls`, `TestWaitForMemoryEndsWithBudgetOfGoRedisPipeline`.
