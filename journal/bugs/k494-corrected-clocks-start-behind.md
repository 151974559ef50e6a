# K494. A full restart starts behind clocks that were corrected during the outage

State: fixed

**Fix** ([the start from synchronized clocks](../design/synchronized-start.md)). No lead is subtracted. A clock that was wrong counts once a daemon has synchronized it, and otherwise the cluster waits. `TestFullRestartDistrustsClocksThatWereWrong` covers it.

The rest of this entry describes 596ef666, whose rule did not ask the kernel about its clock.

**Found by** a model, as a tester: all clocks were 20 s ahead, and right again after an outage of 25 s. Cluster time started 20 s behind, so a record outlasted its expiry and timed ids were refused. The fix of K256 caused it.

**Cause.** A restart subtracts the lead that the clocks had before it.

**Partial fix** (T6). If most coordinators return on Linux hosts that neither rebooted nor were paused, the start is no earlier than their boot clocks and one wall clock show. They may share a host. The tester's case now starts at the right time.

**What remains.** Otherwise an outage of at least half the lead starts late by the lead, or by the outage if that is less. No fix is possible beside that of K256. An outage of 25 s with corrected clocks, and one of 5 s with clocks that are still 20 s ahead, give the same disks and readings. Trusting the clocks deletes records early in the second case, which nothing can undo, so the late deadline was chosen. The slew or `step-time` ends it.
A step back that removes only a part of the lead has the same effect after any outage, and so has one between the last commit of the time and the outage. The start is then late by that step, or by the outage if that is less.

The simulator has no boot clocks, and its seeds 910019910 and 950000518 fail T1 for this reason. In the second, a single node commits a lead of 4 h 57 min. Its clock steps back by 129 s, and it crashes before the next commit.
The restart subtracts the committed lead, so it starts at the earliest possible time, 1.8 s late.
Seed 900004826 is alike: the last commit has a lead of 3 h 36 min, all clocks are 3 h 7 min ahead at the power loss 0.6 s later, and the start is 1.9 s late.

**Cost.** None.

**Tests.** `TestStartFollowsEvidenceOfClocks`, `TestBootClocksShowWhetherLeadWasCorrected`, `TestOneBootClockDoesNotCancelLead`, and `TestFullRestartWithCorrectedClocksAdoptsThem`, an expected failure.
