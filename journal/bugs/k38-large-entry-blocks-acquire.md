# K38: one large entry in an empty queue made the changes of an acquire fail

State: fixed

**Found** by a model, by review, and shown on real processes by a tester.

**Cause.** The queue's share of the record (Q4) was enforced by dropping older entries, which always succeeds for an empty queue or with `DropOldest`.

**Fix.** An entry above that share fails with `ErrTooLarge`.

**Cost.** The largest entry is 16 KiB smaller at the default limit.

**Test.** `TestOneEntryLeavesSpaceForFields`.
