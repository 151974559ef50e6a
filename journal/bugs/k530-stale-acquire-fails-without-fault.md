# K530. A stale acquire gets `TRYAGAIN` without a fault, also in a drain

State: fixed

**Found by** CI, once, in `TestRollFromPreviousRelease`, on a node that ran 54dce99. A model had seen it in 3 of 220,000 commands, and it had wrongly been left as a lead.

**Cause.** A token is provisional to any owner that did not get the record from its process (H21). That needs no fault: an acquire whose changes fail moves the record and writes nothing, and a change of the home can drop a handover.
An acquire with the replaced token then failed at once, although the token's process decides within milliseconds.

**Fix.** While that process is present, the acquire returns to its origin and is repeated, with the node's later requests for the key behind it (H22).
Writing the confirmation at each handover would have covered only the first case.

**Limit.** It still fails retryably after 20 attempts. The first fix missed the cases of [K533](k533-drain-leaves-token-undecided.md).
The test of a roll excuses this one error on nodes that run the previous release, whose code cannot change.

**Cost.** Such an acquire takes 50 ms more. If the process is present but stalled, the node's other requests for that key wait for up to 1 s for each such acquire.

**Tests.** `TestStaleAcquireIsFencedAfterAbortedAcquireHasMovedRecord`, `TestPostponedAcquireKeepsOrderOfLaterRequests`, `TestRaceConditionMeetsReturnedTokenBeforeItsResume`.
