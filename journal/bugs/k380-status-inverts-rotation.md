# K380. The status named the wrong nodes in a rotation from a recent authority

State: fixed

**Found by** a model, as a tester: after steps 1 and 3 it named the nodes that had made the step, and not the one that still trusted the leaked key.

**Cause.** The new authority was taken to be the one with the latest start date, but `add-ca` backdates by a day, and a company's authority may be years old.

**Fix.** The new authority is the last one in `ca.crt`, where `add-ca` and the manual put it.

**Cost.** None.

**Test.** `TestSummaryListsAppendedAuthorityLastDespiteEarlierDate`.
