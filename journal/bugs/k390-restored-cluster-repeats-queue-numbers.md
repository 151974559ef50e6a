# K390: a number that followed a backup trims unread entries of the restored cluster

State: fixed

**Found** by a model, as the rest of the first fix of K12. A consumer has read entry 2, and the cluster is restored from a backup with entry 1. The next entry gets the number 2 again, and the consumer's trim by key removes it unread.

**Cause.** The backup cannot say which numbers followed it, and a plain number has no queue id.

**Fix.** That of [K12](k12-plain-number-matches-later-queue.md), at its cost. The number is refused, and the cursor fails as a reset, because a restored queue gets a new id.
A backup has no tokens, so every session of the restored cluster is a new one. A number that is carried into it is [K395](k395-number-carried-between-sessions.md).

**Test.** `TestPositionThatFollowedBackupTrimsNoEntryAfterRestore`.
