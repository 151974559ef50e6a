# K621: after one `TIME` that timed out, a Redis connection refused record commands for ever

State: fixed

**Found** by a model, as a tester of the fix of K455. It affected every client except go-redis, while `PING` still worked. No release has it.

**Cause.** The wait for cluster time marked a timeout on a connection without a budget. The refusal tested only that mark, and only a connection with a budget cleared it.
Review found a second way: a connection named go-redis that always had an incomplete or an unanswered command never got a new budget.

**Fix.** The function that refuses calls tests for a budget itself, so no mark matters without one. One function restarts budgets, and whatever their state it does so one `ReadTimeout` after a read has found the time used up.

**Rejected.** Counting that bound from the start of the budget would let the rest of an abandoned pipeline run after a pause.

**Cost.** Commands of a pipeline that still arrive a whole `ReadTimeout` after its refusals began can run.

**Test.** `TestConnectionServesAgainAfterAnyCommandSequence` runs 400 seeded sequences in virtual time. 305 failed before the fix.
