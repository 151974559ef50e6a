# K744. A full restart subtracts a lead that only a minority of the coordinators showed

State: fixed

**Fix** ([the start from synchronized clocks](../design/synchronized-start.md)). The commit describes each coordinator's clock by itself, and no lead is subtracted. `TestFullRestartIgnoresLeadOfUnconfirmedClock` covers it.

The rest of this entry describes 596ef666, whose rule did not ask the kernel about its clock.

**Found by** a model, in simulator seed 1000005750, which breaks T1. Of two coordinators, the leader's clock was 1.8 s ahead. It committed that lead before it had a reading of the other, and then both lost power. Cluster time started 1.6 s behind the slower clock.
In the tests of `membership`, a lead of 60 s starts it 60 s late. It was not run on real processes.

**Cause.** Too few readings can raise the committed lead (T6), and the restart subtracts it from a median that may never have had it. The start is late by the lead, or by the outage if that is less. The slew or `step-time` ends that.

**Failed attempt.** Keeping the former lead without readings of most coordinators fixes the test. But if the unread clock is ahead too, cluster time then starts 60 s early, which deletes records (`TestFullRestartSubtractsLeadThatOneClockShowed`).
Committing a lead for each coordinator could tell the two cases apart. That changes the replicated state, and was not tried.

**Test.** `TestFullRestartIgnoresLeadOfUnconfirmedClock`, an expected failure.
