# K379. A plain `remove` hid the repair of a lost zone

State: fixed

**Found by** a model, as a tester: `remove` of the only node of one of two zones succeeded, writes stayed down, and the status no longer named `--disk-lost`. The removal of one of two dead nodes of a third zone ended that zone.

**Cause.** That of K386. The map also recorded only the last node of a zone.

**Fix.** That of K386. The advice for absent nodes names those that need `--disk-lost`, and `remove` prints it if records still wait for the node. An absent zone records its earlier nodes too, and ends with the removal of all.

**Rejected.** Letting a plain removal declare the disk lost. A later recovery would then skip a disk that still exists.

**Cost.** Giving up a zone takes a `remove` for each of its nodes. The map names at most eight that are no voters, and only those whose departure the leader's process saw within a day.

**Test.** `TestAdviceForLostZonesRestoresWrites`, `TestZoneCountsUntilEachOfItsNodesIsRemoved`, `TestZoneDoesNotAwaitNodeThatWasRemovedEarlier`.
