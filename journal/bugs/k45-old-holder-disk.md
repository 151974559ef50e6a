# K45: an owner log was recovered from an old disk and an empty one

State: fixed

- **Found by:** a model, as a tester.
- **Symptom:** three holders crashed. One returned with a disk of any age, and one with an empty disk. The log was recovered without the intact third, so writes reverted and deleted keys returned.
- **Cause:** a holder's disk counted as current if it had stored the holder's incarnation, which lasts as long as the process. And an empty disk counted as one of the two copies that a recovery needs.
- **Fix:** only current disks count, as in a partition's recovery (L8). A log needs two, unless no holder is left to wait for. So an old disk beside an empty or lost one waits for the third, however recent it is, in every format.
  From format 5, each holder also stores a sync mark every minute, and the leader copies it to the map. That exposes two disks from one old snapshot.
- **Rejected:** the map's epoch as the mark. An old disk stores the present epoch as soon as it runs again, so each mark belongs to one incarnation.
- **Cost:** if all three holders crash, one stays down and another has an empty or old disk, the log waits for the first or for its declaration. It used to trust the third alone. Each minute has one more sync on each node, and one more change of the map.
- **Tests:** `TestOldAndEmptyDisksAreNoTail`, `TestDisksFromOneOldSnapshotAreNoTail`.
