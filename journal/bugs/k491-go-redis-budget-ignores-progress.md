# K491: go-redis resent a long pipeline of acquires with some blocked keys

State: fixed

**Found** by a model, as a tester of the fix of K365. With two of six nodes down, an `INCR` before 15,000 acquires ran up to four times.

**Cause.** The budget counted only stalls of at least 100 ms. That left 0.5 s for all progress and shorter waits.

**Fix.** Once a call has timed out, the pipeline's whole duration counts. That alone left 30,000 acquires at 5.0 s, because refusals take time too, so 1 µs is also reserved for each unread byte. They now end after 4.5 s.
Since [K455](k455-go-redis-resends-after-slow-call.md), the duration also counts before a timeout.

**Limit.** That of [K365](k365-go-redis-resends-at-timeout.md) stays: a pipeline whose replies alone take most of `ReadTimeout` is resent.

**Cost.** After a timeout, more commands of a long pipeline get `TRYAGAIN`.

**Test.** `TestBudgetCountsWholeDurationOfPipeline`.
