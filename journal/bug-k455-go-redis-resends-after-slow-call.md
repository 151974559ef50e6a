# K455: go-redis can resend a pipeline in which slow calls have succeeded

State: open

**Found** by a model, by review of the fix of K510. It is shown on the budget's arithmetic, not on real processes.
A call succeeds after 2 s. A call of a blocked key that starts only then, such as one behind 1,024 others, gets 3.6 s. That passes the default `ReadTimeout`, so go-redis resends, and writes without `ROAM.ONCE` apply again.

**Cause.** The node knows neither the client's `ReadTimeout`, nor whether a call that starts will be slow or blocked.

**Tried.** Subtracting slow successful calls from the budget avoids this, but fails healthy pipelines whose client has a longer `ReadTimeout` ([K510](bug-k510-go-redis-budget-fails-healthy-pipeline.md)).
Both clients send the same bytes, so no timeout suits both. Subtracting them only while the map has a failed member would narrow this bug, and was not tried.

**Workaround.** Use `ROAM.ONCE`, raise `ReadTimeout`, or set `MaxRetries` to -1.

**Test.** `TestBlockedCallAfterSlowCallEndsBeforeReadTimeout`.
