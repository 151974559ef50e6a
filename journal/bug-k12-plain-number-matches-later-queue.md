# K12: a plain sequence number skips and trims unread entries of a recreated queue

State: fixed

**Found** by a model, by review, and shown on real processes by a tester. A consumer read 7 entries without `WITHCURSORS`. The key expired and got 8 new entries.
The read after 7 returned only the eighth, and the trim through it removed all eight.

**Cause.** A plain number has no queue id (Q3), and without a live token a new queue started at 1.

**Fix.** A key's numbers never repeat (Q2). The tombstone keeps the last one and is never purged, and backups carry it. The next queue starts two above it,
so every earlier number is below the queue's base and fails as a reset, as a cursor does. A read from 0 misses nothing. It works from format 4.

Two consumers with the same 7, one from each queue, send the same bytes to the same state. So a complete fix either refuses plain numbers or never repeats one.

| Option | Programs that it breaks |
|---|---|
| Never repeat a number, and keep it in the key (chosen) | Those that count a recreated queue from 1. Their first read or trim with such a number fails as a reset, but `QueueAfter` has no error and yields every entry |
| Cursors by default, and no plain numbers | All that use `TrimQueue`, `QueueAfter` or the default reply, including both examples. Accepting numbers under a token would still take one from an earlier session |
| A floor for each partition, or from the purge cutoff | All that count any queue from 1, and only from the first purge on, so never in their tests |
| Keep the number for a fixed time | None, but the bug returns after that time |

**Cost.** Each key that has had a queue keeps a tombstone on three voters and an entry in each backup, with 53 bytes of value. Nothing frees it. A string under such a key is 36 bytes longer.

**What remains.** A queue that an earlier release has removed has left no number ([K40](bug-k40-fixes-need-raised-format.md)). For a restore of the whole cluster, see [K390](bug-k390-restored-cluster-repeats-queue-numbers.md).

**Tests.** `TestPlainNumberSkipsNoEntryOfRecreatedQueue`, `TestSequenceNumbersNeverRepeat`, `TestDraftConflictsWithEndOfNumbering`, `TestRestoreKeepsNumberingOfRemovedAndRecreatedQueues`.
The models of the simulator and of the fault tests expected the restart at 1, and now expect the exact base.
