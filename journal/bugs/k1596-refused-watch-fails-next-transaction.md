# K1596: after a `WATCH` that got `NOPERM`, the next transaction gets nil

State: fixed

- **Found by** a model, as a tester of 581ae35d.
- **Symptom.** A client reads that error, and then runs a transaction on a permitted key. `EXEC` returns nil, and redis-py raises `WatchError` for a caller that has watched nothing.
- **Cause.** `transaction.handleError` treats each refused `WATCH` as invalid, and sets `failedAtBatch` to the maximum.
- **Fix.** A `WATCH` of one forbidden key counts as failed instead of invalid, so only a transaction of its own pipeline gets the conflict. That refusal now waits for the earlier commands of its connection.
- **Test.** `TestForbiddenWatchFailsOnlyTransactionOfItsPipeline`.
