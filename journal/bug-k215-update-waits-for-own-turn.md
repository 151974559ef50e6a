# K215: an `Update` whose closure reads its key waits for its own turn

State: open

- **Found by:** a model, as a tester.
- **Symptom:** the closure calls `Node.Get` of its key while the holder writes on another node. After about 19 attempts, the update fails with `ErrUnavailable`.
- **Cause:** after a forwarded `BeginTurn`, the origin lets only an `EndTurn` pass. The read waits until the turn has expired, and the holder's write then conflicts again.
- **Tried:** no fix has been built.
- **Test:** `TestUpdateMayReadItsKeyThroughNode`, an expected failure.
