# K1220: a passing queue demotes a healthy member as slow

State: fixed

**Found** in the simulator's cluster of noisy machines. A member was demoted as `slow` for round trips of 200 ms, although its last nine had taken 2 ms. Real runs of 240 nodes show the same: an observer reports one value for seconds.

**Cause.** Two late replies to padded pings counted as the round trip, until the next test 32 times that delay later. The second test followed the first at once, so any queue of a few hundred milliseconds delayed both.

**Fix (D2).** Each test follows a prompt reply to a small ping, and three must be late.

**Cost.** An idle narrow link needs one more test before it shows.

**Tests.** `TestQueueIsNoNarrowLink`, `TestNoiseOnAllMachinesDemotesNobody`.
