# K12: a plain sequence number skips and trims unread entries of a recreated queue

State: fixed

**Found** by a model, by review, and shown on real processes by a tester. A consumer read 7 entries without `WITHCURSORS`. The key expired and got 8 new entries.
The read after 7 returned only the eighth, and the trim through it removed all eight.

**Cause.** A plain number has no queue id (Q3), and without a live token a new queue starts at 1.
Two consumers with the same 7, one from each queue, send the same bytes to the same state. So a fix either never repeats a number, or refuses plain ones.

**First attempt, withdrawn.** Commit 4e2971f, with e14e7e9 and ef33e54, never repeated a key's numbers: the tombstone kept the last one, and was never purged. It was not released.
Short-lived keys grew memory, disk and backups without a bound, and the tombstones also kept request results ([K481](k481-deleted-queue-keeps-results.md)) and generations ([K480](k480-deleted-queue-keeps-generation.md)).
It also broke the promise that a queue's numbers start at 1, which a tester's history checker reported.

**Fix.** A read without a token returns cursors by default. The node that receives such a request refuses a plain number, with `ERR` or `ErrCursorRequired`, before anything applies.
0 and "all" stay valid. Handles, `ROAM.FENCED`, transactions with `ROAM.ACQUIRE` and drafts keep plain numbers. HTTP and the command line take no queue positions.
It works from format 4, so a program that breaks does so while the nodes can still go back. Nothing that is stored or sent has a new form.

A repeat that has recomputed its position may now have a cursor where its first run had 0. So the shape of a step (O16) omits the flag that asks for the queue's id, which every page of format 5 has.

These exceptions for plain numbers were weighed, and not built:

| Accept a number without a token | Why not |
|---|---|
| On a key's first queue, or above the numbers of earlier ones | A purge forgets those queues. A bound for each partition would refuse correct programs only after the first purge, and so never in their tests |
| While the key has a live token, or under `WATCH` | The number may precede the token or the `WATCH` |
| If its connection has just read this queue | Another user of a pooled connection may have made that read |
| If its entry is already trimmed | It is harmless, but the same program's next number would be refused |

**Cost.** A program without a token breaks if it takes the default reply for integers, computes or stores numbers, or calls `Node.TrimQueue`. One that passes the reply back keeps working,
except that it can take a number from an old node to an upgraded one. No default reply can be both the entry's number and safe, because the two queues above would return the same one.

A tester's history checker that reads the default reply by key as an integer needed a small patch, with which two seeds had no violation.

**What remains.** A number that a program carries into another session, a draft or `QueueAfter`: [K395](k395-number-carried-between-sessions.md). Old nodes and format 3: [K40](k40-fixes-need-raised-format.md).

**Tests.** `TestPlainNumberSkipsNoEntryOfRecreatedQueue`, `TestTrimByKeyRequiresCursor`, `TestSessionUsesPlainNumbers`, `TestUpdateByKeyTrimsNumberOfItsDraft`, `TestPlainNumberIsAcceptedOnlyInFormatWithoutCursors`, `TestRepeatWithRecomputedCursorReturnsFirstPage`.
