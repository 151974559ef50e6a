# K710: go-redis resent a pipeline whose request had waited in the submission queue during a pause

State: fixed

**Found** by a model, as a tester. A busy node was paused once, for 2 s, a few milliseconds after 500 clients had each sent an `INCR` and a write to a blocked key. In each of six rounds, 6 to 289 of them incremented twice.

**Cause.** The pipeline's deadline became a relative timeout of 3.6 s, which began only when the core took the request.

**Fix.** The request also carries an absolute deadline in the node's monotonic time. That covers the queue, the core's mutex, and each resubmission after an expulsion.
The admission window still adapts to the full timeout, so that late requests do not narrow it.

**Cost.** One more reading of the clock for each submitted call of go-redis.

**Tests.** `TestDeadlineCountsTimeBeforeSubmission`, `TestRequestEndsAtEarlierOfDeadlineAndTimeout`, `TestRequestOfGoRedisHasDeadlineWithinItsBudget`.
