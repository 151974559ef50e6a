# K741. An acquire behind a postponed one failed without its own wait

State: fixed

**Found by** a model, by review of the fix of K533. A unit test shows it: the process of a provisional token stalled for 1.5 s, and two acquires on one node both failed retryably after 1 s.

**Cause.** The 20 attempts of H22 were counted in lookups, including those that the earlier acquire had cancelled, and any that were lost.

**Fix.** Only the attempts that meet a provisional token count.

**Cost.** The node's later requests for the key wait for up to 1 s for each such acquire, as K530 had stated.

**Test.** `TestCancelledAttemptsDoNotShortenWaitOfLaterAcquire`.
