# K383. `init --coordinators "a, b, c"` created a cluster that never formed

State: fixed

**Found by** a model, as a tester: the status told the operator to start nodes that were running.

**Cause.** The names kept the space after each comma. The report also suspected zones and join addresses, but those were already trimmed.

**Fix.** One function trims both lists.

**Cost.** None.

**Test.** `TestOperatorCreatesRollsAndStopsCluster` now passes the list with spaces.
