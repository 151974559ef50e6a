# K98: `drain` stopped the only running copy

State: fixed

- **Found by:** a model, as a tester.
- **Symptom:** after a crash of two voters, `drain` accepted the third, which exited at `drain_timeout`.
- **Cause:** `checkDrain` counted successors, and did not ask whether the partitions and logs could be copied.
- **Fix:** without `--force`, a drain is refused while any partition or owner log is unavailable.
- **Cost:** that includes partitions of other nodes, for which the command could not keep its promise of three copies either.
- **Test:** `TestDrainRefusesLastRunningCopy`, `TestProcessWithLastRunningCopyOutlastsDrainCommand`.
