# K1537: a full-duplex AutoPipeline ignores the hook

State: fixed

- **Found by** a model, as a tester of 581ae35d.
- **Symptom.** After a crash, 54 to 90 of 96 counters are too high, without an error.
- **Cause.** go-redis queues the command before it runs any hook, so it has no request id.
- **Fix.** No hook can change such a command, so the hook wraps each connection, which refuses to send a write without an id. The error names `FullDuplex`. On a connection that is older than the hook, the write is sent, and fails with `UNKNOWN`.
- **Cost.** That mode cannot write through a client with the hook, and neither can a later hook that adds writes of its own.
- **Wrong guesses.** Only failing the call afterwards still doubled the write. Making the connection's errors final does not stop every replay of go-redis 9.24.
- **Test.** `TestHookFailsOnlyWritesOfFullDuplexAutoPipeline`. One original script could not read a counter that is never written, so a copy that takes it for 0 was run.
