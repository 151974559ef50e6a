# K482: a restore reports an expired record with a queue as written

State: fixed

**Found** by a model, as a tester. `restore --key` of a hash whose time to live had passed printed "Wrote 1 records", but the key did not exist. Backups also counted deleted queues as records.

**Cause.** The first fix of [K12](k12-plain-number-matches-later-queue.md), which was not released, kept every entry with a queue for the sake of its last number.

**Fix.** That fix was withdrawn.

**Test.** `TestEntryWithQueueExpires`.
