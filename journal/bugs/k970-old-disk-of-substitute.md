# K970: a substitute's disk of any age counted as current

State: fixed

- **Found by** a model that read the limits of the manual. A member that has not yet copied a partition has no sync mark for it, and had only to show that its disk was not new. A copy of that disk from a year ago, beside one from the last minutes, formed a read quorum and lost the writes of that set.
- **Fix.** A disk stores the epoch of every eighth map, and a set names an epoch that each member has stored (R8). A disk without it counts as a new one. `TestOldDiskOfMemberThatHasNotCopiedIsNotCurrent`.
- **Rejected.** The epoch in which the set opens, or in which the member joins, would reveal more recent copies. But a power cut can follow before it is durable, and a set that never took a write would then wait for an operator.
  Marks in the lease renewals, as owner logs have them, are unknown to a new leader, which opens sets at once if its predecessor was a voter.
