# K1599: after a change of the CA, the mirror, a followed backup and `changes` retry for ever

State: open

- **Found by** a model, as a tester of 581ae35d.
- **Symptom.** The new CA is added to their CA file, and the nodes restart with its certificates. All three keep running, and deliver nothing.
- **Cause.** `admin.NewClient` loads the authorities once, and a failed verification is retryable.
- **Proposed fix,** untried. Read the file again after a failed verification.
- **Test.** None. It has not been written.
