# K830: a planned stop failed or repeated the writes of the node's own clients

State: fixed

**Found** by a model, from dragonflydb/dragonfly#1313. After SIGTERM, writes in progress got `UNKNOWN`, and go-redis applied up to 4,667 increments twice.

**Cause.** The node admitted requests until it had left, which failed those in progress. Only then did it close its connections, also within a pipeline.

**Fix** (M9). It closes the Redis connections between two pipelines, then refuses requests, and leaves when those in progress have finished. `Close` does the same. [The design](../design/planned-stop.md) has the options.

**Cost.** The last pipeline of a connection takes up to 0.3 s longer if it has 1,200 bytes or more. A stop waits up to 2 s for a client that was just answered to close. `Close` takes up to 2 s if a request is blocked. `Drain` now closes the Redis port of an embedded node.

**Tests.** `TestPlannedStopLeavesNoOutcomeUnknown`, `TestDrainLeavesNoOutcomeUnknown`, `TestShutdownClosesBusyConnectionBetweenPipelines`, `TestGoRedisAppliesEachCommandOnceInDrain`.
