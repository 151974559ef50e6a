# K574: without the kernel's measurement, a go-redis budget omits the first of two pauses

State: open

**Found** by a model, as a tester of the fix of [K640](bug-k640-unix-socket-budget-omits-pause.md). A node was paused for 2 s, ran too briefly to read all its connections, and was paused for 0.6 s more.
On the Unix socket, 85 to 200 of 200 pipelines of an `INCR` and a write to a blocked key then incremented twice (4 of 4 rounds). Writes with `ROAM.ONCE` are safe.

**Cause.** The node forgets a pause 0.5 s after its end, even if it was paused again for that time. The budget then outlasts the client's `ReadTimeout`.
Over TCP on Linux, the kernel's measurement covers both pauses ([K670](bug-k670-second-pause-hides-first.md)). By the code, it does not if the pipeline exceeds the receive buffer, which was not run.

**No fix was tried.** Merging pauses that are less than 0.5 s apart would cover this case. But on starved cores such a series need not end, so new pipelines on idle connections would be refused.
A fix must bound that, or track whether each connection was polled between the pauses.

**Test.** `TestRecentPauseAgeIncludesAdjacentPauses` is expected to fail.
