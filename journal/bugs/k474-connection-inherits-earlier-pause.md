# K474: after one short pause, a node refused the acquires of later connections

State: fixed

**Found** by a model, as a tester of the partial fix of K391. Ten seconds after a pause of 250 ms, 8,480 of a new connection's 20,000 acquires were refused.

**Cause.** A connection's count of pauses started at 0, and advanced only in an acquire that could read all input. So new and idle connections counted as paused, and a busy one stayed so.

**Fix** (H23). A connection skips the earlier pauses whenever it reads after having had no input, unless a pause has ended within 0.5 s.
Taking the count when the connection is accepted would be wrong, because a client can connect, send and close during the pause.
Refusals also end once more input has arrived than the two kernels could hold at the pause.

**Cost.** One more reading of the clock for each read that has waited.

**Tests.** `TestPauseBeforeInputDoesNotRefuseAcquires`, `TestAcquiresThatWereSentAfterPauseAreNotRefused`.
