# K481: the tombstone of a deleted queue keeps its request results for ever

State: fixed

**Found** by a model, as a tester. Three purges after 200 mailboxes were consumed under request ids and deleted, each voter still had 10 MB of live bytes.

**Cause.** The first fix of [K12](k12-plain-number-matches-later-queue.md), which was not released, kept the whole tombstone for the sake of the queue's last number.

**Fix.** That fix was withdrawn, so these tombstones are purged like any other.

**Test.** `TestTombstoneOfQueueIsPurged`.
