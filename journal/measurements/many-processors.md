# The cost of a write with many processors

## Problem

Removing the timers ([group-commit.md](../design/group-commit.md#choice-no-timers)) halved a write's latency. But 24 nodes with `GOMAXPROCS=8` then took 13.2 to 13.7 cores at the fleet's load,
against 10.2 before and Valkey's 11.3. The target is 1.2 times Valkey's efficiency, or 9.4 cores.

## Method

Repeats of one run differ by 6%, more than most changes gain. So a prototype switched all nodes between variants every 0.4 s of one run, and idle time was read for each interval.
That resolves about 2%. *Quiet* figures are from 24 nodes on an idle 32-core guest. *Shared* ones are from 12 nodes on nine cores of a busy guest. The prototypes were not kept.

The first series ran their variants in a fixed order. The pacer took seconds to resume after an unpaced variant, so the following ones looked fast and expensive. Later series shuffled the order.

## Where the CPU goes

Cores for 25,000 operations/s, shared, from `perf record`. Compaction adds 0.3 once the log has grown.

| | 8 processors | 1 processor | Valkey with two shards, clients with 8 |
|---|---|---|---|
| The Go scheduler | 1.5 | 0.2 | 1.5 |
| Sockets, TLS and decoding | 1.5 | 1.2 | Not separated |
| The log and its syncs | 1.2 | 1.0 | Not separated |
| Owner and voter | 1.0 | 0.7 | |
| All | 5.6 | 3.5 | 4.5 |

A node with 8 processors wakes about 3,000 threads a second, or 4,300 as a voter. The generator causes 2,000, because a thread that finds work wakes another to look for more.
Each wake-up finds cold caches, so the cost follows the number of rounds more than the number of packets. A sync costs about 200 µs, and a packet 33 µs.

## Roofline

With one processor, the 24 nodes take 7.2 to 8.0 cores. Eight add about 1.3 for the generator's own wake-ups; local reads alone take 2.1. So this design needs about 9 cores even if
the library woke no further thread, and Go has no way to make a goroutine runnable without waking one. Valkey's clients pay the same for the scheduler. It gains by batching for 16 ms.

## Options

Each row is one change by itself. Latency is a write's service time at the median.

| Change | Guest | CPU | ms | |
|---|---|---|---|---|
| A precise pause of 1 ms between polls, instead of a poll at any wake-up | Quiet | -11% | +0.4 | Adopted as a period of 1 ms ([pacing.md](../design/pacing.md#one-period)) |
| A blocking `fdatasync` | Quiet; shared | -5%; -4% to +2% | 0; -0.2 | Adopted while processors are idle ([group-commit.md](../design/group-commit.md#blocking-while-processors-are-idle)) |
| No pacing | Shared | +6% | 0 | |
| Syncs at least 1.6 ms apart | Quiet | -8% | +0.8 | |
| Callers poll when they submit, and the timer waits 1.8 ms | Quiet | -15% | +0.6 | |
| The sync loop polls after each sync | Quiet | -2% | -0.4 | On a fast disk it would poll continuously |
| The same, and the timer waits 1.5 ms | Quiet | -9% | 0 | No better than the period once syncs block |
| One goroutine reads, syncs and acknowledges every 1.5 ms | Shared | -10% | +0.9 | |
| The poller sleeps on a thread of its own | Shared | -1% | +0.8 | |
| Only the poller writes to sockets | Quiet | -6% | +0.7 | |
| Proxied writes at 24 nodes | Quiet | 0% | 0 | Fewer packets, but as many rounds |
| A write-ahead ring with `O_DIRECT` and `O_DSYNC`, blocking | Quiet | -7% | 0 | Only 2% beyond a blocking sync, for a second log to recover |
| No sync at all, as an upper bound | Quiet; shared | -5%; -10% | -1.2; -0.3 | |
| A spare never asks itself, so it never syncs promptly | Shared | 0% | 0 | Others' third copies already force no sync |
| Segments prewritten in pages of 4 KB, for smaller folios | Shared | 0% | 0 | |

Every change of timing lies near one curve: a millisecond of latency buys about 13% of the CPU. The target for CPU would need about 5 ms, twice the target for latency.
The two adopted changes took 13.2-13.7 cores to 10.9-12.3, and p99 from 5.8-7.5 ms to 4.4-6.4.

The index of the log now keeps partitions in an array, and spare bits of the hash in each slot. Its lookups had been 12% of the CPU at the peak of three nodes.
The gain was within the noise: 59,000 and 70,000 writes/s on one processor each, against 62,000 and 63,000.

## Each scheduler workaround, removed in turn

Shared. Several figures in a cell are separate runs.

| Removed | Measure | With | Without | |
|---|---|---|---|---|
| The runtime's timer of 100 µs, and a second timer for dense traffic | See above | | | Removed |
| The asynchronous sync, 8 processors | See above | | | Removed while processors are idle |
| The same, 1 processor | Write p50, ms | 1.7 | 3.9 | Kept |
| Its deadline timer, 1 processor | Resume after a crash, s | 0.21, 0.21, 0.18 | 0.25, 0.24, 0.22 | Kept |
| The poller's yield, 8 and 1 processors | The same | 0.26, 0.27; 0.25, 0.24 | 0.32, 0.30; 0.27, 0.27 | Kept |
| Raw system calls | One caller's p50, ms | 0.62 | 0.73 | Kept |
| Shared flushes (quiet) | Thousand packets/s at 400,000 operations/s | 265 | 308 | Kept |
| Their yield, 1 processor, `memory` | Thousand writes/s of 48 callers | 64, 44, 38 | 36, 39, 48 | Kept, but unproven: no difference with `disk` or 8 processors |
| Compaction's throttle, 1 processor | Write p99, ms | 5.4, 6.5, 5.1 | 6.5, 9.2, 6.5 | Kept; no gain with 8 |
| Substitute ticks, 1 processor | False expulsions in a burst of 30 times the load | 0, 0, 0 | 0, 0, 0 | Kept for the late renewals in [overload.md](../design/overload.md#false-expulsions) |

The handshake's yield was not measured again.

## Wrong guesses

- That syncs were the regression. With `memory` durability the same load took 10.7 cores.
- That a stricter trial in the pacer would help callers that wait for each reply. 48 of them completed 19,000 to 20,000 writes/s with it, and 17,000 to 20,000 without.

Commit 670329c has the prototypes, as patches under `journal/prototypes`.
