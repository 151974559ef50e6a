# The fifth release against the fourth and the baseline, on one machine

The [manual](../../docs/performance.md) has this release's figures. This entry compares them with v0.4.0, `596ef666`, and with [the baseline](baseline.md), and sets them against their targets.

## Method

The binaries took turns, three times, on otherwise idle guests of 32 AMD EPYC cores. Both ran `scripts/bench-figures BINARY CASE... --runs 1` with this release's script and workloads.
No run is left out. The hosts withheld up to 11 cores, and the second guest's speed varied by a half even without steal time, so compare within a row.
The samples, with each run's steal time, are in [reports/](reports): `samples-596ef666.txt`, `samples-ba06e184.txt`, `samples-1b24de03.txt` and `samples-73fe86a8.txt`. Cells are medians and ranges.

## Against v0.4.0

| Figure | Case | `596ef666` | `ba06e184` | Target |
|---|---|---|---|---|
| One node on 10 cores, writes/s | `saturated/10` | 60,600 (43,700 to 72,600) | 315,000 (251,000 to 332,000) | Five times: met at the median. The pairs gave 7.2, 5.5 and 3.5 |
| On 16 cores | `saturated/16` | 55,500 (48,400 to 67,900) | 337,000 (268,000 to 361,000) | Still rising: by only 7% to 9% |
| Three nodes, writes/s | `saturated/writes` | 142,000 (141,000 to 160,000) | 290,000 (258,000 to 307,000) | |
| CPU for each, µs | | 64 (56 to 65) | 52 (48 to 57) | Half: missed |
| Three nodes, takeovers/s | `saturated/takeovers` | 35,200 (25,900 to 36,500) | All 70,000 | |
| CPU for each, µs | | 256 (241 to 491) | 151 (132 to 154) | Half: missed |
| Six nodes at 250,000 operations/s, p99, ms | `dense-peak/roamkv` | Completes 94,000/s, with 303,000 unfinished. Two runs were stopped after 130 s | 142 (106 to 277) | 50: missed |
| Operations per CPU-second there | | 4,740 | 11,800 (11,600 to 12,200) | Twice Valkey's 10,400, which falls behind: missed |
| Peak of 24 nodes, operations/s | `peaks/roamkv-operations` | 400,000 (300,000 to 400,000) | 500,000 (400,000 to 500,000) | Twice: missed |
| Takeovers/s | `peaks/roamkv-takeovers` | 100,000 | 100,000 | Twice: missed |
| Pipelined `GET`, as a share of Valkey's rate | `redis` | 0.09 (0.09 to 0.11) | 0.59 (0.59 to 0.68) | 0.9: missed |
| Pipelined `SET`, thousands/s | `redis` | 62 (49 to 63) | 87 (79 to 89) | |
| `steady-24`, a read's p50, ms | `steady/roamkv` | 4.5 (4.5 to 5.7) | 2.2 | 2: missed |
| Its cores | | 10.3 (10.1 to 10.9) | 10.3 (9.8 to 10.4) | At most 8% more: met |
| Its operations per CPU-second | | 5,230 (4,300 to 5,330) | 4,880 (4,850 to 5,060) | 1.5 times Valkey's 5,070, and no fewer than before: missed |

At `73fe86a8`, which [collapses small heaps to huge pages](../../docs/memory.md), `steady-24` was timed again on another guest. It took 10.1 cores (9.6 to 10.2) against 10.0 (9.8 to 11.0).
It did 5,020 operations per CPU-second (4,950 to 5,270) against 5,410 (4,940 to 5,510), and Valkey did 5,020. The latencies had not changed.

### What got worse

| Figure | Case | `596ef666` | `ba06e184` |
|---|---|---|---|
| `steady-24`, a write's p99, ms | `steady/roamkv` | 11 (11 to 17) | 15 |
| One sequential writer, writes/s | `small/go` | 1,980 (1,950 to 1,990) | 1,510 (1,180 to 1,550) |
| Records of 100 KiB, cores | `costs/large` | 6.1 (5.7 to 6.1) | 7.5 and 8.2; 5.2 with 7.8 cores withheld |
| Half `GET`, 8 in a pipeline, thousands/s | `redis` | 27 (23 to 28) | 22 (20 to 23) |
| The same per CPU-second | `redis` | 15 (12 to 17) | 8.5 (8.0 to 9.9) |

A write now waits for the third voter's sync. The causes of the other rows were not profiled.
Four more figures are worse than those that v0.4.0 published, from another guest. A node with 25,000 records has 253 MB of memory against 174, and 189 MB of disk against 124. After a kill, the others' p99 is 89 ms against 58, and in the storm it is 310 ms against 107.

### Slow nodes

