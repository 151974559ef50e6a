# K1761: an acquire's delayed reply closes its connection amid other writes

State: fixed

- **Found by** a model, as a tester of 581ae35d.
- **Symptom.** ioredis sends a waiting command, an acquire with a will, and `INCR`. 15 s after a takeover it resends them, and the counter is 2.
- **Cause.** H25 closed the connection although only the node's own wait delayed the reply.
- **Fix.** The node first ends the connection's waits and calls. It closes only if the client then reads nothing for 3 s.
- **Cost.** A client that reads nothing delays a will by 3 s more.
- **Test.** `TestOverdueReplyEndsWaitsBeforeItAndKeepsItsConnection`. `TestOverdueReplyEndsItsConnectionUnlessItIsSent` now has a client that reads nothing, in place of a wait.
