# Coordinators and two failures

**Problem.** A recovery finds an entry that is on W disks only if W exceeds the absent disks plus the one that may be undetectably old. The replica sets follow that bound. The coordinators' log did not, in two ways:

1. M6 counted the report of an empty disk toward its quorum. Of five coordinators, take one old, one empty and one that starts late. The two that lagged then outvoted the three that had committed an entry, and an epoch got a second map. `TestRecoveryCountsEmptyDiskAsAbsent` shows that on the third release.
2. Five coordinators in three zones keep two after the loss of a zone and a node. If one then restarts, W = 3 does not exceed two absent and one old, so the cluster needed two to return.

**The rule.** An empty disk counts as absent, and the logs must intersect every majority with one to spare. A report says whether its sender runs Raft. Such a log is not old, so it needs no spare, and a quorum of them needs no witnesses (M21) either.
Without that flag, an empty node could not have completed three running coordinators of five. Format 5 lacks it, and there the stricter rule applies.

**The count.** For three zones, with "a zone and a node" as the share of those failures that leave no leader:

| Coordinators | A zone and a node, 9 and 24 nodes | Then one restarts | A restart of all needs | Cost |
|---|---|---|---|---|
| 5 (2, 2, 1) | 33%, 12% | No leader | 4 | |
| 6 (2, 2, 2) | 67%, 25% | A leader, on any disk | 4 | One more follower |
| 7 (3, 2, 2) | 22%, 8% | No leader | 5 | Two more |
| 9 (3, 3, 3) | None | | 6 | Four more |

An odd count never survives the restart: at a bare majority, W is exactly the absent ones plus one. An even count has the spare for free.
Nine is best, but at nine nodes it would make every node a coordinator. No witness would then remain for M21, every voter's disk would carry the Raft log, and every quick restart would cost an election.
So nine begin at 18 members, and six serve from 8. Four zones take seven from 14 members, and five zones need only five.
Clusters of six or seven keep five: a zone and a node are half of their members or more, so a restart could not hear from most members anyway.

**What gets worse.** After a restart of all nodes, five coordinators now wait if one is absent and another has an empty disk, or an old one from before it was a coordinator. That is three failures, and a declaration ends the wait (M19).
Nine cost about 0.06 cores for the whole cluster: 24 idle nodes on a busy machine used 0.47 to 0.54 cores, against 0.41 to 0.45 with five, in three alternating runs each.
A cluster of exactly 8, 14 or 18 members changes its count at each step of a roll.

**Three coordinators.** Their W is 2, so K235 and K292 stay as they are. The proofs in their entries hold with the flag too, because each has one absent coordinator and one that has restarted.
When all three have answered and one is empty, they still continue with two logs, since no other can appear. If one of those is old, only the members can show that it lacks a change of the map: see [K872](../bugs/k872-three-coordinators-lose-last-change.md).
