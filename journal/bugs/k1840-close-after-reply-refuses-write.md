# K1840: a close right after the reply makes another client's write fail

State: fixed

- **Found by** a model, as a tester of the fix of [K1541](k1541-short-timeout-repeats-write.md). No release has it.
- **Symptom.** Twelve clients named redis-py open a connection for each `INCRBY` of one key. Without any fault, 392 of 70,135 calls got `UNKNOWN`.
- **Cause.** A client can read its reply and close before the node's thread has counted that reply as sent. Another connection then saw a close with unsent output, which now counts at any age.
- **Fix.** `socket.HasUnsentOutput` waits for a write in progress.
- **Limit.** The last chunk of a reply that has waited in the backlog is still counted after its write.
- **Test.** `TestOutputThatClientHasReadIsNotUnsent`.
