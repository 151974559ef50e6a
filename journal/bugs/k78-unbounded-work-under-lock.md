# K78: one client stalled all keys of an owner, and got it expelled

**Found by** models, as a tester and by review.

**Symptom.** A pipeline or a transaction on a hash of 100,000 fields, or one `Apply` with 60,000 changes, held the owner's lock for 20 s.

**Cause.** The only limit was checked between jobs, and only for a record with an unsent write. A job is a whole batch or transaction, and each of its operations is linear in the record.

**Fix.** `record.WorkMeter` counts the bytes that a step copies and the fields that it passes. A step above 512 MiB is refused, and applies nothing. All records of a node share 64 MiB for each tick; beyond that, expensive jobs wait and batches end early (B6).
A budget for each record would fail against many large records. A budget for each tick alone would fail too: after a long step the next tick is already due, so the budget now stays spent for as long as its work took.

**Cost.** Transactions above the limit, which used to stall the node, now fail. Expensive operations get at most about half of the time of the lock. A step on a hash of 1 KiB or more counts its fields once.

**Tests.** `TestStepAboveWorkLimitAppliesNothing`, `TestStepAboveWorkLimitIsRefusedOnEveryRoute`, `TestWorkBudgetDefersOnlyExpensiveRequests`, `TestDeferredRecordsTakeTurns`, `TestWorkBudgetStaysSpentForAsLongAsItsWorkTook`.
