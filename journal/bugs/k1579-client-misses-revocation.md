# K1579: a client never reports a session that a revocation has ended

State: fixed

- **Found by** a model, as a tester of 581ae35d.
- **Symptom.** The gateway's user loses the prefix of a live session. The will is published and the key gets another holder, but `on_lost` never runs, in either client.
- **Cause.** The continuation of a token ends a session only for `FENCED`, and the move retries every other error without end.
- **Fix.** Both clients end the session once its continuation has been refused with `NOPERM` for the session's grace period. They do not learn a node's own `grace_period`, and assume its default. The client of a removed user reaches no node, and learns of the loss only once it does again.
- **Test.** The test of a revocation in each client.
