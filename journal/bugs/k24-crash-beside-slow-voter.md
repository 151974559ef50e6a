# K24: a crash beside a slow voter stalls their partitions

State: fixed

- **Found by:** models that reviewed the project, in its journal or manual.
- **Symptom:** a voter crashes in the 1.6 s before a slow fellow voter is demoted, and its devices resume after 7 to 20 s. One slow member also delays all records of a crashed home, by 0.4 s at 1 Mbit/s.
- **Cause:** the slow survivor may have the only live copy of a write, so loads and the new voter's copy need it. A new home needs every member's report (O8).
- **Tried:** [six changes](../design/slow-voter.md#what-failed) did not help.
- **Final fix:** a write is on all three members of a [replica set](../design/replica-sets.md), so the healthy survivor has it, and a [substitute](../design/substitutes.md) takes the slow one's writes without a copy.
  In the simulator, 1,500 acquires end 1.4 to 1.9 s after a crash that comes 0 to 3 s after the slowness. New homes still wait for the slow member's report, 0.2 s there.
- **Test:** `TestCrashBesideSlowVoterStallsNoRecordForLong`. Its nodes have no exit watchers.

## The stall without an end

With the crash at 3.05 s in `workloads/slow-voter-6.json`, devices resumed only when the fault ended, after 26 and 38 s. The slow voter was expelled, so its partitions had lost two voters (R8).

| Cause | Fix | Test |
|---|---|---|
| It succeeded the crashed coordinator just before its demotion, and Raft's log filled its link | A saturated member becomes a coordinator only if its zone has none, or fewer than three remain | `TestSaturatedMemberDoesNotBecomeFifthCoordinator` |
| Old grants kept arriving, so its watcher sent no frequent heartbeats | [K34](k34-working-nodes-expelled.md#a-late-member) | `TestLateMemberWhoseGrantsAreQueuedStays` |
| With the crash at 2.3 s, it was expelled before its demotion | The same | `TestSlowMemberStaysUntilItsDemotion` |

Devices on healthy nodes now resume after 7 to 18 s, in single runs with the crash at 2.3 to 3.3 s. Those that move to the slow node itself wait for its link.

## The copy that filled its own link

In the simulator, with keys of 1 KB and no watchers, a third of the repeated acquires once failed until 110 s after the crash, with five expulsions instead of one.

- **Cause:** the loads of those keys filled 10 s of the slow voter's link, so each comparison (R5) timed out. Its reply was discarded, and each repetition added another to the link's queue.
  That queue kept the node's renewals from counting for over 10 s, so it was expelled, and its partitions had lost two voters. The missing watchers were not the cause.
- **Fix:** a comparison is repeated with the same id and digests, so every reply counts as if the network had delayed it. A demoted source gets it again only after a marker (B4).
- **Failed:** using late replies alone. The acquires succeeded after 14 s, but the repetitions had queued another 17 s of replies.
- **Measured:** with 500 acquires in flight, each repeated at once, all 1,500 succeeded after 14 s, and only the crashed node was expelled. Before, it took 30.5 s, and 44.7 s with watchers, and the slow node was expelled too. The loads take 10 of those 14 s.
  With batches of 500 that wait for each other, it took 11 s with one expulsion, against 52 s with five.
- **Cost:** a comparison that a demoted source has lost is repeated up to one timeout later.
- **Tests:** `TestLateComparisonIsUsed`, `TestComparisonIsNotRepeatedWhileQueuedAtDemotedSource`, `TestLateComparisonBlocksRecoveryThatHasLeftWindow`.
