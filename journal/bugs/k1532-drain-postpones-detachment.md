# K1532: a drain postponed the detachment of its ended handles

State: fixed

- **Found by** two models, one through scans and one through wills.
- **Symptom.** Scans and the feed called a record held until its draining node had left, and its will was late by as much: up to 28 s with a grace period of 3 s.
- **Cause.** The drain left its tokens to the node's absence, to save a write for each. If the node was expelled meanwhile, it also forgot them.
- **Fix** (H18). The drain detaches each token when it ends the handle, and queues its tokens at an expulsion. The same wills now come 3.0 to 3.9 s after their handles end.
- **Cost.** One write for each drained handle. A drain that has under 25 µs for each record still has no time for that in its last second, and those tokens wait for the departure, or for `timeout`.
- **Tests.** `TestDrainDetachesEachTokenWhenItsHandleEnds`, `TestDrainedTokenIsDetachedAfterExpulsion`.
