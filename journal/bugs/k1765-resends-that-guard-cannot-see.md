# K1765: two kinds of resend still run twice on the same node

State: open

- **Found by** a model, while fixing [K1541](k1541-short-timeout-repeats-write.md) and [K1760](k1760-stall-repeats-write-on-same-node.md). Neither was run on processes.
- **Symptom.** A write without a request id runs twice if go-redis 8 times out within 0.2 s while its node is paused or its commands are in upper case. It also does if a proxy has taken the reply that the client never reads.
- **Cause.** The first looks like `nc`, which closes only its output and still reads. The second looks like a client that has its reply.
- **Not fixed.** Refusing the first would drop the commands of such clients. The second leaves no trace on the node. `ROAM.ONCE` is safe.
- **Test.** `TestUnreadPipelineOfGoRedis8StartsNoWriteAfterShortTimeout` is the expected failure of the first.
