# K1980: a stall of 10 ms refuses an acquire of a contended record

State: open

- **Found by** CI, in one run of `TestRollingRestartWithDrain` with five nodes.
- **Symptom.** A drain should cause no error on other nodes. During one, an acquire of a shared record got `TRYAGAIN` after 58 ms, because "the record may have been acquired since". Nothing was applied.
- **Cause.** By the error and its duration, it is probably the cost of [K1618's partial fix](k1618-quickly-abandoned-acquire-fences-retry.md): an acquire that has waited for 10 ms before its shard got it yields to a later one (H24). Its node was rebuilding directories then, beside the other tests. The node cannot tell such an acquire from an abandoned one.
- **Not tried.** A longer limit would let more abandoned acquires fence their retries, which is worse.
- **Test.** `runScenario` reports this error as an expected failure, after the history and all other checks have passed, and only for up to three calls of 10 to 200 ms. It shows rarely, in `TestRollingRestartWithDrain` and the other scenarios that forbid errors.
