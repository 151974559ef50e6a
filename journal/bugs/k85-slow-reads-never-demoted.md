# K85: a disk with slow reads was never demoted

State: fixed

- **Found by:** a model, as a tester.
- **Symptom:** with reads of 50 ms on one voter, a backup wrote 1 of 33 MB in a minute, under the status `healthy`. With reads of 8 s, the voter was demoted and restored every 8 s.
- **Cause:** only syncs were timed. A scan cut each page at the shortest reply, and the late return of a hung read counted as a recovery.
- **Fix:** a node reports the median of its last nine reads, or the age of one in progress, and the leader demotes an outlier as `slow_disk`. So a hung read now also gets that reason's back-off.
  While reads are slow, the node probes its log, because a disk without replicas gets no other reads.
  A scan asks a demoted voter for no values. Omitting that voter altogether would make every key doubtful (R16).
  A copy starts its page again if its source is demoted meanwhile. The tester's backup now takes 8 s.
- **Limits:** the report needs format 5. The page cache may answer the probes, and then only the back-off of D3 keeps the disk demoted.
- **Cost:** five atomic operations for each read, and up to 20 probes a second on a slow disk.
- **Tests:** `TestDiskWithSlowReadsStaysDemotedUntilItIsRepaired`, `TestSlowReadsDemoteOnlyAnOutlier`, `TestScanTakesNoValuesFromDemotedVoter`, `TestCopyLeavesSourceThatIsDemotedDuringPage`.
