# K100: the probes pass while a blocked log stops every key

State: open

- **Found by:** a model, as a tester.
- **Symptom:** after a crash of all nodes with two holders down ([K22](bug-k22-blocked-log-postpones-wills.md)), every write fails, and 21 of 22 nodes pass both probes.
- **Cause:** `isMostlyUnavailable` does not count the partitions whose home waits for a tail (L10).
- **Tried:** no fix has been built.
- **Test:** `TestReadinessFailsWhileBlockedLogStopsEveryKey`, an expected failure.
