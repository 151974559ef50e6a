# K442: after a power loss, a crafted value made an intact holder log look corrupt

State: fixed

- **Found by:** a model, as the rest of [K412](k412-value-imitates-batch.md). A unit test showed it.
- **Symptom:** after a power loss during or just after a holder's snapshot, the node renamed its holder log and started with an empty one. It needed a client's value that imitates a batch of that generation at a block boundary.
- **Cause:** the end marker could lag behind the snapshot. Recovery then searched the file for later batches under any tag, because only those would reveal a damaged tag (K46).
- **Fix:** the marker gets the next snapshot's tag, and is synced, before that snapshot is written. Recovery needs no search beside a snapshot with that tag, and beside a torn one counts only batches with it. No release has a marker, so the directory's format is unchanged.
- **Earlier releases:** their snapshots have other tags, and are searched as before. One exception needs a crash in a snapshot, a return to an earlier release, and damage to that release's only snapshot. The disk then lacks that process's incarnation, so L8 does not count it as current.
- **Rejected:** erasing the file before its reuse. The imitation can also be in the torn snapshot itself. Omitting the search would let a damaged tag drop acknowledged batches silently.
- **Limit:** the search still accepts any tag in files that an earlier release wrote last, and beside a whole snapshot whose write had failed or been torn before the next attempt.
- **Cost:** one more sync for each snapshot, which follows at least 4 MiB of writes.
- **Tests:** `TestValueThatImitatesBatchIsNoCorruptionAfterPowerLoss`, which now loses power at every step, and `TestDamagedSnapshotIsCorruptionAfterPowerLoss`.
