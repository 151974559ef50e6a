# One exchange confirms all reads

**Problem.** Each [confirmed read](confirmed-reads.md) took a shard's mutex, a pipeline and a slot. It then sent three messages of its own, or waited for a synced batch of the log.
A pipelined `GET` ran at 0.09 of Valkey's rate, and a read of `steady-24` took 5.5 ms. [The protocol](../../docs/protocol/read-barrier.md) has the rules and their proof.

## Witnesses

| Option | Result |
|---|---|
| One round for the node, to a majority of each list of voters | The first prototype, for format 5. Unsafe with replica sets, where one member serves a load (`TestBarrierNeedsEveryVoter`). |
| One round for the node, to every voter | Not built. One paused voter would stop all reads. |
| **One stream of tickets for each witness, and a quorum for each set** | Chosen. Sets that overlap share requests, and a late witness affects only its sets. |
| A round that restarts at each map | Not needed. An echo is delivered only under a map at least as new as its sender's, so it stays valid. |

A quorum's confirmed ticket must not outlive its map. A reader that had loaded the earlier table could otherwise count echoes of a later map, in which the partition has other voters (`TestNewMapSelectsOtherWitnesses`).

## When requests leave

Repeats of `steady-24` on a guest differ by more than these policies do. So a prototype switched all 24 nodes between them every 0.5 s of one run, with the transport's pacing forced on.
Commit 562d2af7 has it under `journal/prototypes`, as a patch of 994347fa. The guest had 32 cores, and each node 8 processors. A read's time is that inside the library.
Cores are medians of six to eight intervals. The hypervisor withheld nothing in the first run, and averages of 3.5 and 5 cores in the other two.

| Policy | Cores | Other runs | Read p50, ms | Other runs |
|---|---|---|---|---|
| At once, on the unpaced control lane | 17.5 | 14.8, 15.7 | 0.56 | 0.94, 0.70 |
| At once, on the paced data lane, one in flight | 13.3 | 12.3, 13.2 | 2.6 | 3.1, 2.9 |
| With the next poll, one in flight | 12.8 | 11.5, 12.7 | 2.8 | 3.1, 3.0 |
| The same, and the log's batch also leaves with a poll, without a timer | 12.4 | 12.0, 12.6 | 2.7 | 3.1, 2.9 |
| With every poll, several in flight | 12.9 | 11.8, 11.9 | 2.4 | 2.8, 3.0 |
| At most every 2.5 ms | 12.6 | 11.8, 12.3 | 3.6 | 4.0, 3.7 |
| At most every 4.5 ms, about as often as the log's batches | 11.8 | 11.3, 11.9 | 5.0 | 5.2, 5.4 |

In separate runs, the confirmation by key took 11.9 cores and 5.2 ms. So riding on the log gains nothing over it, and the fastest policy costs half as many cores again.
The choice is **every poll, and no timer for the batch**. It halves a read's time for about 5% of the CPU.

A p50 under 2 ms needs polls that are closer than 1 ms, or none. The benchmark adds 0.7 ms before the call, a read waits half a period for the poll, and the echoes of two partners usually miss the next one.
Each millisecond saved costs about a fifth of the CPU there, because a wake-up with 8 processors costs more than the work that it does ([many-processors.md](../measurements/many-processors.md)).

## The Redis protocol

`scripts/bench-redis --topology disk` on the idle guest, with 8 processors and values of 1 KiB, at commit 994347fa. Cells are the three alternating runs, in thousands of commands.

| Case | roamkv, per second | Valkey | roamkv, per CPU-second | Valkey |
|---|---|---|---|---|
| `GET`, 8 clients, 64 in a pipeline | 436, 437, 468 | 551, 448, 671 | 197, 189, 203 | 612, 492, 790 |
| The same with 1,000 | 1,129, 1,167, 1,199 | 567, 570, 491 | 423, 469, 509 | 682, 698, 536 |
| `GET`, one client, no pipeline | 3.0, 2.9, 3.2 | 8.7, 7.9, 9.7 | 2.8, 2.8, 3.1 | 21, 20, 25 |
| 50 clients | 49, 48, 56 | 64, 56, 70 | 13, 13, 14 | 74, 59, 81 |
| 1,000 clients | 43, 47, 48 | 48, 51, 52 | 13, 14, 15 | 65, 70, 76 |
| `SET`, 8 clients, 64 in a pipeline | 79, 78, 84 | 14, 14, 16 | 12, 13, 14 | 13, 12, 13 |

Eight clients wait for round trips, since longer pipelines reach twice Valkey's rate. A pipeline of 16 or more commands has since been allowed its own request after 0.1 ms, which was not measured on an idle machine.
On four overloaded cores, where each hop waits for a processor, that build had 0.35 to 0.55 of Valkey's rate. The profile of a long pipeline is flat, at 1.3 µs for each `GET`, a quarter of it for cache misses on the record.

## Wrong guesses

- That requests in the log's packets would be free and fast. A link carries those only every 2.5 ms, in each direction.
- That the time of the latest request measures a witness. With several in flight, one with a growing backlog keeps answering, and was never late (`TestWitnessWithSteadyBacklogIsLate`).
- That the confirmation by key could be one of the switched policies. In half a second the log's pacer had not regained its credit, so that policy took 15 cores and 2.3 ms.

## What else `steady-24` pays

With shards and the barrier, it completed 3,900 operations per CPU-second, against 4,930 for the previous release and 4,290 with one shard.
One cause was that each shard searched all partitions for a blocked one, every second and at each map. That took 3% of the samples of 24 lightly loaded nodes, and 10% in an overload. It now searches its own, once for each map.
The log's syncs are the largest remaining part by the costs in [many-processors.md](../measurements/many-processors.md). [light-load.md](light-load.md) lowers them.
