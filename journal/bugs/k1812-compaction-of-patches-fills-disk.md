# K1812: the compaction of patches filled a disk that was two thirds live

State: fixed

- **Found by** a model, as a tester of the fix of [K1549](k1549-full-cluster-cannot-delete.md), on unchanged processes.
- **Symptom.** Queues grew until three nodes refused growth, and were then trimmed. In each of four runs, some disk filled to the last byte and failed, at 46% to 79% of live data. In one, the cluster stayed down.
- **Cause.** The index counts a chain in the segment of its base, so a segment of patches looked empty. With a checkpoint, which a blocked compaction writes, it was chosen first, and its compaction flattened all of those chains before it freed anything.
  Compaction also prepared the next segment only by the bytes that it had read. The active one grew to many times its size, and later did not fit in the room.
- **Fix.** While such chains could take the room, a first pass measures them. A segment that costs too much waits, and those with its bases are compacted first, even if they are dense.
  The next segment is prepared by the bytes written too. Large writes leave room for two segments, and a disk counts as `exhausted` 1 MiB before the voter drops them.
- **Wrong guess.** Smaller steps alone made compaction endless, because each new segment kept an unused quarter. Segments are now filled while room is missing.
- **Cost.** On a disk with that little room, a second read of a segment, and one victim at a time.
- **Limit.** [K1813](k1813-appends-exhaust-disk-early.md) remains.
- **Test.** `TestPatchedRecordsDoNotFillDisk`.
