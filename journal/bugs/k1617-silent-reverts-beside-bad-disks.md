# K1617: writes reverted silently beside bad disks

State: open

Two of its three cases are fixed. All were **found by** a model, in the journal, and are reproduced in the simulator.

- **A set of two, with an empty and an old disk.** The old disk was read alone. No other has those writes, so the map now records a possible loss before any reader uses it (R23), which the status reports. Test: TestEmptyAndOldDiskInSetOfTwoAreRecordedAsPossibleLoss.
- **A repair of over 10 minutes.** Its end dropped the epochs that were recorded during it, so disks from its start counted as current. They now stay until the next repair (R8). Test: TestDiskFromLongRepairIsDetectedAsOld.
- **Three coordinators, which is open.** One is cut off, the other two go on, and all lose power. One returns with a copy from before the cut, and one empty. The cluster recovers without the writes since, and reports nothing.
  - **Why no fix exists.** All three disks equal those after a power loss at the time of the copy with one empty disk, from which the cluster must recover by itself ([K872](k872-three-coordinators-lose-last-change.md)). Waiting for an operator, or reporting a loss, would apply to that ordinary case too.
  - **Test.** `TestThreeCoordinatorsKeepWritesThatOnlyOldAndEmptyDiskHad` is the expected failure.
