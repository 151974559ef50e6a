# K225. `restore --key` skipped live records while cluster time was ahead, and exited with 0

State: fixed.

**Found by** a model, as a tester.

**Cause.** Only batches with a backup id were refused in that state. A restore of some keys has none, like an import, but its deadlines are absolute.

**Fix.** Its batches say so, and are refused retryably too.

**Cost.** None.

**Test.** `TestRestoreOfKeysIsRefusedWhileClusterTimeIsAhead`.
