# K28: without a Raft quorum, a step of a node's wall clock stopped that node

State: fixed

**Found** by a model, from the manual's assumptions. A tester showed it: after a step of 2 s, the node answered `TRYAGAIN` for as long as there was no leader.

**Cause.** A jump may be a suspend, so it makes a node unsynchronized (T3), and only a grant ended that.

**Fix** (T5, format 5). The answers to the poll of M20 carry the members' estimates, and the node takes the highest.

**Rejected.** Ignoring a jump that `CLOCK_BOOTTIME` does not show: a hypervisor can stop every clock and then step the wall clock, which looks the same.

**Cost.** None. The node waits for about 0.5 s, or 1 s if every clock has jumped.

**Tests.** `TestClockStepWithoutQuorumEndsWithTimeOfPeers`, `TestRaceMostMembersAreSuspendedWithoutQuorum`, `TestRaceSuspendDuringPollOfPeers`.
