# K83: one dirty record in a blocked partition stops all purges

State: open

- **Found by:** a model, as a tester.
- **Symptom:** with two voters down, one write to their partition commits in a log. `/v1/exists` then fails for every key, and no voter purges a tombstone. The test covers the first.
- **Cause:** the barriers of L13 and L14 (`appender.hasReached`) cover all partitions at once.
- **Tried:** no fix has been built. It needs a barrier for each partition.
- **Test:** `TestBlockedPartitionStopsNoOtherExistenceCheck`, an expected failure.
