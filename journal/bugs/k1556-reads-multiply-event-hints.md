# K1556: near the memory limit, each read of a record with a pending event adds a repeating write

State: fixed

- **Found by** a model, as a tester of 581ae35d.
- **Symptom.** Handles fill 85% of the limit, 1,000 wills await a subscriber, and a client reads those records for 15 s. The idle cluster then commits 2,300 to 3,100 times a second instead of 80, unchanged a minute later (N11).
- **Cause.** `scheduleEventHint` queues a hint each time that the record leaves memory, even if the key has one. Each hint loads and writes the record, the sweep evicts it, and that queues the next.
- **Fix.** A key has at most one queued hint. The earlier one stays, so no event is repeated later than before. It costs a map entry for each hint.
- **Test.** `TestEvictionsOfRecordWithEventAddNoRepeats`.
