# K647: with `GODEBUG=gctrace=1` and a blocked standard error, a crashed node did not exit

State: fixed

**Found** by a model, as a tester of the fix of K553. A node with 500 connections still ran 30 s after SIGQUIT (3 of 3). It now exits after 5.5 s.

**Cause.** The relay inherited `GODEBUG`. Its runtime printed its own trace to the blocked descriptor, so it stopped reading the node's dump.

**Fix.** The relay gets an empty `GODEBUG`. The exit watcher keeps it, since its standard error is a pipe to the node.

**Cost.** None.

**Test.** `TestRelayPrintsNoRuntimeTraceOfItsOwn`.
