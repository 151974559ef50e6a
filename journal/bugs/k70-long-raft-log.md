# K70: restarted coordinators never finished their recovery with a long Raft log

State: fixed

**Found by** a model, as a tester. After 23 to 80 restarts of other nodes the log had 0.5 to 1.7 MB. Three coordinators that then restarted each used a core, and elected no leader.

**Cause.** A waiting recovery decoded its whole log every 40 ms, under the control mutex, and twice more for each report. That took longer than 40 ms, so the reports were never read.
Each repeated request was also answered with the whole log.

**Fix.** The cost of a recovery no longer depends on the log's length:

- A coordinator replaces its committed entries with a snapshot once, when its recovery begins. A running one reports a snapshot of its applied state.
- The configurations of the selected log are decoded only when that log changes, and a repeated report is not validated again.
- A report is not repeated before a link of 256 KiB/s could have carried it.

**Cost.** A follower that is behind a recovered leader gets a snapshot instead of entries. A lost report is repeated later: after 0.2 s for 4,096 partitions on three nodes.

**Tests.** `TestWaitingRecoveryDoesNotDecodeLogRepeatedly`, `TestReportSizeDoesNotDependOnLogLength` and `TestLargeReportIsNotRepeatedWhileInTransit`.
The simulator charges nothing for a step, so it missed this. It now fails any report that has a committed entry.
