# K362: HTTP reads in progress when their owner fails block other keys

State: fixed

- **Found by:** a model, as a tester of the fix of K340. No release has it.
- **Symptom:** with 200 steady readers of a node that was then paused, a read of a local key took 4.5 s.
- **Cause:** under load, the pool is always full of reads that have passed the check of their owner.
- **Fix:** a read that has had its memory for 200 ms while others wait is cancelled, and starts again with that check. The time doubles with each repeat.
  A `PUT` cannot give up its body, so those get at most three eighths of the pool.
- **Guessed wrong:** K340 rejected the cancellation, because the reply would still arrive. The node discards such a reply at once.
- **Cost:** in a failure, other reads wait 200 ms for every 64 such reads ahead of them. Blocked `PUT`s above 21 KiB delay other such `PUT`s, since their bodies do occupy the memory.
- **Tests:** `TestReadWhoseOwnerFailsAfterReservationBlocksNoOtherKey`, `TestBlockedWritesLeaveMemoryForReads`.
