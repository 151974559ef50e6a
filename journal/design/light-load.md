# The CPU of a lightly loaded cluster

**Problem.** With replica sets, [shards](shards.md) and the [read barrier](read-barrier.md), `steady-24` took 12.1 cores, against 10.6 for the previous release.
In a profile of 24 nodes at a fifth of that load, the holder's loop had 18% of the samples, socket writes 14%, the scheduler 13% and the data tick 5%.
Each holder synced up to three times in an interval, because the batches of three partners arrived at unrelated times.

## Options

A prototype switched all nodes between the variants every 0.5 s, on an idle 32-core guest with 8 processors for each node. Cores are the means of three runs of 41 s.
The p99 is the median over intervals of 0.1 s, of all operations.

| Batch interval, ms | Shared syncs | Read requests only with polls | Further change | Cores | Change | p99, ms |
|---|---|---|---|---|---|---|
| 5 | | | | 12.4, 12.0, 12.0 | | 11.5 |
| 8 | | | | 12.0, 10.8, 11.1 | -7% | 14.2 |
| 10 | | | | 11.3, 10.5, 10.9 | -10% | 16.3 |
| 5 | Yes | | | 12.2, 11.1, 11.4 | -5% | 12.1 |
| 5 | | Yes | | 12.4, 11.4, 11.7 | -2% | 11.5 |
| 8 | Yes | | | 11.4, 10.4, 10.7 | -11% | 14.7 |
| 8 | Yes | | The poller yields from 64 frames instead of 12 | 11.2, 10.2, 10.7 | -12% | 14.7 |
| 8 | Yes | | Background syncs every 200 ms instead of 50 | 11.2, 10.3, 10.6 | -12% | 14.7 |
| **8** | **Yes** | **Yes** | | 10.6, 10.1, 10.5 | -14% | 14.7 |
| 8 | Yes | Yes | Only the poller writes to sockets | 10.7, 9.7, 10.3 | -16% | 15.7 |
| 8 | Yes | Yes | The same, with polls 0.7 ms apart | 11.6, 10.7, 11.3 | -8% | 14.7 |
| 10 | Yes | Yes | Only the poller writes to sockets | 10.4, 9.7, 9.9 | -18% | 17.8 |

The further changes gain no more than the noise, and 10 ms leaves a write's p99 too near its limit of 20 ms. With `memory` durability a batch costs no sync, so its interval stays 5 ms.

## Shared syncs

A batch that waits for its interval leaves up to half of one early when a partner's arrives, and the holder delays its sync by up to 2.5 ms for the logs in use. No clocks need to agree.
The holder delays only while both its log and its transport pace, so a cluster with few callers never waits. Few callers on one node do wait if its partners are busy.

If an early batch moved the next one by its whole lead, distant partners could advance each other in turn, and double their rate. If it did not move it at all, three partners never met (`TestBatchesOfPartnersLeaveTogether`).
A quarter of the lead converges, and raises the rate by at most a seventh.

## Result

Three alternating runs each on the idle guest, without switching. `steady-24` has 120,000 records and lasts 15 s.

| `steady-24` | Previous release | With the three changes |
|---|---|---|
| Operations per CPU-second | 4,621, 4,578, 5,004 | 4,343, 4,465, 4,700 |
| A read's p50, ms | 5.7, 5.8, 5.5 | 3.3, 3.1, 3.1 |
| The same inside the library | 4.8, 5.0, 4.6 | 2.3, 2.2, 2.2 |
| A write's p99, ms | 11.9, 12.0, 11.3 | 15.9, 15.2, 15.0 |

| 24 nodes of two processors in closed loop, thousand writes/s | Previous release, on another guest | Before the changes | After |
|---|---|---|---|
| 3,072 callers | 268, 253, 258 | 216, 240, 224 | 259, 243, 248 |
| 12,288 callers | | 323, 342, 348 | 348, 311, 340 |

The hypervisor withheld up to 3 cores in the last two columns, more of them before the changes. So they show no loss, but prove no gain.

## What remains

- **The previous release still does 3% to 6% more for each CPU-second.** The last row of the options gained another 4%, for 3 ms of the p99.
- **A read's p50 stays above 2 ms.** Polls 0.7 ms apart cost 9% more CPU.
- **1.5 times Valkey's operations per CPU-second** would be 6.8 cores. The [roofline](../measurements/many-processors.md#roofline) with 8 processors is about 9.
- **One sequential caller** has the same path in the profiles of both releases. The owner's own sync runs beside the other two, and the write waits for the slowest of three instead of two. It was also [paced by mistake](pacing.md#one-sequential-caller-is-not-paced).

## A second search

Nine nodes with 8 processors each and `steady-24`'s load for each node ran on six cores of a busy guest, with a patch that gives nine members owner logs.
In three alternating runs of 20 s, 596ef666 did 6,277, 6,505 and 6,214 operations per CPU-second, and this release 6,055, 6,143 and 6,266. With [huge pages for small heaps](huge-pages.md#small-heaps-in-a-steady-load) it did 6,489, 6,179 and 6,146.
Such runs cannot resolve a few percent, so the other changes were switched within a run, every 250 ms.

| Percent of the samples | 596ef666 | This release |
|---|---|---|
| The poller | 32 | 37 |
| The callers | 18 | 20 |
| The Go scheduler | 19 | 19 |
| The loops that sync | 15 | 8 |
| The data tick | 4 | 5 |

| Change | CPU | A read's mean, ms | |
|---|---|---|---|
| None | | 2.3 | The standard error is 0.6% |
| Polls 1.5 ms apart | -2.8% | 2.6 | Not adopted: the target for reads is missed too |
| Polls 2 ms apart | -5.7% | 3.9 | Likewise |
| The poller sets no deadline, and yields from 128 frames | -1.0% | 2.3 | |
| That, and only the poller sends batches and writes to sockets | -1.3% | 2.3 | |
| One read request in flight to a witness; requests 2 ms apart | -1.5%; -1.6% | +0.1; +0.4 | In a run with a standard error of 1.7% |
| One shard instead of four | -3% and -7% | | Two pairs of separate runs |

**The shards are most of the remaining cost.** Each sends its own append in every round, and has its own tick and its own cold tables. No single function accounts for it. Their count is fixed at the start, and a dense node needs four.

Several runs of this release had a p99 of 70 ms to 1.6 s, and none of the five of 596ef666. The disk and the host were shared, and the cause was not traced.
