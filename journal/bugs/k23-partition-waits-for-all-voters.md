# K23: a partition waits for all three voters

State: fixed

- **Found by:** models that reviewed the project, in its journal or manual.
- **Symptom:** two voters crash together, and one returns. Their partitions stay blocked although two of three disks run.
- **Cause:** R8 is deliberate. A write may be only on the two crashed disks, and the one that returns may be an old copy, which no running node can tell.
- **Proof:** let A, B and a key's owner crash, and A return beside C. In one run, A has its own disk, and the last write is on all three. In the other, a later write has committed on A and B only, and A has a copy of its disk from just before it.
  Every running node has the same state in both. Any answer before B returns is therefore the same in both, and in the second it loses an acknowledged write. Sync marks do not help, since the copy can be newer than any mark.
- **Narrowed already:** voters whose processes kept running need no third (R8), and an owner with a log keeps serving its handles (K84, K351 to K353).
- **Rejected:** an exit watcher could report the end of its node's log, so that a disk which reaches that end counts as current. By the code, that alone is unsafe:
  - A notice does not prove an exit. `watchProcess` also sends it at the first crash output, and M13 allows false ones because it revokes the lease. But a voter's acknowledgements check neither the lease nor the revocation.
    So A can acknowledge a write after the watcher has read the end, and a copy of its disk from between the two would pass.
  - An offset does not identify contents. A process that starts on an old copy appends to its log, by compaction or by a copy (R5), and can so pass the reported end without the missing write.
  - A safe form would publish each synced end and then check the revocation before every acknowledgement, store each process's end on the disk, and commit the notice in the map. That changes the write path, the page, the directory's format and R8, and any mistake loses writes silently.
    It would cover no lost machine or power failure. The bug only delays.
- **Tried:** [A recovery from too few disks needs a declaration](../design/lost-disks.md) has the options. `roamkv remove --disk-lost` ends the wait.
- **Final fix:** the proof assumes a write on two disks. It is now on all three members of a [replica set](../design/replica-sets.md), so one member that kept running, or two restarted disks, have it (R4). Data of format 5 waits as before until its first copy (R7).
- **Tests:** `TestPartitionRecoversOnceTwoOfThreeVotersRun`, `TestAnyTwoNodesFailPermanently`, `TestAllNodesLosePowerAndOneStaysDown`.
