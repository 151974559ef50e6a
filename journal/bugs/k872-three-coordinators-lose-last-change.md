# K872: three coordinators can lose the last change of the map to an old and an empty disk

State: open

- **Found by** a model, as a reviewer. It affects only clusters with three coordinators: three nodes, or three zones of which two have one node.
- **Symptom.** It takes four things at once: one coordinator has not yet stored a change of the map, all nodes lose power, a second returns with an old disk, and the third with an empty one. They then continue without that change.
  If it opened a replica set without the lagging node, the writes since are lost. In a cluster of three they were only on the two bad disks. With more nodes, the set's third member still has them, but nobody reads it. If the change moved a home, its term is used again.
- **Cause.** An entry commits on two of three disks, and must, or the cluster could not go on without one. With one empty disk, the recovery has no spare log (M6).
- **Narrowed.** While one of three lags, the leader commits a checkpoint after every change, which all members store. A recovery beside an empty disk waits for one member besides the three, and refuses logs that lack its checkpoint (M21). Waiting for all members, as first tried, let any absent one stop the cluster.
  With four or more nodes, the window fell from 30 s to two commits and a sync after the change. Beyond it, the cluster stays down and says why, until a current disk returns or a backup is restored.
- **What would close it.** Waiting for an operator whenever one of three disks is empty after a power loss, which stops a cluster that has only one bad disk. Or syncing each map on every member before it is used, which adds a sync to each failover, and lets a hung disk stop its node.
- **What avoids it.** A second node in two zones, or a fourth zone (M17).
- **Tests.** `TestWitnessRefutesOldAndEmptyDiskOfThreeCoordinators`. `TestLastChangeOutlastsOldAndEmptyDiskOfThreeCoordinators` is an expected failure.
