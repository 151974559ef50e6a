# K510: the go-redis budget failed pipelines that made progress

State: fixed

**Found** by a model, as a tester of the fix of K365. Without a fault, 28 of 32 concurrent pipelines of 4,000 `SET`s got `TRYAGAIN` after 5 to 6 s, with a `ReadTimeout` of 60 s.

**Cause.** Every wait of 100 ms for a call counted as a stall, even if the call succeeded. Timeouts shrank below the ordinary latency of a busy node, and the first timeout refused the rest.

**Fix.** The sum of stalls is gone, and only the pipeline's duration counts. A client declares a longer `ReadTimeout` in its `IdentitySuffix`, and then no pipeline of that case fails.

**Failed.** Giving each call four times the latency of the slowest so far needed no declaration, but let go-redis resend at its defaults: [K455](k455-go-redis-resends-after-slow-call.md).

**Limit.** Without the declaration, a pipeline ends within the default `ReadTimeout`.

**Test.** `TestDeclaredReadTimeoutLengthensBudget`.
