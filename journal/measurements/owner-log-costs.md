# What the owner log costs, and what it replaces

[The owner log](../design/owner-log.md) was built for many small writes on 240 nodes. This entry checks the other loads, the availability, and the older mechanisms beside it.

## Method

`1cbd7ba` against `d015576`, on an otherwise idle guest of 32 AMD EPYC cores with one disk. Each cell has three alternating runs, in order. Throwaway switches turned single mechanisms off.
The host withheld much of the CPU during parts of the second round. No run had a violation, a false expulsion or an unfinished operation.

Each load is `scripts/bench-variant BINARY workloads/NAME.json FIELDS`:

| Load | Name and fields | Cores |
|---|---|---|
| Sequential | `write-peak-3 closed_loop_callers=1 records=3000 duration_s=2`, and with `nodes=24 nodes_per_zone=8` | 32 |
| Hot | `hot-peak-50 duration_s=3`, with 7,000 increments/s | 32 |
| Crash | `crash-24 duration_s=6.1`, with the kill at 4 s and the restart 1 s later | 32 |
| Three nodes | `write-peak-3 duration_s=3` | 16, both builds at once |
| Redis | `steady-24 records=48000 duration_s=4 --interface=resp` | The same |
| Large | `steady-24 records=2400 duration_s=4 ops_per_s=4000 moves_per_s=160 churn_per_s=8`, with records of 100 KiB | The same |
| Steady | `steady-24 records=72000 duration_s=5`. At 12 nodes, half the load on 60,000 records | 12. At 12 nodes, both variants at once |
| Peak | `write-peak-3 nodes=24 nodes_per_zone=8 records=72000 closed_loop_callers=6144 duration_s=3` | 12 |
| Burst | Steady, with six times the load for 3 s, while one voter has half of its CPU | 12, both builds at once |

## Costs

Three nodes have no logs. All other rows have them.

| Load | Figure | `d015576` | `1cbd7ba` |
|---|---|---|---|
| Three nodes | Thousand writes/s | 165, 101, 173 | 156, 87, 166 |
| Sequential, 3 nodes | Writes/s | 2,025, 2,034, 1,964 | 1,991, 1,954, 1,788 |
| | p99, ms | 1.04, 1.04, 1.04 | 1.05, 1.04, 1.11 |
| Sequential, 24 nodes | Writes/s | 938, 930, 932 | 916, 922, 914 |
| | p99, ms | 2.13, 2.11, 2.09 | 2.13, 2.13, 2.16 |
| Redis | Cores | 11.0, 4.1, 10.1 | 9.2, 4.1, 8.5 |
| | Write p50, ms | 5.3, 55, 5.3 | 8.6, 45, 8.5 |
| | Write p99, ms | 13, 165, 15 | 25, 223, 25 |
| Large | Cores | 4.7, 1.4, 4.7 | 4.6, 1.3, 4.2 |
| | Write p99, ms | 16, 72, 13 | 15, 72, 14 |
| Hot | p99, ms | 7.1, 6.7, 7.2 | 6.5, 6.6, 7.1 |
| | Operations per CPU-second | 1,896, 1,940, 2,031 | 1,765, 1,950, 1,927 |
| Crash | Last device resumes, s | 0.32, 0.28, 0.27 | 0.34, 0.49, 0.33 |
| | p99 of the other devices, ms | 51, 21, 26 | 66, 141, 47 |
| Before the crash | Resident MB of a node | 108, 108, 108 | 163, 162, 160 |
| | Disk MB of a node | 105, 106, 106 | 126, 124, 126 |
| | Write p50, ms | 2.2, 2.2, 2.2 | 5.3, 5.7, 5.3 |
| | Cores | 9.1, 8.3, 8.3 | 7.6, 6.1, 7.6 |
| Peak | Thousand writes/s | 224, 179, 206 | 221, 187, 225 |
| Burst | Thousand operations/s | 239, 246, 243 | 196, 221, 214 |

What remains, with causes that are reasoned and not traced:

- **3 ms on a write,** which is the batch interval, and buys the CPU.
- **60 ms to resume, and a longer tail for other devices.** Grants wait for the tail, and the two partners' writes for a stall.
- **12% of the goodput beside a slow node** in an overload, since it delays its partners' batches too.
- **26 MB a node with 3,000 records, and 54 MB with 25,000.** Holders keep their copies in memory, a dirty record keeps its flushed value, and the garbage collector doubles both.
- **5% of three nodes' peak,** which has nothing to do with logs.

Pipelined commands against one node (`scripts/bench-redis`) were not measured.

## Fixed on the way

