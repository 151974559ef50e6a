# K16: with memory durability, one crash and one lost disk lost writes

State: fixed

- **Found by:** a model, in the [independent check](../measurements/independent-check.md). The fault test that showed it had then been changed to stop all commits before the crash.
- **Symptom:** a voter crashed 18 ms after it had acknowledged a write, and the disk of the other acknowledging voter was declared lost. The write was gone, although the manual says that losing one disk loses no data.
- **Cause:** a write committed on two unsynced copies. The third was still in the background lane of the node that crashed.
- **Fix:** from format 5, such a write commits once all three voters have received it. If one is missing or late, the owner asks for syncs and waits for a write quorum of those (R3). An acknowledgement says which kind it is, since the first kind may arrive twice.
  Owner logs already needed all three holders.
- **Rejected:** writing to the page cache before the acknowledgement. It covers the crash of a process, but not that of a machine, and recovery relies on each batch following a durable one.
- **What remains:** a write that is synced nowhere does not survive the failure of all three of its nodes. That is what this durability trades for speed.
- **Cost:** a write waits for the slowest of three voters instead of two. While a voter is down, late or demoted, and in a cluster of two nodes, it waits for a sync. Neither was measured.
- **Tests:** `TestMemoryDurabilityCommitsOnThreeVotersWithoutSync`, `TestMemoryDurabilityNeedsSyncsWithoutThirdVoter`. The simulator checks every commit, and `TestLostDiskAfterFullOutage` crashes the nodes under load again.
