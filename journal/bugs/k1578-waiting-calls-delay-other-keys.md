# K1578: a client's waiting calls delay those on all other keys

State: open

- **Found by** a model, as a tester of 581ae35d.
- **Symptom.** Writes that take 2 ms have a median of 510 ms beside 200 waiting `GET`s, and of 4.8 s beside 70 `GETEX`s or 200 `SET`s of 100 KB.
- **Cause.** A link fills its first connection by a weight that mirrors only two of the node's limits. `Conn.applyBackpressure` also stops reading at 128 awaited values, and at 16 MiB of calls.
- **Proposed fix,** untried. Send new calls on a connection without old unanswered ones.
- **Test.** `test_waiting_writes_with_values_delay_no_other_key` is the expected failure of the Python client. The Node.js client has none.
