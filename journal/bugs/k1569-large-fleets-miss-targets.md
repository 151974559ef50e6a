# K1569: large fleets miss their targets in bursts and after a lost rack

State: open

- **Found by** models, in measurements of 581ae35d.
- **Symptom.** In a fourfold burst at 240 nodes, the others' p99 was 4 to 5 s, against 0.56 s in v0.3.0, and all devices resumed 2.7 to 8.5 s after a crash. Among 1,000, 20 lost nodes took 16 s, and an earlier run collapsed with 926,000 unfinished operations. See the [runs](../measurements/fleets-fifth-release.md).
- **Now.** In one run of `fleet-burst-crash` with [D13](../design/slow-holders.md), the others' p99 in the burst was 0.47 s. 99% of the devices resumed in 1.6 s, but all only in 5.6 s, against a target of 5 s. With every node a voter, the p99 on the same machines was 4.8 s. [Among 1,000 nodes](../measurements/dense-fleet-sixth-release.md#1000-nodes), 99% resumed 3.5 s after the loss of a rack, and the last after 23 s, on a machine that lost 68% of its time.
- **Test.** None. It is a target of speed. The workloads `fleet-events`, `fleet-burst-crash` and `growth-crashes-1000` show it.

## The burst

The fleet needed 160 cores where v0.3.0 needed 133, and its median write took 55 ms instead of 35. The p99 is that of the few machines which this saturates, since two of 120 have 1.7% of the calls.
Each of them probably also delayed its partners, whose reads and writes now wait for every holder of their logs. D13 ends that.

`fleet-events` without events, cut to 48 nodes, 600,000 records and 200,000 operations/s, ran three times in turn on one guest of 32 cores, whose host was busy. Figures are µs for each operation, and the parts are medians of the profiles.

| | v0.3.0 | 0f3190e7 | With `lease_reads` |
|---|---|---|---|
| All | 99, 98, 105 | 115, 140, 115 | 105, 110, 106 |
| The transport, with its system calls | 23.5 | 28.2 | 24.2 |
| The read barrier | | 2.6 | |
| `core` and `node`, which have the shards' queues | 8.0 | 12.6 | 10.9 |
| Collapses to huge pages | | 2.6 | 3.0 |
| The owner, its log and replication | 25.0 | 27.1 | 24.0 |
| The collector | 2.3 | 1.3 | 1.2 |

The run of 140 µs fell behind, to 170,000 operations/s and a write's p99 of 5.8 s. Its logs were not kept, so its cause is unknown. No run had a violation or an unfinished operation.

So over half of the growth is the price of [confirmed reads](k4-stale-read-after-stopped-clocks.md), and not of the third copy. The collapses are paid once, about 0.5 s for each node, and yield on a saturated one. Neither was changed.

## The rack

Half of the devices resumed in 2.1 s. The last eight nodes were those of one machine, which lost only 8% to the hypervisor, and whose calls waited for seconds in every stage. No logs were kept, so what follows is from the code, and **unconfirmed**.

| Cause | Change |
|---|---|
| The 82 new homes were the first members with the fewest partitions, and so had consecutive incarnations. A machine's nodes join together, so it could get eight, and each of those 980 reports | Above 125 members, a hash breaks ties (M4) |
| A report that was unacknowledged after 2 s was repeated on the bulk lane. Every member then dialled each late home: 7,800 handshakes for such a machine, or 8 to 16 CPU-seconds. An earlier run, whose rebuilds all ended within 1.6 s, took 3.4 s | No such repetition above 125 members (O8) |
| A holder of a lost log sends a page to each of 980 homes from each shard, and repeated them all every second while it was late itself | Only after a marker (L9) |

**Wrong guess:** the installation of maps. In the simulator's 1,000 nodes it is half of all work, but only about 3 ms for a node and a map. It is [cheaper now](../design/map-installation.md). The leader's ticks took under 2% there.
