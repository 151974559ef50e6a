# K23: a partition waits for all three voters

State: open

- **Found by:** models that reviewed the project, in its journal or manual.
- **Symptom:** two voters crash together, and one returns. Their partitions stay blocked although two of three disks run.
- **Cause:** R8 is deliberate. A write may be only on the two crashed disks, and the one that returns may be an old copy, which no running node can tell.
- **Tried:** [A recovery from too few disks needs a declaration](lost-disks.md) has the options. `roamkv remove --disk-lost` ends the wait.
- **Test:** `TestPartitionRecoversOnceTwoOfThreeVotersRun`, an expected failure.