| Gap | Before | Cause | Fix |
|---|---|---|---|
| All loads, even without logs | Steady without logs: 10.1, 10.0 and 9.9 cores against 8.4, 8.5 and 7.6. Hot: 1,100 operations per CPU-second | Nearly every wake-up read the [raw clock](../design/clock-rates.md) with an ordinary system call, which woke Go's monitor thread | A raw system call. An idle node went from 1,230 context switches a second to 428, and from 33 ms of CPU to 22. Steady with logs went from 7.0, 6.7 and 6.1 cores to 5.1, 5.1 and 5.3, though with another run beside the former |
| Large | 6.2 cores, p99 110 to 147 ms and 140 MB, against 5.5 cores, 16 to 49 ms and 78 MB, both before that fix | Every value went to three holders and then to three voters | Records above 32 KiB are direct (L2). The limit was 256 KiB |
| Sequential, with logs forced on three nodes and a disk that other work shared | 736, 682 and 524 writes/s against 825, 950 and 810; p99 4.3 to 7.6 ms against 2.3 to 3.0 | A batch of one write waits for the slowest of three syncs, and is flushed as well | Lone writes are direct (L2) |

The last fix shows nothing on the idle machine at 24 nodes: 876, 1,286 and 848 writes/s without it, and 877, 856 and 906 with it. Together with the 32 KiB it takes the hot record's p99 from 8.0 ms to 6.6.
It stays because a sequential caller then takes the same path as before, however uneven the disks are.

Wrong guesses:

- The CPU profile showed the clock as 4%. The monitor thread is in no profile, and the clue was that the samples covered 65% of the process's CPU instead of 75%.
- Two runs on different cores of one machine are not independent. One seemed to show that lone writes raised the hot record's p99 to 110 ms, but it had run beside the large records.
  Another showed 25% more peak writes without the spare, but it had run alone.
- Logs do not help a small cluster. Forced on three saturated nodes, they served 67, 65 and 64 thousand writes/s instead of 100, 100 and 95: each write is stored twice, and those links batch already.

## Older mechanisms

| Figure | As built | Every node a voter | No spare |
|---|---|---|---|
| Steady with logs, cores | 5.1, 5.1, 5.3 | 5.6, 5.6, 5.6 | 5.5, 5.7, 5.4 |
| Its write p99, ms | 11.5, 23.6, 11.9 | 15.1, 17.6, 17.0 | 11.6, 13.4, 11.7 |
| Peak with logs, thousand writes/s | 221, 187, 225 | 243, 213, 246 | 217, 208, 221 |
| Its largest process, MB | 132, 125, 130 | 205, 173, 212 | 133, 125, 118 |
| Steady at 12 nodes without logs, cores | 3.6, 3.7, 3.8 | | 4.1, 4.2, 4.2 |
| The same at `96e4329`, beside other runs | 4.8, 4.8, 5.0 | 5.6, 5.6, 5.6 | 5.2, 5.1, 5.2 |

- **The [voter subset](../design/voter-subset.md) stays.** It saves 9% of the steady CPU with logs and 14% without, and triples need it. With logs it costs 9% of the peak.
- **The [spare](../design/write-path.md) stays.** It saves 7% with logs and 12% without.
- **The flag of an overloaded voter (the former B10) is gone.** At 12 nodes with logs, two weak voters and a crash in a burst, the last device resumed after 11.4, 3.5, 3.0, 5.3, 2.9 and 3.3 s with it,
  and 10.6, 4.8, 3.0, 6.8, 3.3 and 3.8 s without. It was not measured again without logs. `bc6133b` is the last commit that has it.
- **[Proxied writes](../design/proxied-writes.md) are gone,** except that voters serve them during a roll from `d015576`. `8bfcde5` is the last commit that sends them.

## Two holders or three

`TestManualHasSharesOfBlockingFailures` enumerates failures on the planner's maps. The cells are the share of the combinations that block a log, at 240 nodes in 12 zones.
The first column is for comparison: the share that block a partition, with or without logs, and in parentheses the keys that then wait.

| Failure | A partition | Three holders | Two holders |
|---|---|---|---|
| One node, or one zone | None | None | None |
| Two nodes | 0.42% (2.5%) | None | 0.42% |
| Three nodes | 1.3% (2.5%) | 0.0035% | 1.3% |
| One zone and one node | 9.1% (2.5%) | None | 9.1% |
| All, and one node stays down | 50% (2.5%) | None | 100% |
| All, and two stay down | 75% (3.3%) | 0.84% | 100% |
| All, and one zone stays down | 100% (25%) | None | 100% |

In the last three rows a blocked log stops every key. So with two holders, any node that stayed down would stop the cluster until an operator declared its disk lost.

## What the fault suite found

- Without a lease, a write waits for a confirmation, and that went to the voters. If two were down, the key stayed blocked although the log worked. A short stall of the log did the same to reads.
  Such confirmations now go in a batch, and a late batch may still answer them.
- A test declared two holders lost that were also two voters of one partition, and the history check reported the lost writes. The manual allows that loss, so the test now declares at most one voter.
- Direct lone writes took the light load of the log's scenarios out of the logs: a node logged 3 entries in 1.5 s. Their build now logs every write, and they wait for dirty records.