| Figure | Case | `596ef666` | `1b24de03` |
|---|---|---|---|
| Pauses of 250 ms: the longest write, ms | `slow/pauses` | 296 (283 to 298) | 273 (272 to 274) |
| Syncs of 400 ms: the longest write, ms | `slow/disk` | 27 (24 to 32) | 188 (181 to 193) |
| The others' p99 there, ms | `slow/disk` | 7.1 (6.5 to 9.2) | 9.3 (9.0 to 10) |
| A kill beside a node with 1 Mbit/s: all write again, s | `slow/link` | 0.36 (0.32 to 0.38) | 0.35 (0.29 to 0.37) |

A pause should delay no write by more than its own length. The longest took 23 ms more than the pause, where a write's p99 without one is 15 ms. No spare hides a slow disk any more, so some writes wait until its voter is replaced.

One run each of `laptop`, `faults-24` and `stalls-12` at `1b24de03` had no violation, false expulsion, lost handle or unfinished operation.

## Dense nodes

Cells are the three runs at `73fe86a8`, with at most 0.1 cores withheld. None had a violation, a false expulsion or a lost handle, and only the overload left operations unfinished.

| Figure | Runs | Target |
|---|---|---|
| `dense-6`: 99% write again, s | 12.9, 7.7, 7.5 | 5: missed |
| Its backlog is gone after the peak, s | 6.9, 1.7, 1.4 | 3: met in two runs |
| `dense-zone-loss-6`: all write again, s | 12.0, 12.9, 16.4 | 40: met |
| `dense-pause-6`: all write again after the pause's end, s | 11.5, 6.1, 7.2 | 5: missed |
| `dense-drain-6`: p99 outside its events, ms | 75, 36, 38 | |
| During the status poll | 16, 10, 12 | Twice that: met |
| During the drain | 90, 102, 71 | Twice that: met in two runs |
| `dense-restart-3`: ready, s | 6.8, 7.0, 7.1 | 20: met |
| `dense-offline-6`: p99 of a first takeover, ms | 39, 19, 20 | 50: met |
| `dense-overload-3`: goodput, thousands/s | 160, 215, 247 | 90% of the peak: missed |
| Its unfinished operations, millions | 5.8, 5.3, 4.2 | Recovery within 3 s: missed |

**The overload does not end with its burst.** Three more runs of `scripts/bench-variant` show the completed operations of each second, in thousands. The load is 62,500/s, and 25 times that in the seconds marked in bold.

| Goodput | Unfinished | Timeline |
|---|---|---|
| 139,000 | 6.9 million | 63 62 62 62 **227 156 205 100 5** 4 0 1 8 0 0 0 0 0 0 2 |
| 202,000 | 4.6 million | 63 62 62 62 **397 200 255 78 79** 46 51 23 124 27 95 130 35 113 85 37 |
| 188,000 | 5.6 million | 63 62 62 62 **368 222 247 80 21** 60 108 19 10 13 25 136 64 13 11 31 |

The burst leaves about 7 million operations, which even the first second's rate would need 17 s or more for. But the rate falls to a fraction of that, and in the first run to nearly zero, with 4 to 16 cores busy. The cause was not traced.
Each call has a deadline of 1 s, so the [longer default timeout](../design/timeouts-in-overload.md) does not apply.

## Against the baseline

Each binary ran `roamkv bench --gomaxprocs=8` on the baseline's `crash-24.json`, with 120,000 records for 12 s, a kill of node 11 at 8 s, and reconnects within 50 ms. Cells are the three alternating runs, which had no violation or false expulsion.

| Figure | `5890282` | `db85342d` |
|---|---|---|
| All devices write again, s | 0.59, 0.59, 0.59 | 0.085, 0.083, 0.086 |
| p99 of the others meanwhile, ms | 36, 26, 29 | 18, 17, 18 |
| Operations per CPU-second | 2,400, 2,460, 2,410 | 4,080, 4,730, 4,750 |
| A write's latency, p50, ms | 3.8, 3.1, 3.3 | 8.7, 8.1, 8.1 |
| Its p99 | 10, 7.4, 8.0 | 20, 15, 15 |
| Memory of a node, MB | 67, 66, 66 | 128, 134, 129 |

## The change feed

| Reader | Lag, p50, s | p99 | Highest | Added CPU |
|---|---|---|---|---|
| `roamkv changes` | 1.01, 0.98, 1.04 | 1.80, 1.81, 1.78 | 2.06, 2.00, 1.97 | 6.2%, 10.3%, 9.9% |
| `backup --follow` | 1.74, 1.81 | 4.68, 5.05 | 4.82, 5.21 | 22.7%, 24.3% |

The targets are a lag of 3 s and 15% of CPU, which the feed meets and the backup misses. A guess that was not checked: with only 120,000 records, the changes reach four times the full backup after about 20 s, so the measured period includes a second one.
A first series measured nothing, because its full backups had not ended within its 12 s.
The cost without a reader was not measured, since the feed cannot be turned off.
