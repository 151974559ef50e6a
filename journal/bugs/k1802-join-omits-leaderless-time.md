# K1802: the join of a restarted node omitted its time without a leader

State: fixed

- **Found by** a model, as a tester of the fix of [K1510](k1510-old-disks-without-leader.md), when an experimental field of a join did not reach the leader of real processes.
- **Symptom.** After a long time without any coordinator and a power loss, the leader admitted nodes before it marked the replicas as overdue (R25). Until the first renewal, two old disks formed a read quorum. That was shown in the simulator only.
- **Cause.** A node without a map sends format 5, which lacks the field. The earlier test passed because coordinators have a map, and other nodes get one at their earlier address.
- **Fix.** A join has the format of the leader's last reply, which always precedes an admission (M7).
- **Cost.** None.
- **Test.** `TestReplicasAreOverdueBeforeRestartedNodeJoins`.
