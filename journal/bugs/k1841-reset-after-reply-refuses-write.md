# K1841: an ordinary reset makes the next identical write fail

State: fixed

- **Found by** a model, as a tester of the fix of [K1760](k1760-stall-repeats-write-on-same-node.md). No release has it.
- **Symptom.** Behind HAProxy with an idle timeout, each periodic `INCR` of redis-py but the first got `UNKNOWN`, and did not run. So did those of an unnamed client that closes with an `SO_LINGER` of 0.
- **Cause.** Every reset counted as a close with an unread reply. A refused write is remembered too, so the refusals never ended.
- **Fix.** A reset counts if output is unacknowledged, or if the client may have missed a reply that its kernel has. For redis-py that is up to 10 s after the reply. For an unnamed client with commands in upper case, it is after a slow reply or from 3 s on. [K1842](k1842-idle-reset-of-go-redis-refuses-write.md) has what remains.
- **Cost.** As in v0.5.0, the node misses the resend of a go-redis 8 that sends only upper case, has a `ReadTimeout` below 3 s, and is paused for less than that ([K1765](k1765-resends-that-guard-cannot-see.md)).
- **Tests.** `TestResetAfterReplyCountsOnlyIfClientMayResend` and `TestResetLosesOnlyUnacknowledgedOutput`.
