# K3: a full restart with most clocks ahead deleted records and freed locks

State: fixed

**Found** by a model, from the manual's assumptions. A tester showed it with two of three clocks 2 h ahead: 300 keys with a TTL of 1 h were permanently gone.

**Cause.** The leader started cluster time at the coordinators' median, although a third clock refuted it.

**Fix** (T6). The lowest plausible clock of a coordinator decides, or the members' median if that is lower. The leader waits a while for absent coordinators' clocks.
At first it forgot a late coordinator as soon as it had replaced it, so it now keeps the list from the start of its poll.

**Rejected.** A limit on the step: after an outage of a day, the slew would need 20 days.

**Cost.** One coordinator's clock that is behind by less than the outage makes deadlines late by its error, until the slew or `step-time` corrects it (K610).
A restart without one coordinator waits for 5% of the outage, up to 10 s. K256 remains.

**Tests.** `TestOneRightClockPreventsStepAtFullRestart`, `TestMembersPreventStepAtFullRestart`, `TestLongOutageEndsAtWallClocks`, and the simulator's experiment "full restart with wrong clocks".
