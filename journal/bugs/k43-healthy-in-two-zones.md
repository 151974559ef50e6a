# K43: the status was healthy while the loss of one zone would block half of the keys

State: fixed

- **Found by:** two models, as testers.
- **Symptom:** while a zone was down, and for 2 s after its return, every partition had two voters in one zone, and `status --check` succeeded.
- **Cause:** the state ignored zones, and the map did not know that a zone without members had existed.
- **Fix:** `healthy` requires that the voters of every partition, and the coordinators, keep a majority after the loss of any zone (R19). From format 5, the map lists the zones that have lost their last member.
  A cluster that has only ever had one or two zones is healthy with as many as it has.
- **Cost:** a cluster of three zones is `degraded` while one has no healthy node, so `roll` waits. If the zone is permanently gone, `roamkv remove` of the node that the status names ends that.
  Until the format is 5, a zone stops counting once its voters are replaced, and counts again from its first member's return.
- **Tests:** `TestHealthCountsPartitionsThatDependOnOneZone`, `TestStatusIsDegradedUntilEveryZoneHasCopies`, and the simulator's experiment "loss of a zone after the return of another".
