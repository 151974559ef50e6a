# K493. Two quick restarts forgot the clocks' lead, and expired records early

State: fixed

**Found by** a model, as a tester: a cluster of one whose clock had jumped 2 h ahead adopted it in about 12% of such restarts.

**Cause.** The leader committed the time before it had any member's clock, and so with a lead of 0 (K256).

**Fix.** Only a majority of agreeing clocks lowers the committed lead.

**Cost.** None.

**Test.** `TestCommitWithoutSurveyKeepsLeadOfClocks`.
