# K24: a crash beside a slow voter stalls their partitions

State: open

With exit watchers, the stall no longer lasts as long as the fault, but it still takes a copy through the slow link.
Without them, no heartbeat excuses a slow node. In the simulator, with keys of 1 KB, there were five expulsions instead of one, and a third of the acquires failed until 110 s after the crash.

- **Found by:** models that reviewed the project, in its journal or manual.
- **Symptom:** a voter crashes in the 1.6 s before a slow fellow voter is demoted, and its devices resume after 7 to 20 s. One slow member also delays all records of a crashed home, by 0.4 s at 1 Mbit/s.
- **Cause:** the slow survivor may have the only live copy of a write, so loads and the new voter's copy need it. A new home needs every member's report (O8).
- **Tried:** [six changes](slow-voter.md#what-failed) did not help.
- **Test:** `TestCrashBesideSlowVoterStallsNoRecordForLong`, an expected failure. Its nodes have no exit watchers. When its acquires were repeated, a third failed until 110 s after the crash, and there were four more expulsions.

## The stall without an end

With the crash at 3.05 s in `workloads/slow-voter-6.json`, devices resumed only when the fault ended, after 26 and 38 s. The slow voter was expelled, so its partitions had lost two voters (R8).

| Cause | Fix | Test |
|---|---|---|
| It succeeded the crashed coordinator just before its demotion, and Raft's log filled its link | A saturated member becomes a coordinator only if its zone has none, or fewer than three remain | `TestSaturatedMemberDoesNotBecomeFifthCoordinator` |
| Old grants kept arriving, so its watcher sent no frequent heartbeats | [K34](bug-k34-working-nodes-expelled.md#a-late-member) | `TestLateMemberWhoseGrantsAreQueuedStays` |
| With the crash at 2.3 s, it was expelled before its demotion | The same | `TestSlowMemberStaysUntilItsDemotion` |

Devices on healthy nodes now resume after 7 to 18 s, in single runs with the crash at 2.3 to 3.3 s. Those that move to the slow node itself wait for its link.
