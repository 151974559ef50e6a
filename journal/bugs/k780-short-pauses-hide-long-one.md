# K780: go-redis resends a pipeline after a long pause that short ones follow

State: fixed

**Found** by a model, as a tester. A node was paused for 2 s, and then five times for 0.15 s or eight times for 0.08 s, a few milliseconds apart. It ran again well before the client's deadline, yet an `INCR` over TCP applied twice in 2 of 22 rounds.

**Cause.** Pauses of under 200 ms are not counted, so the node forgot the long one after 0.5 s, before it had read every connection. It then took waiting input for fresh.

**Fix.** Neither measurement depends on that window any more. On Linux, every go-redis pipeline over TCP counts from its arrival in the kernel. On any socket, input that the poll after a pause has found counts from the start of that series, however late it is read.

**Cost.** One system call for each go-redis pipeline.

**Tests.** `TestBudgetIncludesInputAgeWithoutDetectedPause` and `TestBudgetIncludesPauseSeriesIfPolledInputIsReadAfterResumeWindow`.
