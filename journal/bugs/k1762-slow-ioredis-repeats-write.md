# K1762: the disconnection of a slow ioredis client repeats its writes

State: open

- **Found by** a model, as a tester of 581ae35d.
- **Symptom.** An event loop stalls for 15 s with 115 MB of unread replies. One `INCR` among them returns 2.
- **Cause.** The node must free that memory, and closes the connection. ioredis resends every command without a reply, and the guard ignores it.
- **Not fixed.** No fix was written. The guard logs whole pipelines, and a multiplexed connection has none. It would have to forget each write as its reply is read, and to remember the others until the client returns. `ROAM.ONCE` is safe.
- **Test.** `TestResendAfterDisconnectionOfSlowClientRunsOnce` is the expected failure.
