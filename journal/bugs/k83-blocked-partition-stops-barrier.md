# K83: one dirty record in a blocked partition stopped all purges

State: fixed

- **Found by:** a model, as a tester.
- **Symptom:** with two voters down, one write to their partition committed in a log. `/v1/exists` then failed for every key, and no voter purged a tombstone.
- **Cause:** the barriers of L13 and L14 covered all partitions at once, and their callers queued behind one round. If the owner then crashed, that key kept its sealed log, with the same effect, and its hints filled the window.
- **Fix:** a member's reply names the partitions that have reached the goal, each caller waits for its own, and rounds overlap. The map lists the partitions for which a sealed log is obsolete (L15).
- **Rejected:** asking a holder which partitions its tail has. Another holder's copy may have older entries, so only the map can make them void before a purge.
- **Limits:** it needs format 5 (K40). A live owner whose log is stalled, or that has no open log, cannot repeat its entries (L6), and so still delays all purges.
- **Cost:** a bit for each partition in such a reply and in such a log of the map. While a round waits, a caller starts up to five more a second.
- **Tests:** `TestDirtyRecordStopsOnlyBarriersOfItsPartition`, `TestBlockedPartitionTakesOneHintSlot`, and `TestBlockedPartitionStopsNoOtherExistenceCheck` on real processes.
