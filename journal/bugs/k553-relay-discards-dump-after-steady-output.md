# K553: most of a crash dump was discarded after steady output of the runtime

State: fixed

**Found** by a model, as a tester of the fix of K475. With `GODEBUG=gctrace=1` and a fast reader, a dump had the stacks of 19 to 34 of 100 connections. It now has all.

**Cause.** The relay renewed its deadline only after 5 s without input.

**Fix.** Only its waits for the reader use up the 5 s, and its waits for input restore them.

**Cost.** None.

**Test.** `TestRelayKeepsDumpAfterSteadyOutput`.
