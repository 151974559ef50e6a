# K1612: a second ephemeral process with a configured name exits instead of waiting

State: fixed

- **Found by** a model, as a tester of 581ae35d.
- **Symptom.** After 1 s it fails with "node name is in use", even while the first drains.
- **Cause.** `Leader.handleJoinRequest` reports the name's holder for both kinds of node, and the member turns that into `ErrNameInUse`.
- **Fix.** An ephemeral node takes that as `ErrAwaitsName`, at which `WaitUntilReady` keeps waiting. Its status and its timeout still name the holder, which omitting it from the reply would have lost.
- **Cost.** None.
- **Test.** `TestEphemeralNodeAwaitsItsName`.
