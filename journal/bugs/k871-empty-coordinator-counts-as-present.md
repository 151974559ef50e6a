# K871: an old and an empty coordinator reverted the map

State: fixed

- **Found by** a model, by applying the bound for two failures to the coordinators' log.
- **Symptom.** An entry was on a bare majority. All nodes crashed, and of that majority one returned with an old disk, one with an empty disk, and the rest late. The others elected a leader without the entry, so an epoch got a second map.
- **Cause and fix.** M6 counted the empty disk's report toward its quorum. It now counts as absent: see [Coordinators and two failures](../design/coordinators-and-two-failures.md), which also has the cost.
- **Tests.** `TestRecoveryCountsEmptyDiskAsAbsent` and `TestEmptyCoordinatorTrustsOnlyRunningQuorum`.
