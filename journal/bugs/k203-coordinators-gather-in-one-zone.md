# K203: a slow node moved most coordinators into one zone

State: fixed

**Found by** a model, as a tester. With zones of 2, 2 and 1 nodes, a CPU quota on the single node gave its coordinator role to another zone. That zone's loss then left no leader.

**Cause.** The leader replaced a demoted coordinator with a member of any zone. Placement had a guard for replicas, but coordinators had none.

**Fix.** If fewer than three zones have a member that is not demoted, each other zone keeps or regains one demoted Raft voter, unless its disk has failed. That voter still hands over the leadership.

**Cost.** After one more failure, a quorum may need the slow node.

**Test.** `TestDemotedZoneKeepsOneCoordinator`.
