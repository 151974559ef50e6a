# K365: go-redis resent a pipeline that waited for the node's timeout

State: fixed

**Found** by a model, as a tester of the fix of K57. A pipeline of `INCR` and a `GET` of a blocked key incremented four times.

**Cause.** go-redis 9.24 reads all replies of a pipeline under one deadline, and `shouldRetry` resends after a timeout. Its default `ReadTimeout` is 5 s, like the node's `timeout`. Before 9.22 it was 3 s.

**Fix.** On a connection that names go-redis, the commands that arrive together may stall for 90% of that version's default. Each gets 80% of what remains as its timeout, and is refused once that is below 100 ms.
A shorter timeout alone is not enough, because back-pressure runs a long pipeline in rounds. A limit on the total time would fail long pipelines that make progress. A scan gets the deadline only behind a write.

[K510](k510-go-redis-budget-fails-healthy-pipeline.md) later replaced the sum of stalls.

**Limit.** A node that does not answer at all, or a pipeline that is too long for the client's timeout, still causes a resend, as a dropped connection does with any server. That needs `ROAM.ONCE`.

**Cost.** go-redis commands wait for at most 3.6 s (2.16 s before 9.22), whatever `timeout` and `ReadTimeout` are, unless the client sets `DisableIdentity`.

**Test.** `TestTimeoutsOfGoRedisPipelineEndBeforeItsReadTimeout`.
