# K109: one failed `WATCH` broke a pooled connection permanently

**Found by** a model, as a tester.

**Symptom.** Every later transaction of redis-py on another key failed with `CROSSSLOT`.

**Cause.** A failed `WATCH` kept its key, and redis-py and go-redis send `UNWATCH` only after one that succeeded.

**Fix.** The next `WATCH` or queued command may name another key. The failure then causes no conflict, unless that command was pipelined with it, or the `WATCH` was invalid.
Forgetting every failure would let a pipelined transaction commit without its guard.

**Cost.** The next transaction on the same key still has one conflict.

**Tests.** `TestFailedWatchDoesNotBindConnectionToItsKey`.
