# K862: a demotion of a few seconds copied all of a node's replicas

State: fixed

- **Found by:** a model's stress test with a million records for each node. A pause of 0.7 s caused a demotion of 5 s and a copy of 3 GB, during which the other nodes' p99 was 251 ms.
- **Cause:** a slow voter had to leave the quorums before a fellow voter crashed, and only a copy could replace it. So it became `persistent` at once unless several zones were late.
- **Fix:** a [substitute](../design/substitutes.md) takes its new writes, and copies only after 32 s of slowness outside overloads.
- **Cost:** its return compares all of its keys, and its partitions purge no tombstones meanwhile.
- **Tests:** `TestOnlyLastingSlownessCausesCopy`, `TestDemotedMemberLosesOnlyAffectedRoles`, and the simulator's experiment "voter that is slow for a short time".
