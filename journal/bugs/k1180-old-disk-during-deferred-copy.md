# K1180: an old disk was not detected while its partition's copy was deferred

State: fixed

- **Found by** a model that read the limits of the manual.
- **Symptom.** Only a finished copy renewed the sync marks, and a partition with a closed set gets no repair. So a disk from the opening of that set stayed current for as long as its copy was deferred, paced or running.
  Beside a disk from the last minutes, it formed a read quorum and lost the writes since.
- **Fix.** Members report their last durable epoch in their renewals. At each turn for a repair that it misses, a partition records those in its replicas. A disk that lacks its epoch counts as old, and keeps its data (R8).
- **Rejected.** The epoch from 32 maps earlier needs no report. But a member that crashed and is not yet expelled never stores it, so after a power cut all disks of a set could count as old, and need an operator.
  Epochs in the list of members would shorten the 10 minutes for every partition, but each change of that list makes every node rebuild its tables of peers.
- **Cost.** One integer in each renewal and each replica, and one map for each turn in which a partition cannot be repaired, as the repair would have caused.
- **Limit,** until K1617: a repair that itself lasted over 10 minutes dropped the epochs at its end.
- **Test.** `simulator.TestDiskFromDeferredCopyIsDetectedAsOld`.
