# K382. After a backward `step-time`, examples/mqtt refused every known client

State: fixed

**Found by** a model, as a tester: 0 of 6 CONNECTs succeeded after a step of an hour.

**Cause.** A generation is cluster time, and the record keeps its highest one.

**Fix.** A connection that is under 100 ms old after a refusal acquires without a generation, since none can be later. It already retried with the present time, for the same reason. A delayed connection is still refused.

**Cost.** If the broker is paused in exactly that second attempt, it can replace a later connection, whose client then reconnects.

**Test.** `TestClientConnectsAlthoughItsGenerationIsInFuture`.
