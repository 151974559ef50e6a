# K1596: after a `WATCH` that got `NOPERM`, the next transaction gets nil

State: open

- **Found by** a model, as a tester of 581ae35d.
- **Symptom.** A client reads that error, and then runs a transaction on a permitted key. `EXEC` returns nil, and redis-py raises `WatchError` for a caller that has watched nothing.
- **Cause.** `transaction.handleError` treats each refused `WATCH` as invalid, and sets `failedAtBatch` to the maximum.
- **Proposed fix,** untried. Record the batch, as the rate limit in `runWatch` does.
- **Test.** None. It has not been written.
