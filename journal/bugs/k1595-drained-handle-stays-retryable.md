# K1595: after a drain, a handle's write with a request id is retryable for ever

State: fixed

- **Found by** a model, as a tester of 581ae35d.
- **Symptom.** It gets `ErrUnavailable` at once on every attempt, where one without an id gets `ErrDrained`. A loop that follows the table of errors never ends.
- **Cause.** `ownerPlane.isFenced` excludes requests with an id, because only the record can answer a repeat. A stopped node cannot reach the record.
- **Fix.** In Go, the error is `ErrDrained` alone. Adding that to `ErrUnavailable` would have ended no existing loop, and `ErrFenced` would deny an earlier attempt that was applied. A Redis client still gets `TRYAGAIN`, since it can change its node.
- **Cost.** None.
- **Test.** `TestErrorTellsDrainFromTakeover`.
