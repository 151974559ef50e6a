# K561. Without HTTP ports, the format rises while a crashed node of the old release is down

State: open

**Found by** a model, as a tester, with five nodes of 54dce99 and of d015576. The old node was refused on its return, so only an upgrade brings it back. No data is lost.

**Cause.** The fix of [K302](bug-k302-format-rises-without-old-node.md) inherits the list of absent nodes from the status, which a node keeps only if it has an HTTP port.

**Why it stays.** Keeping that list on every upgraded node would not help. It can only come from a node that ran during the crash, and those run the earlier release, which keeps none without the port.
The former formats store no absent nodes either.

**Test.** `TestFormatAwaitsUnreportedCrashBeforeRoll`, an expected failure.
