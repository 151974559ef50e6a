# K1612: a second ephemeral process with a configured name exits instead of waiting

State: open

- **Found by** a model, as a tester of 581ae35d.
- **Symptom.** After 1 s it fails with "node name is in use", even while the first drains.
- **Cause.** `Leader.handleJoinRequest` reports the name's holder for both kinds of node, and the member turns that into `ErrNameInUse`.
- **Proposed fix,** untried. Omit the holder for an ephemeral request.
- **Test.** None. It has not been written.
