# K572: go-redis resent a pipeline that had waited in a paused node

State: fixed

**Found** by a model, by review of the fix of K455. A node was paused for 2.5 s, and then read an `INCR` and a `GET` of a blocked key. The pipeline took 8.6 s and incremented twice (2 of 2).

**Cause.** The budget began when the node read the pipeline, and the client's deadline when it had sent it.

**Fix.** Just after a pause, the budget begins when the socket last received data, by `TCP_INFO`. That case now ends after 4.1 s.

**Cost.** A go-redis command that has waited in a paused node for over 4.4 s gets `TRYAGAIN`, unless the client has declared a longer `ReadTimeout`.

**Limit.** Only TCP on Linux reports that time, and a large pipeline hides it. [K640](k640-unix-socket-budget-omits-pause.md) covers those cases.

**Test.** `TestBudgetOfGoRedisPipelineIncludesPauseBeforeItsRead`.
