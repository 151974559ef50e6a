# K833: go-redis 8, 9.0 or a lower `ReadTimeout` applied a blocked pipeline four times

State: fixed

**Found** by a model, from letsencrypt/boulder#7846.

**Cause.** Only a client that named go-redis got a time budget, and only for the default or a declared `ReadTimeout`.

**Fix.** Connections without a name get a budget too, and the node refuses the writes of a resend. See [the design](../design/go-redis-resends.md).

**Cost.** A command of a client without a name waits for 2.2 s instead of 5 s. After an abandoned pipeline, one identical write from its host gets `UNKNOWN`.

**Test.** `TestGoRedisAppliesBlockedPipelineOnce`.
