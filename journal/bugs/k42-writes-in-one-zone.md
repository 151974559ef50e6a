# K42: a partition acknowledged writes in one zone

State: fixed

- **Found by:** two models, as testers.
- **Symptom:** after the outage of a zone, a partition had two voters in one zone. When its third crashed or drained, those two became the voters and acknowledged writes, although other zones ran.
  The loss of their zone destroyed the partition. With `memory` durability, its crash reverted writes silently.
- **Cause:** the planner made the survivors the voters whatever their zones, and the quorum waived the second zone whenever the voters shared one. The status, `safe-to-stop` and the grace periods each counted copies, and none counted zones.
- **Fix:** `clustermap.ZoneRule` (R19) is the one definition, and all of them use it. It counts zones that are down, so only an operator can lower it. The planner never chooses next voters in one zone, and adds a node of another without the replacement delay.
  An owner refuses such a quorum even if a leader of an earlier release has planned it. The status also says when all disks of a partition are lost, instead of promising a recovery.
- **Rejected:** letting a next voter stand in for the crashed voter's zone. A recovery reads only the voters' disks, so that write would still be lost with their zone.
- **Cost:** while only two zones run, the crash of a partition's only voter in one of them stops its writes until another node has copied it. With one zone left, writes wait.
  In a cluster of two zones `safe-to-stop` therefore refuses most nodes. `roll` asks for a stop with a drain, which it allows if the node's zone has another.
- **Tests:** `TestPartitionNeverShrinksOntoOneZone`, `TestWriteWaitsWhileVotersAreInOneOfSeveralZones`, `TestOnlyOperatorReducesClusterToOneZone`, `TestGuardsKeepSecondZone`. Every simulated write and map is checked against R19.
  One tester's script waited for `healthy` while a zone was down, which K43 ends. A copy that goes on after 60 s, and does not obey `safe-to-stop`, passes: all 400 acknowledged writes outlast the zone.
  On 54dce99 that copy loses 113 of them.
