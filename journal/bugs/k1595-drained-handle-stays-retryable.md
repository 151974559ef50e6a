# K1595: after a drain, a handle's write with a request id is retryable for ever

State: open

- **Found by** a model, as a tester of 581ae35d.
- **Symptom.** It gets `ErrUnavailable` at once on every attempt, where one without an id gets `ErrDrained`. A loop that follows the table of errors never ends.
- **Cause.** `ownerPlane.isFenced` excludes requests with an id, because only the record can answer a repeat. A stopped node cannot reach the record.
- **Proposed fix,** untried. Return an error that also matches `ErrDrained`.
- **Test.** None. It has not been written.
