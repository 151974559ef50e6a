# K1830: a standby that v0.5.0 has filled accepts its source's queue cursors after the upgrade

State: fixed

- **Found by** a model that tested the fix of [K1516](k1516-promoted-standby-accepts-queue-cursors.md) on processes.
- **Symptom.** Both clusters and the mirror were upgraded, and had format 7. After the promotion, 961 of 1,000 cursors from the lag skipped an unread entry, and their trims deleted it.
- **Cause.** Only a write gave a queue an id with the standby's creation id, so each queue that had not changed since the upgrade kept the colliding one.
- **Fix.** The mirror's position stores the standby's format at the start of its last full copy. If that is below 7, the mirror copies again once both clusters have format 7 (Q3). A mirror that began with a source of v0.5.0 first reloads its position, so that a loss from before its first copy does not stop it.
- **Cost.** One full copy after the upgrade, during which the reported lag grows.
- **Limit.** Until that copy has finished, K1516 remains for those queues. It needs the mirror of this release.
- **Test.** `TestMirrorCopiesOnceMoreAfterUpgradeOfBothClusters`.
