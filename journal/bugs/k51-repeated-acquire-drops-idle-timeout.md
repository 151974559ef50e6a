# K51: the repeat of an acquire removed the idle timeout of its first run

State: fixed

**Found** by models, as testers. An acquire with `DEL` and `ROAM.SETIDLE` was repeated under its request id. Both replies said that the timeout was set, but the record never expired.

**Cause.** A new session inherits no timeout from a record without contents (Q1). The owner removed it before it searched the request log, and the repeat then applied nothing.

**Fix.** The owner searches the log first. A repeat continues the first run's session, and so also gets a suspended timeout back.

**Test.** `TestRepeatedAcquireKeepsIdleTimeoutOfFirstRun`.
