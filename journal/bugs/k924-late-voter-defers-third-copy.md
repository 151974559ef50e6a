# K924. A late voter defers the third copy of a set of two

State: fixed

**Found by** the simulator, in seed 95017362 of 4be26323. No release had it.

**Cause.** A substitute does not copy while the voter that it replaces is only late or slow, for up to 5 minutes, because that voter still has the earlier writes. The rule asked whether every member of each closed set runs.
If a voter became late while a set of two was being copied, that copy stopped, and the set's writes stayed on two disks.

**Fix** (R21). The long deferral needs three running members in every closed set.

**Test.** `TestLateVoterDefersNoCopyOfSetOfTwo`.
