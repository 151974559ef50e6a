# K532. A read that waited for the work budget made a turn expire

State: fixed

**Found by** a model, as a lead beside K541. A unit test shows it. The fix of K215 caused it, and it was never released.

**Cause.** The read joined the jobs that wait for the end of the turn, and that end waited for the read. The update then conflicted again.

**Fix.** A refill of the budget runs the reads of the turn's node.

**Cost.** None.

**Test.** `TestReadThatWorkBudgetDefersRunsBeforeTurnExpires`.
