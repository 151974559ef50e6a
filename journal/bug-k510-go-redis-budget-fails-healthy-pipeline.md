# K510: the go-redis budget failed pipelines that made progress

State: fixed

**Found** by a model, as a tester of the fix of K365. Without a fault, 28 of 32 concurrent pipelines of 4,000 `SET`s got `TRYAGAIN` after 5 to 6 s, with a `ReadTimeout` of 60 s.

**Cause.** Every wait of 100 ms for a call counted as a stall, even if the call succeeded. Timeouts shrank below the ordinary latency of a busy node, and the first timeout refused the rest.

**Fix.** The sum of stalls is gone, and only the pipeline's duration counts. Until a call has timed out, each gets at least four times the latency of the slowest so far, up to the usual 3.6 s.

**Cost.** Slow successful calls no longer end a pipeline before the default `ReadTimeout`: [K455](bug-k455-go-redis-resends-after-slow-call.md).

**Limit.** A healthy call still times out after 3.6 s, or after as little as 1 s if the latency suddenly grows fourfold within the first 5 s.

**Test.** `TestTimeoutExceedsLatencyOfPipelineThatMakesProgress`.
