# K1579: a client never reports a session that a revocation has ended

State: open

- **Found by** a model, as a tester of 581ae35d.
- **Symptom.** The gateway's user loses the prefix of a live session. The will is published and the key gets another holder, but `on_lost` never runs, in either client.
- **Cause.** The continuation of a token ends a session only for `FENCED`, and the move retries every other error without end.
- **Proposed fix,** untried. End the session once `NOPERM` has lasted for its grace period.
- **Test.** `test_revocation_ends_session` is the expected failure of the Python client. The Node.js client has none.
