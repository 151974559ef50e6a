# K1543: in Python, a later call overtakes an acquire of its key

State: fixed

- **Found by** a model, as a tester of 581ae35d.
- **Symptom.** An acquire that sets a value, and then a `SET` by key, leave the acquire's value.
- **Cause.** The acquire took its key's turn in a new task, one turn of the event loop later. So did `release` and `abandon`.
- **Fix.** They reserve the turn before the task starts. Node.js takes it synchronously.
- **Test.** `test_acquire_and_release_keep_their_order_among_calls`.
