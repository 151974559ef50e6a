# K511: go-redis resent a large pipeline whose budget restarted

State: fixed

**Found** by a model, as a tester of the fix of K495. With two of six nodes down, an `INCR` before 40,000 `SET`s over a link of 1 Gbit/s ran up to four times.

**Cause.** After a timeout, the node refused commands faster than they arrived. It took the empty socket for the end of the pipeline, and gave the rest a new budget.

**Fix.** The budget continues while a command is incomplete or unanswered. A piece can also end exactly after a command, so a pipeline of at least 4 KiB that has timed out keeps its budget for the whole default `ReadTimeout`.
Keeping it for smaller ones would refuse healthy keys after every single command that times out.

**Cost.** After such a pipeline, the commands that its connection starts within 5 s of its start have short timeouts, or get `TRYAGAIN`.

**Tests.** `TestLaterPieceOfGoRedisPipelineKeepsBudget`, `TestOnlyLargePipelineWithTimeoutContinuesAfterItsReplies`.
