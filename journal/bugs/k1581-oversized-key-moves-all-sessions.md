# K1581: one oversized key makes all sessions of a client fail over

State: open

- **Found by** a model, as a tester of 581ae35d.
- **Symptom.** A device id of 5 MiB fails, as it should, but 200 of 200 other sessions get new tokens. Any device can repeat that.
- **Cause.** An acquire always uses a shared connection, which the node closes after an oversized command. The size of a call by key omits the key.
- **Proposed fix,** untried. Refuse such requests in the client, or send them on their own connection.
- **Test.** None. It has not been written.
