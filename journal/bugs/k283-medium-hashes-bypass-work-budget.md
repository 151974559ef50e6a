# K283: reads of hashes just below 64 KiB stalled all keys of their owner

State: fixed

**Found** by a model, as a tester. Pipelined `HMGET`s over 64 hashes of 12,000 fields delayed a write of another key by up to 15 s.
It was a regression of the fix of K113, which moved the selection of fields to the owner.

**Cause.** A job counted as cheap, and so ran although the budget was spent, by the size of its record alone. Its real work was 100 times that.

**Fix** (B6). The decision also asks the meter that later charges the work.

**Cost.** While the budget is spent, operations on hashes with many fields wait for a tick too, and each decision passes up to 2,048 fields.

**Test.** `TestWorkBudgetDefersSearchesOfSmallRecordsWithManyFields`.
