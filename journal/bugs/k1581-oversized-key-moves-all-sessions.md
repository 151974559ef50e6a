# K1581: one oversized key makes all sessions of a client fail over

State: fixed

- **Found by** a model, as a tester of 581ae35d.
- **Symptom.** A device id of 5 MiB fails, as it should, but 200 of 200 other sessions get new tokens. Any device can repeat that.
- **Cause.** An acquire always uses a shared connection, which the node closes after an oversized command. The size of a call by key omits the key.
- **Fix.** Both clients refuse an acquire with a command above the default limit of 4 MiB, and the size of a call counts its key. The cost is that this limit also holds on a node with a higher `max_request_bytes`. The clients do not learn a lower one, so a request between that and their own limits still closes a shared connection.
- **Test.** The test of oversized commands in each client.
