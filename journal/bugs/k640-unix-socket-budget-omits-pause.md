# K640: on the Unix socket, go-redis resent a pipeline that had waited in a paused node

State: fixed

**Found** by a model, as a tester of the fix of K572. After a pause of 2 s, an `INCR` and a `GET` of a blocked key took 8.7 s and incremented twice (3 of 3). They now take 4.0 s.

**Cause.** The age of the input came from `TCP_INFO`, and was 0 without it.

**Fix.** Without that measurement, the budget begins with the pause, or at the connection's previous read if that is later.
So does that of a pipeline of 4 KiB or more, whose blocked sender would make the measurement too recent.

**Cost.** Such a pipeline also counts the pause if it was sent during it or within 0.5 s after it. After a pause of over 4.4 s, it gets `TRYAGAIN` once.

**Tests.** `TestBudgetOnUnixSocketIncludesPauseBeforeItsRead`, `TestBudgetOfLargePipelineIncludesPauseDespiteRecentInput`, `TestRecentPauseAgeCountsFromStartOfPause`.
