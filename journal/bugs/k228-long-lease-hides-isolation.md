# K228: with a long lease, a node that reached nobody said that nothing was new

State: fixed

**Found** by a model, as a tester. With a lease of 30 s, `ROAM.EVENTS` stayed empty and `/readyz` succeeded for 33 s after the other nodes were frozen.

**Cause.** A valid lease counted as contact, although its renewals had gone unanswered.

**Fix** (N9). A grant counts as contact for at most 1.2 s. It has no cost.

**Test.** `TestLongLeaseDoesNotHideIsolation`.
