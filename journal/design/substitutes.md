# A substitute takes a voter's writes, and copies only if the voter stays away

## Problem

A write commits on every member of a [replica set](replica-sets.md). So a voter that has failed, or is only slow, stops its partitions' writes until a set without it opens, and the spare no longer hides it.
The planner used to replace a voter by a copy of all its data. That is too slow for the first case, and too costly for a delay of a second.

## Design

The layout keeps the voter's slot, and adds a substitute. The new set opens in the change that expels, drains or demotes the voter. Whether its members copy is a separate flag of the partition, which needs no new configuration number.
One rule then covers a restart, a roll and a slow node, and they differ only in the length of the reservation (R21). Every successor is first a substitute, so the second mechanism that chose successors is gone, with the timer for split triples.

| Option for a slow voter | Result |
|---|---|
| Keep it until the demotion of D3 | Writes wait for 1.6 s |
| Shorten that delay for all roles | Not built. A wrong demotion moves homes and the coordinator role, and its back-off grows to 256 s |
| **A separate reason, `late`, that only opens sets** | Built. See below |
| Two members without a substitute | Used only in a cluster of three, and only for `slow` and `slow_disk`. The status then says that one failure is tolerated |
| Four of five voters, with a spare | Not built, since the delays below end with the substitute, and the bursts lost under a tenth of their goodput. It needs 67% more disk |

## Measurements

Time from the fault until the node has left its sets, in the simulator with six nodes and production settings. Each range covers five runs.

| Fault | `late` | `slow` or `slow_disk`, which was the earliest response before |
|---|---|---|
| Syncs of 400 ms, by the periodic reports alone | 0.46 to 0.55 s | 1.1 to 1.2 s |
| The same, with the report of an overdue sync | No write waited 0.2 s | The same |
| A delay of 300 ms on its link | 0.76 to 0.93 s | 1.4 to 1.6 s |
| 1 Mbit/s | 0.76 to 1.2 s | 1.5 to 2.6 s |
| A tenth of a processor | 0.84 to 1.5 s | 1.5 to 2.2 s |

Workloads at a fifth to a twelfth of their load, except `slow-voter-6`, on four cores of a busy machine with the data in memory. Three alternating runs each, in order. No run had a violation or a false expulsion.
[Replica sets](replica-sets.md) has the runs at full size.

| Workload | Figure | 596ef666 | Substitutes |
|---|---|---|---|
| `slow-disk-12` | Slowest operation, s | 0.06, 0.08, 0.06 | 0.47, 0.42, 0.40. With the report of an overdue sync, two runs: 0.19, 0.21 |
| `slow-voter-6` | Others' p99 in the 3 s after the fault, ms | 17, 7, 9 | 422, 422, 417 |
| | Resume after the kill, s | 0.51, 0.35, 0.39 | 0.63, 0.31, 0.33 |
| `short-pauses-24` | Slowest operation, s | 0.30, 0.27, 0.28 | 0.28, 0.30, 0.33 |
| | Others' highest p99, ms | 35, 25, 31 | 199, 194, 221 |
| `burst-12` | Goodput, thousand operations/s | 41, 46, 48 | 38, 45, 46 |
| | Others' p99, s | 2.4, 1.0, 0.2 | 2.1, 1.2, 1.0 |
| `burst-crash-8` | Goodput | 45, 51, 52 | 48, 48, 50 |
| | Resume after the kill, s | 2.4, 1.0, 1.2 | 1.6, 1.3, 1.3 |

The plan for the loss of 333 of 999 members takes 139 ms. It took 515 ms until each absent zone was examined only once.

## What failed

- **Lateness at the first signal.** The median of the round trips already ignores a pause. But at the start of an overload, the first member to show it was marked and its work went to the others. The signal must now last 150 ms.
- **Keeping a late member out for the whole of an overload,** to spare the comparison at its return. That kept such a wrong choice for as long as the overload lasted.
- **Keeping every slow member demoted in an overload,** as before. That now costs a copy in a cluster of three, and a zone if all of its nodes are slow. Such a member stays demoted only while it exceeds the usual limits.
- **Postponing every move in an overload.** A zone that returned during one got no copies for as long as it lasted.
- **Sets of two in a power cut.** As the watchers reported the exits, the map fell to two members, and a set opened on two that were already dead. It never took a write, but blocked for ever if either stayed down.
  A new leader did the same with the incarnations from before the cut, which it also marked as late. Both now need a sign of life (R20).
- **Periodic reports alone for a slow disk.** Sampling, the renewal, the comparison and the 150 ms added up to half a second. A first rule for overdue syncs compared their number with that of the syncing members,
  and never fired: a fast disk's sync ends between two ticks, so most members report none.
- **A late disk that looked healthy.** Without sets it synced nothing, so its signal ended before the demotion. It now probes its disk as a demoted one does.
- **A failed disk that became a slow one.** Its last sync had lasted for the whole failure, and counted as a relapse after the repair.
- **Copying at once where nobody copies everything,** as in a cluster of three. It dropped the absent node from the map within a tick, so that node was ready after a restart before it had compared anything.
- **Readiness after the whole copy.** With one node down after a power cut, its two partners were not ready until its substitute had copied all of their data.
  Readiness at the start of that copy still took 8 s. They are now ready at once if their own disks have the sync marks.

## Wrong guess

A restart of all nodes used to copy nothing however slowly they started, because each partition waited for all three disks. It now serves from two, so a node that starts over 6 s after its partners is replaced by a full copy.

## Not done

The layouts of partitions and of logs still form their groups separately. They share the planner, the count of members and the test of whether a member may join a set.
