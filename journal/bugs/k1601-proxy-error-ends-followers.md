# K1601: one 503 of an HTTP proxy ends the mirror, a followed backup and `changes`

State: open

- **Found by** a model, as a tester of 581ae35d.
- **Symptom.** With each node behind HAProxy in HTTP mode, the crash of one makes all three exit with 1, instead of turning to their next address.
- **Cause.** `admin.callNode` gives every reply without roamkv's JSON the code `CodeInternal`, which is not retryable.
- **Proposed fix,** untried. Treat such a 502, 503 or 504 like a missing reply.
- **Test.** None. It has not been written.
