# K1441: a delayed join request admitted a node that had left

State: fixed

- **Found by** the simulator, in seed 98002902 at f4bc7d93. No check of safety failed.
- **Symptom.** A node drained and left permanently. A delayed duplicate of its join request then made it a member and a voter. Before that set was copied, a second member's disk was corrupted and the third crashed, so the partition awaited a declaration of the absent node's disk (R4).
- **Cause.** The leader recognized a repeated request only by the token of a present member.
- **Fix.** The leader remembers the join tokens of the last 256 members that have relinquished their leases, and ignores their requests (M7). Such a process has learnt its incarnation, so it never needs that token again.
- **What remains.** The list is not replicated, so a request that also outlasts the leader is admitted. That equals a node that joins and crashes at once, which any cluster must handle: it is expelled, and counts as one failure.
- **Test.** `TestDelayedJoinOfNodeThatHasLeftIsIgnored`.
