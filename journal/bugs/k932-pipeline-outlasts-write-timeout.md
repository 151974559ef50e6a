# K932: go-redis resent a pipeline that the node could not end in time

State: fixed

- **Found by** a model, while it tested the fix of [K930](k930-healthy-pipeline-of-unnamed-go-redis.md).
- **Symptom.** go-redis at its defaults timed out, and resent the pipeline. The same node refused the first 2^20 writes, but another node applied them again.
  On four busy cores, 400,000 increments were answered in time, and 1,500,000 were not. A slow link lowered that size.
  A pipeline with a write and a wait longer than `ReadTimeout` did the same, and so did one with an oversized command, at which the node closes the connection.
- **Cause.** The node applied the start of a pipeline before it knew the rest. go-redis reads no reply until it has written everything, and retries after every network error, so no reply or close can stop it.
- **Fix.** No write starts until its pipeline has arrived. One that is too large or too slow is refused whole. A wait beside a write ends within the budget. See [the design](../design/go-redis-resends.md#holding-the-writes).
  On four busy cores, pipelines of 290,000 increments by go-redis 8 and 9 were answered in time. Those of 1,500,000 and 3,000,000 failed, three of four with a timeout of the client, and none had an effect.
- **What remains** is a reply that is lost or late. That includes a stall exactly between two commands: the node has then received the bytes of a complete pipeline followed by silence, and must answer at some time.
  The resend is byte for byte a new request, so no server can both run new requests and refuse it. `ROAM.ONCE` covers it.
- **Cost.** A pipeline above the limits fails, where a fast machine might have finished it. One that arrives in pieces starts later, and one in about 4,000 of those above 1 KiB waits 0.25 s.
- **Tests.** `TestGoRedisAppliesPipelineOnceThatOutlastsItsTimeouts`, `TestSlowPipelineRunsWholeOrNotAtAll`, `TestPipelinePastItsLimitIsRefusedWhole`, `TestPipelineThatArrivesAtOnceIsNotDelayed` and `TestWaitEndsWithBudgetOnlyInPipelineWithWrite`.
