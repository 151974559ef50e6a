# K620. A slow median of the wall clocks overrode the boot clocks at a full restart

State: fixed

**Found by** a model, as a tester. Five coordinators crashed for 25 s, and no host rebooted. Two returned with clocks 20 s behind, two with right ones, and one stayed down. Cluster time started 20 s behind.

**Cause.** The lower bound from the boot clocks was capped by the wall clocks' lower median. It was also the lowest boot clock, so one paused host cancelled it.

**Fix** (T6). Each earlier change of the start had covered one case, so it now has one rule and a seeded test over wall-clock errors, reboots, pauses, absent coordinators and missed steps.
The start is no earlier than the time that most coordinators' boot clocks and one wall clock have reached.
The test also showed that the leader did not wait for a clock that could confirm a later start, only for one that could refute it. It now waits for both.

**Cost.** That wait, of 5% of the outage and at most 10 s. [K610](k610-one-slow-clock-delays-deadlines.md) has what remains.

**Test.** `TestStartFollowsEvidenceOfClocks`.
