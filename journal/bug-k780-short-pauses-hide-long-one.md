# K780: go-redis resends a pipeline after a long pause that short ones follow

State: open

**Found** by a model, as a tester. A node was paused for 2 s, and then five times for 0.15 s or eight times for 0.08 s, a few milliseconds apart. It ran again well before the client's deadline, yet an `INCR` over TCP applied twice in some runs.

**Cause, from the code.** Pauses of under 200 ms are not recorded, so they do not extend a series. After 0.5 s, `HasJustResumed` is false, and `estimateArrivalTime` does not ask the kernel for the input's age. This is the limit of K574.

**Not tried.** Recording shorter pauses, or asking the kernel for longer after a pause. Either needs measurements on a starved node, where such changes have refused the pipelines of idle connections (K574).

**Avoiding it.** Use `ROAM.ONCE`, or set `MaxRetries` to -1.

**Test.** None yet.
