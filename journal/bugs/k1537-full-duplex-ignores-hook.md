# K1537: a full-duplex AutoPipeline ignores the hook

State: fixed

- **Found by** a model, as a tester of 581ae35d.
- **Symptom.** After a crash, 54 to 90 of 96 counters are too high, without an error.
- **Cause.** go-redis queues the command before it runs any hook, so it has no request id.
- **Fix.** No hook can change or stop such a command. The hook notices that its own version was never sent, and fails every such write, from the first, with an `UNKNOWN` that names `FullDuplex`.
- **Cost.** That mode cannot write through a client with the hook. The failed write has still been sent.
- **Test.** `TestHookFailsOnlyWritesOfFullDuplexAutoPipeline`.
