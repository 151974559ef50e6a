# K4. A fenced handle read stale data after a pause that stopped both clocks

State: fixed.

**Found by** a model, in the simulator, and later on real processes whose clocks a launcher stopped.

**Symptom.** A node acquired a key and wrote `old`. It was paused with both clocks stopped, as a hypervisor can do. Another node acquired the key and wrote `new`. The first then answered a read under its old token with `old`, 10 times of 10.

**Cause.** A read at the owner trusted the lease, and the lease trusts the clocks. A guest has no evidence of such a pause until a message arrives, so no purely local read can be safe.

**Fix.** Every read is confirmed by default (O7). `LeaseReads` restores local reads for hosts whose clocks never stop.

Changing the default was not enough. Two other answers rested on the lease even with `ConfirmReads`:

- The owner obeyed the origin's setting, although the clocks in question are its own. A read through a node with lease reads, or of the previous release, could still be stale. The lease now counts only if both nodes permit it.
- A stale owner refused a conditional acquire with its successor's token as `FENCED`, which is final (H4). It now confirms its sequence first. Deferring the transfer until that confirmation was rejected: after 5 s a deferred transfer takes the record from its holder, so a refusal could have disturbed it.

**Cost.** A read takes a round trip and allocates, and the first read of an absent key writes a tombstone (O17). [Performance](../../docs/performance.md) has the figures.

**Tests.** `TestLocalAndForwardedReadsAreConfirmedByDefault`, `TestOwnerConfirmsReadOfNodeThatTrustsLeases`, `TestNewerTokenIsFencedOnlyAfterConfirmation`, `TestPauseWithStoppedClocksGivesNoStaleRead`.
Half of the simulator's schedules, and half of the fault suite's processes, use each mode.
