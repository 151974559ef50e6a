# K12: a plain sequence number skips and trims unread entries of a recreated queue

State: open

**Found** by a model, by review, and shown on real processes by a tester. A consumer read 7 entries without `WITHCURSORS`. The key expired and got 8 new entries.
The read after 7 returned only the eighth, and the trim through it removed all eight.

**Cause.** A plain number has no queue id (Q3), and without a live token a new queue starts at 1.

**No fix keeps the released interface.** It promises three things: a new queue without a token starts at 1, the default reply has plain numbers, and a read or a trim accepts them.
Take two consumers of the new queue: one has the 7 from the old queue, and one has just read the new entries 1 to 7. Reads change no state, and may come through any node.
Both send the same bytes to the same state. The first needs a reset and the second needs entry 8, so one of them gets a wrong answer.

These were weighed, and not built:

| Option | Why not |
|---|---|
| Continue the numbering after the token's end | Programs and both history checkers rely on the documented 1. It is complete only if no tombstone of a queue is ever purged, or if new keys no longer start at 1 |
| Return cursors by default, and refuse plain numbers without a token | Complete, but it changes the type in every default reply, and breaks each program that uses plain numbers on a queue that is never recreated |
| Refuse only the numbers that an earlier queue has reached | A consumer that reads from 0 after the reset could then not trim until the new queue had outgrown the old one. A purge also forgets that bound |
| Remember on the connection which queue it last read | It misses a pool or a reconnect, and gives a pool false resets |

The second is the fix, for a release that may break the interface. Until then, cursors are safe: `WITHCURSORS`, `Record.ReadQueue` and `TrimQueueThrough`.

**Test.** `TestPlainNumberSkipsNoEntryOfRecreatedQueue`, expected to fail.
