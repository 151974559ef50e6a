# K1548: one crash filled every disk of the manual's size

State: fixed

- **Found by** a model, as a tester of 581ae35d.
- **Symptom.** Among six nodes, one crash or slow restart filled all disks within minutes, and the cluster had no leader until they were enlarged.
- **Cause.** The substitute took a second share whatever its free space, and its log 2.4 times that. It then counted as failed, which moved both shares to the others. Former voters kept their copies for 5 minutes meanwhile.
- **Fix.** [A reserve](../design/disk-reserve.md) (R27). Compaction follows the free space, a node without room takes no partition, and former copies go when their space is needed.
- **Cost.** One `statfs` every 20 ms under load. On a disk that is over a third live, compaction writes more.
- **Tests.** `TestOverwritesFitOnDiskThatIsMostlyLive`, `TestSubstituteWithLowSpaceLeavesPartitionsThatItLacks`, `TestCopyOfFurtherPartitionWaitsForRoom`, `TestFormerVoterNearReserveDiscardsAtOnce` and `TestFaultsWithLowDiskSpace`.
