# K59. Only the last `WithLock` of a call was checked

State: fixed.

**Found by** a model, as a tester: a write with `WithLock(lost), WithLock(held)` was applied.

**Cause.** Merging a call's options kept one lock. The same mistake dropped all but the last `OnChange` and `OnLost` of an acquire.

**Fix.** A call requires every lock, and a handle runs every callback. The locks form a list, because a slice would have made `Option` incomparable and so broken programs.

**Cost.** One small allocation for each lock of a call.

**Tests.** `TestEveryLockOptionIsChecked`, `TestEveryCallbackOptionRuns`.
