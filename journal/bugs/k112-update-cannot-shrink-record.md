# K112: `Update` could not shrink a record that was far above a lowered limit

State: fixed

**Found** by a model, as a tester. With 300,000 bytes under a limit of 64 KiB, removing a field failed with `ErrTooLarge`.

**Cause.** The commit carries the whole record, and the size of a request was limited by the current setting. So was a compare-and-swap with the large value.

**Fix.** A request that carries current contents is limited by the highest possible setting. The owner still refuses growth.

**Test.** `TestRecordFarAboveLoweredLimitCanShrink`.
