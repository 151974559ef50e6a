# K221: with a long lease, one wrong clock set cluster time after a full restart

State: fixed

**Found** by a model, as a tester. With a lease of 30 s and a leader whose clock was 25 s ahead, a lock of 90 s went to a second holder after 66 s.

**Cause.** The leader preferred its own clock if it was up to one lease ahead of the median. The lease stood in for a message's delay.

**Fix** (T6). The bound is now the measured delay of each reading, and at most 1.2 s. The same limit applies to the members' estimates (T4). It has no cost.

**Test.** `TestLongLeaseDoesNotFavorClockOfLeader`.
