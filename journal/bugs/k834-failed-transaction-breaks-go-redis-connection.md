# K834: a fenced transaction broke a go-redis connection

State: fixed

**Found** by a model, in the source of go-redis 9.24. After a fenced `TxPipeline`, its connection was discarded, which ended its `AUTORELEASE` handles.

**Cause.** `txPipelineReadQueued` takes any error of `EXEC` but `EXECABORT` for a transaction that is still open.

**Fix.** The bare lower-case `exec` of go-redis 9 gets an array with the error for each command. `Exec` and each command then return the same error as before.
`EXECABORT FENCED ...` was rejected: it breaks tests of the prefix, and is false for `UNKNOWN`.

**Cost.** A go-redis program that sends `Do("exec")` itself finds the error in the elements of the reply. `Do("EXEC")` is unchanged.

**Test.** `TestFailedTransactionKeepsConnectionOfGoRedis`.
