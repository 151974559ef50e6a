# K390: a restored cluster repeats the queue numbers that followed its backup

State: open

**Found** by a model, as the rest of K12. A consumer has read entry 2, and the cluster is restored from a backup with entry 1. The next entry gets the number 2 again, and the consumer's trim removes it unread.
A cursor fails as a reset instead, because a restored queue gets a new id.

**Why it stays.** The backup cannot say which numbers followed it, or which keys got a queue later. So every queue of the restored cluster, also under a new key, would have to start above a floor that the old cluster cannot have reached.
Entries are consecutive, so the restored ones would get new numbers too. That would break every program that stores a number in the record, consistently with the backup, as the MQTT example does for its pages,
and would do so even after a planned move that lost nothing. A new key's queue would no longer start at 1.

**Test.** `TestNumberThatFollowedBackupSkipsNoEntryAfterRestore`, expected to fail.
