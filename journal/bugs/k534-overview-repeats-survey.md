# K534. Beside a frozen coordinator, the overview took 8.5 s

State: fixed

**Found by** the script of K97, whose request timed out after 6 s. It needs a long lease, and a node that has not yet asked that coordinator for its log. The answer was right. It was never released.

**Cause.** A survey is repeated if it took longer than its timeout, which shows a pause of the node. That time included the 2 s of the question to the coordinator.

**Fix.** Only the survey itself is timed. That alone left 7 s, so the question is now asked only after the survey. Only the script shows this second part.

**Cost.** None.

**Test.** `TestSlowDescriptionRepeatsNoSurvey`.
