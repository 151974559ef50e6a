# K790. With most clocks behind, a deadline passes 5.26% late

State: fixed

**Found by** a model, as a tester: a deadline of 8 s passed after 8.42 s, against the promised 5%.

**Cause.** The slew was limited to 5% of the elapsed time in both directions. At a rate of 95%, a duration lasts 1/0.95 times as long.

**Fix.** The slew back is limited to 1/21 (T1). It therefore takes 5% longer to remove a lead.

**Test.** `TestSlewBackDelaysDeadlineByAtMostFivePercent`.
