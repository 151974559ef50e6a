# K922. One comparison of reports can make a member late

State: fixed

**Found by** the simulator's rule D2, in about one seed of 1,000. No release had it.

**Cause.** To react to an overdue sync, lateness came to be updated in each tick. It measured a fault signal up to the present, although only the last comparison had seen it. A signal that had already ended thus reached its delay, and the member left its sets.

**Fix** (D6). The duration ends at the last comparison.

**Test.** `TestSignalOfOneComparisonMakesNoMemberLate`.
