# K343. A node that had been away reported departures from before the cursor

State: fixed

**Found by** a model, with the history checker: running members were reported as having left, with no gap.

**Cause.** A node that installs a full map dates the removals in between with that map's epoch. A cursor among the skipped maps therefore got removals that preceded it.

**Fix.** Such a cursor has a gap at that node, which omits those removals, so other members are asked.

**Cost.** A gap, if no member has seen those maps.

**Test.** `TestCursorAmongSkippedMapsIsGap`.
