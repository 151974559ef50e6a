# K342. `roll` failed for a node that crashed and was removed after the plan was made

State: fixed

**Found by** a model that tried to break the fix of K305.

**Cause.** The planned batches kept the node's name, and awaited its report.

**Fix.** A batch omits a node that the healthy cluster lists neither as a member nor as absent. If that node returns during the roll, the roll fails at its end and names it.

**Cost.** None.

**Test.** `TestRollOmitsPlannedNodeOnlyIfItIsRemoved`. This fix caused K376, whose fix replaces it.
