# K1536: with the hook, a resent pipeline reorders a key's commands

State: fixed

- **Found by** a model, as a tester of 581ae35d.
- **Symptom.** All replies are `OK`, but about 1,000 of 1,100 keys have the first of their two values. `GET`, `DEL` returns nil and 1.
- **Cause.** In a resend, reads and refused writes run, while later writes only repeat their replies.
- **Fix.** The hook forbids the resend of a pipeline in which a write follows another command on its key. Its writes then fail with `UNKNOWN`.
- **Cost.** Such a pipeline no longer outlasts a lost connection. That includes a batch of a half-duplex `AutoPipeline` that names one key twice.
- **Test.** `TestHookAppliesResentWritesOnce`, which had expected success from such a pipeline.
