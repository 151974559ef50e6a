# K375: after `remove` of the last old node, the format waited for a day if the leader changed

State: fixed

**Found** by a model, as a tester of the fix of K224.

**Cause.** Only the leader that had the request knew of the removal. The map does not record it.

**Fix.** Every member already hears of a removal, for its status, and now tells the format's timer too (M12). A member that misses that message still waits, until `remove` is repeated.

**Test.** `TestFormatRisesUnderNextLeaderAfterRemoval`.
