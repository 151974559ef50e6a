# K872: three coordinators can lose the last change of the map to an old and an empty disk

State: fixed

- **Found by** a model, as a reviewer. It affects only clusters with three coordinators: three nodes, or three zones of which two have one node.
- **Symptom.** It takes four things at once: one coordinator has not yet stored a change of the map, all nodes lose power, a second returns with an old disk, and the third with an empty one. They then continued without that change.
  If it opened a replica set, the writes since were lost, although the set's third member still had them. If it moved a home, its term was used again.
- **Cause.** An entry commits on two of three disks, and must, or the cluster could not go on without one. With one empty disk, the recovery has no spare log (M6).
- **First attempt.** While one of three lagged, the leader committed a checkpoint after every change, and a recovery beside an empty disk waited for one more member. That left a window of two commits and a sync, and the member that answered might not have stored the checkpoint.
- **Fix (M29).** A voter or log holder syncs the index and term of a map before it installs that map, so every disk with a write also proves the map of that write. A recovery beside an empty disk hears every member, and refuses a log that lacks one of those entries. The checkpoint of the first attempt is gone.
- **Other options.**
  - The epoch alone, in the write's own sync, would save that sync. But a deposed leader's log can have another map of the same epoch, and every write path would have to carry it.
  - More coordinators: in three zones of which two have one node, any fourth makes the third zone's loss cost the majority.
  - A commit on all running coordinators leaves the window open whenever one is slow or down, which is when sets change.
  - A sync of each map on every member lets a hung disk stop its node. Only members of open sets wait, and the next map takes a hung one out.
- **Cost.** One sync on each voter for each map, in clusters with three coordinators. After a power loss with an empty coordinator, such a cluster waits for every member or its empty replacement, and no longer for one.
- **What no system can tell.** Take three nodes. In one run, C is cut off, A and B go on without it, and all lose power. A returns with a copy from before the cut, and B empty. In another run, the power fails at the moment of that copy, and only B's disk is lost.
  All three disks are equal in both runs. The second must recover by itself, so the first does too, without the writes that only A and B had. The same holds while a node that joined after the cut has not returned. Once it shows its position, the leader stops.
- **Tests.** `TestLastChangeOutlastsOldAndEmptyDiskOfThreeCoordinators`, `TestThreeCoordinatorsRecoverFromOneBadDisk` and the others in `positions_test.go`.
