# K1549: a cluster with full disks could not delete a key

State: fixed

- **Found by** a model, as a tester of 581ae35d.
- **Symptom.** Once writes had filled the disks, there was no leader, and deletes and expiries failed.
- **Cause.** Tombstones, compaction and the coordinators' log need space, and nothing kept any.
- **Fix.** Owners refuse growth with `ErrDiskFull` at [the reserve](../design/disk-reserve.md) (R27). A refused new key stores no tombstone. Compaction begins only what fits, and writes a checkpoint to pass a segment that does not, so a directory that v0.5.0 has filled needs little room.
- **Cost.** Records can take 81% of a disk.
- **Tests.** `TestFullDiskRefusesOnlyGrowth`, `TestAbsentKeyGetsNoTombstoneOnFullDisk`, `TestFullDisksRefuseNewRecordsOnEveryNode` and `TestLogOfEarlierReleaseRecoversWithLittleRoom`.
