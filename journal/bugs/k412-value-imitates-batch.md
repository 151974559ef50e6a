# K412: a crafted value made an intact holder log look corrupt

State: fixed

- **Found by:** a model, by review. A unit test then showed it.
- **Symptom:** after a restart, a node renamed its holder log and started with an empty one.
- **Cause:** to detect a damaged tag (K46), recovery searched a file with only one batch for later batches under any tag. A value in the file's former contents could imitate one.
- **Fix:** it searches a file only if its snapshot is invalid, or if the end marker does not confirm the snapshot's tag.
- **Limit:** a power loss during or just after a snapshot still caused the search. That was [K442](k442-value-imitates-batch-after-power-loss.md).
- **Not changed:** the control log, which stores no client's values.
- **Test:** `TestValueThatImitatesBatchIsNoCorruption`. `TestDamageToTaggedLogLosesNoBatchSilently` is unchanged.
