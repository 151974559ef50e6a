# K1811: deletions at the source do not reach a standby whose disks are full

State: open

- **Found by** a model, as a tester of the fix of [K1549](k1549-full-cluster-cannot-delete.md), on unchanged processes.
- **Symptom.** A standby refused growth at 21 MiB. After the source had shrunk from 40 to 13 MiB, the standby's lag still rose, to 200 s in the run. Its status names both the full disks and the lag. During a first copy, the same deletions did free it.
- **Cause.** Each reader of the feed repeats its refused page, and the deletions are in later ones.
- **Workaround.** Enlarge the standby's disks.
- **Option,** not tried. A blocked reader could read ahead and send only deletions, which stamps allow (Q5). Those of keys that the standby lacks would store tombstones, so they must then be refused and skipped, or they would use up its reserve as in [K1810](k1810-metadata-fills-reserve.md).
- **Test.** `TestDeletionReachesStandbyWithFullDisks`.
