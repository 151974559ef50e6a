# K52: a transaction with `ROAM.ACQUIRE` committed although a read failed

State: fixed

**Found** by models, as testers. `ROAM.READQUEUE` with an old cursor, or `HGETALL` of a string, gave an error inside the reply, while the writes were applied and the holder was fenced.
`ROAM.ONCE` before the queued `ROAM.ACQUIRE` was refused, against the manual.

**Cause.** These reads succeeded at the owner. The front end found their errors while it wrote the reply, after the commit.

**Fix.** The owner checks the cursor, the type, and the size that repeated names give a reply (`record/read.go`). The errors that need no record, those of stateless commands
and of the options of `HSCAN`, are found before the acquire is submitted. Any queued command takes a prefix.

An acquire runs at its own node, so an upgraded one makes these checks in every format (K40).

**Cost.** With `ROAM.ACQUIRE`, bad options of `HSCAN` fail the transaction even if the key is absent.

**Tests.** `TestFailedReadAbortsAcquireTransaction`, `TestPrefixMayPrecedeAnyQueuedCommand`.
