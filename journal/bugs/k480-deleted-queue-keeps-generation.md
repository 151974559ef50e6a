# K480: the tombstone of a deleted queue keeps its generation for ever

State: fixed

**Found** by a model, as a tester. A deleted key that had had a queue still refused an acquire with a lower generation after the 10 minutes for which a tombstone keeps one.

**Cause, fix and test.** Those of [K481](k481-deleted-queue-keeps-results.md).
