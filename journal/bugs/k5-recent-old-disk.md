# K5: a slightly old disk and a second bad one lose writes silently

State: fixed

- **Found by:** a model, in the [independent check](../measurements/independent-check.md).
- **Symptom:** one voter missed a write, and all three crashed. A second lost its disk, and the third's log was truncated or restored from a recent copy. The partition recovered the old value without waiting.
- **Fixed:** each log now records its durable end, so a truncated or damaged last batch is corruption and not a torn write ([K46](k46-tag-without-checksum.md)). An owner log no longer trusts one disk while a holder is absent ([K45](k45-old-holder-disk.md)).
  `TestTruncatedActiveSegmentIsCorruptionAfterCrash` shows the first.
- **Left open at first:** a whole disk that is consistent, but older than its last write and newer than its last sync mark. That mark is up to 10 minutes old for a voter, and about three for a holder.
  A power loss also leaves the end marker behind by the kernel's writeback delay, within which a truncation still reads as a torn write.
- **Why no node can tell:** take two runs. In the first, a write commits on voters A and B, all nodes crash, A returns with a copy from just before the write, and B with an empty disk. In the second, the write never happens, A keeps its disk, and B is empty.
  Every byte on every disk is the same in both, so every node acts the same. The write is on no disk, so nothing could restore it. A rule that reported the loss would also stop every partition of the second run, which has one bad disk and must recover by itself.
  Only a further record of each write, outside its two disks, would separate the runs. That is a third synchronous copy, which the same argument defeats with a third bad disk, and which no partition has while one voter is down.
- **Cost:** that of K45 and K46.
- **Final fix:** a write commits on all three members of a [replica set](../design/replica-sets.md), and a reader that has one restarted disk waits for the others (R3, R4). The argument above still holds for three bad disks, for two old ones beside an absent node, and for a set of two.
- **Tests:** `TestRecentOldDiskBesideEmptyOneLosesNoWrite`, `TestAllNodesLosePowerAndReturnWithOldAndEmptyDisk`.
