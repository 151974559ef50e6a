# K1500: owner logs moved into two zones while the status was healthy

State: fixed

- **Found by** a model, as a tester, on unchanged processes.
- **Symptom.** Brief stalls made all nodes of a small zone `late`. The loss of another zone and a node, with the ephemeral owners, then reverted up to 200 of an owner's 200 keys.
- **Cause.** Partitions keep a late member to save a zone (R20), but the planner of logs dropped it. The status judged only the zones of partitions.
- **Fix.** Logs keep such a member too (L1), and one function judges the sets of both for the status, which has `degraded_logs` and `zone_dependent_logs`.
- **Rejected.** Closing the logs and writing directly: the partitions wait for the same late zone, and a large cluster would lose its batches when it is already slow.
- **Cost.** Logged writes wait for the late zone, as direct ones did.
- **Tests.** `TestLogsKeepZoneOfLateMembers`, `TestHealthCountsLogsLikePartitions`.
