# The third release against the second, on one machine

The [manual](../../docs/performance.md) has one commit's figures. This entry compares them with the second release, `d015576`, and keeps every sample.

## Result

The two binaries took turns, three times, on an otherwise idle guest of 32 AMD EPYC cores. Both ran `scripts/bench-figures BINARY CASE... --runs 1` with the script and the workloads of `91d0bc2`.
The cases `faults`, `small`, `redis` and `peaks` had a second guest, whose host withheld up to 7 cores, so their ranges are wide.
The samples are in [reports/samples-d015576.txt](reports/samples-d015576.txt) and [reports/samples-91d0bc2.txt](reports/samples-91d0bc2.txt).

| Figure | Case | `d015576` | `91d0bc2` |
|---|---|---|---|
| Steady load, cores | `steady/roamkv` | 11 (10 to 12) | 9.0 (8.9 to 9.1) |
| Its write p99, ms | `steady/roamkv` | 5.9 (5.4 to 6.1) | 11 |
| Memory of a node with 25,000 records, MB | `costs/go` | 114 (113 to 114) | 171 (171 to 173) |
| Its disk, MB | `costs/go` | 108 | 125 (125 to 126) |
| Steady load through the Redis protocol, cores | `costs/resp` | 17 (16 to 18) | 14 (14 to 15) |
| Its write p99, ms | `costs/resp` | 6.9 (6.6 to 7.4) | 12 |
| Records of 100 KiB, cores | `costs/large` | 5.0 (4.9 to 5.1) | 5.5 |
| Their write p99, ms | `costs/large` | 5.2 (5.1 to 6.0) | 6.0 (5.6 to 6.2) |
| 3 saturated nodes, writes/s | `small/three` | 187,000 (158,000 to 195,000) | 170,000 (146,000 to 183,000) |
| 12 on 12 cores | `sizes/12` | 251,000 (237,000 to 267,000) | 246,000 (217,000 to 254,000) |
| 96 on 12 cores | `sizes/96` | 62,500 (55,000 to 66,100) | 163,000 (136,000 to 171,000) |
| 240 processes, write p99, ms | `sizes/240` | 1,820 (1,300 to 5,230) | 1,480 (384 to 1,690) |
| Their time to resume after a kill, s | `sizes/240` | 5.4 (3.9 to 6.5) | 1.9 (1.6 to 3.2) |
| 24 nodes, time to resume after a kill, s | `faults/voter` | 0.29 (0.20 to 0.32) | 0.29 (0.26 to 0.35) |
| After the loss of a zone, s | `faults/zone` | 1.9 (1.5 to 2.3) | 2.6 (2.0 to 3.0) |
| Storm, takeovers/s | `overload/storm` | 142,000 (141,000 to 143,000) | 127,000 (118,000 to 129,000) |
| p99 of the other devices, ms | `overload/storm` | 51 (42 to 52) | 75 (72 to 83) |
| Burst, operations/s | `overload/burst` | 266,000 (263,000 to 267,000) | 221,000 (211,000 to 236,000) |
| One sequential caller, 3 nodes, p50, ms | `small/go` | 0.50 (0.42 to 0.50) | 0.52 (0.44 to 0.54) |
| 24 nodes | `small/go-24` | 1.0 (1.0 to 1.1) | 1.0 (1.0 to 1.1) |
| The hot record, p99, ms | `small/hot` | 6.9 (6.8 to 8.0) | 7.9 (6.3 to 8.2) |
| Pipelined `SET`, thousand a second | `redis/both` | 63 (57 to 64) | 56 (51 to 57) |
| Pipelined `GET` | `redis/both` | 797 (779 to 886) | 870 (737 to 928) |

No run had a violation. One run of 96 nodes at `91d0bc2` had a false expulsion, whose cause was not traced.

| Target | Result | Verdict |
|---|---|---|
| 1.5 times Valkey's efficiency, with a write p99 under 10 ms | 1.23 times. The p99 is 9.8 ms from the call, and 10.9 ms from the scheduled time | Missed |
| 96 nodes write 0.85 times as much as 12 | 0.66, from 0.25 | Missed |
| 240 processes have a p99 of 50 ms, and resume in 1.5 s | 1.5 s and 1.9 s. They keep 25 to 27 of the 32 cores busy | Missed |

## What became worse

- **A zone's loss takes about 0.6 s longer,** in each pair. At `dcd55ca`, its mean takeover waited 850 to 1,030 ms for a slot, 160 to 190 ms for its load, and 25 to 29 ms for its commit.
  A third of all logs are recovered meanwhile, but no run separated their share.
- **The storm completes 11% fewer takeovers.** A dirty record is flushed before its handover (L5), which is the probable cause.
- **The burst completes 17% fewer operations, three saturated nodes 9% fewer, and pipelined `SET` 11% fewer.** Those clusters have no logs, and the cause was not traced.
- **Records of 100 KiB take 10% more CPU,** although their writes are direct.
- **A write's p99 is 5 ms higher, and a node needs 58 MB more.** [The costs of the owner log](owner-log-costs.md) explains both.

## Backups

`cf213b2` and `d015576` took turns on six cores of a busy machine, with `roamkv dev` and 300,000 records of 1 KiB. The times are in seconds.

| | `d015576` | `cf213b2` |
|---|---|---|
| Import | 19.5, 20.2, 26.6 | 20.0, 25.4, 27.8 |
| Backup | 5.9, 5.8, 6.7 | 5.2, 9.4, 6.7 |
| Restore | 19.8, 18.7, 25.4 | 17.8, 22.4, 23.8 |

## Earlier series

These ran on the same kind of guest, before the last changes. Each pair is `d015576`, and then the later commit.

| Commit | Case | Figures |
|---|---|---|
| `39c0755`, one run | `steady/roamkv` | 11.8 and 8.7 cores; write p99 6.9 and 11.8 ms |
| | `costs/go` | 11.3 and 8.8 cores; 114 and 172 MB resident; 108 and 124 MB of disk |
| | `costs/resp`, `costs/large` | 16.1 and 13.8 cores; 5.5 and 5.5 |
| | `faults/voter`, `faults/freeze` | Resumed after 0.28 and 0.36 s; 0.61 and 0.60 s |
| | `faults/zone` | 2.6 s, for the later commit alone |
| | `overload/storm`, `overload/burst` | 132 and 124 thousand a second; 255 and 218 |
| | `small/three`, `small/hot` | 163 and 181 thousand writes/s; p99 7.9 and 6.9 ms |
| `dcd55ca`, three runs | `faults/voter` | 0.27, 0.31, 0.18 s and 0.28, 0.27, 0.22 s |
| | `faults/zone` | 2.50, 1.53, 1.55 s and 2.45, 2.48, 2.13 s. The host withheld 4.4 cores in the first run |
| `dcd55ca`, one run | `sizes/12`, `sizes/96` | 233 and 235 thousand writes/s; 65 and 150 |
| | `sizes/240` | Write p99 3.0 and 2.7 s; resumed after 6.8 and 4.4 s |
| `46cd6d4` alone, medians of three | `steady`, `sizes` | 9.4 cores; 239 and 137 thousand writes/s at 12 and 96 nodes; at 240, a write p99 of 0.92 s and 1.7 s to resume. The runs of `sizes` had two false expulsions |
