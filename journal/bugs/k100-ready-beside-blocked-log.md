# K100: the probes passed while a blocked log stopped every key

State: fixed

- **Found by:** a model, as a tester.
- **Symptom:** after a crash of all nodes with two holders down, every write failed, and 21 of 22 nodes passed both probes.
- **Cause:** `isMostlyUnavailable` did not count the partitions whose home waits for a tail (L10).
- **Fix:** while a log is blocked, each node asks up to 16 homes a second how many of their partitions grant nothing, and is not ready if most do. The map cannot show that. Failing on every blocked log would turn a whole fleet away for the records of one failed owner.
- **Cost:** those queries, and up to 2 s before the probes fail.
- **Test:** `TestReadinessFailsWhileBlockedLogStopsEveryKey`.
