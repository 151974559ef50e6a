# K23: a partition waits for all three voters

State: open

- **Found by:** models that reviewed the project, in its journal or manual.
- **Symptom:** two voters crash together, and one returns. Their partitions stay blocked although two of three disks run.
- **Cause:** R8 is deliberate. A write may be only on the two crashed disks, and the one that returns may be an old copy, which no running node can tell.
- **Proof:** let A, B and a key's owner crash, and A return beside C. In one run, A has its own disk, and the last write is on all three. In the other, a later write has committed on A and B only, and A has a copy of its disk from just before it.
  Every running node has the same state in both. Any answer before B returns is therefore the same in both, and in the second it loses an acknowledged write. Sync marks do not help, since the copy can be newer than any mark.
- **Narrowed already:** voters whose processes kept running need no third (R8), and an owner with a log keeps serving its handles (K84, K351 to K353).
- **Not built:** an exit watcher could report the end of its node's log, which would prove the returning disk current. That covers no lost machine or power failure, and needs that end in the shared page before every acknowledgement.
- **Tried:** [A recovery from too few disks needs a declaration](lost-disks.md) has the options. `roamkv remove --disk-lost` ends the wait.
- **Test:** `TestPartitionRecoversOnceTwoOfThreeVotersRun`, an expected failure.
