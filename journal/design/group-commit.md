# Pacing of group commit

## Problem

An fsync and the wake-ups around it cost more CPU than the rest of a write. A voter that syncs as soon as anything is unsynced has
the lowest latency, but on a fast disk it then syncs almost once per write.

## Options

The sync loop starts an fsync at once if the previous one began at least an interval ago, and otherwise waits out the interval. So a
lone write never waits. 

Three nodes in one process with `GOMAXPROCS=4`, TLS on loopback, one shared virtual disk, 3,000 open-loop writes/s of 1 KB for 3 s.
The machine (AMD EPYC, KVM) had a load average of about 10 from other work. CPU includes all three nodes and the load generator.
Each row shows three runs, which alternated between the rows.

| Interval | CPU µs per write | Fsyncs per write | p50 ms | p99 ms |
|---|---|---|---|---|
| 0 | 601, 663, 666 | 2.52, 2.45, 2.41 | 0.63, 0.71, 0.68 | 4.4, 2.1, 3.5 |
| 1 ms | 363, 323, 517 | 0.61, 0.60, 0.72 | 2.0, 2.0, 1.9 | 4.9, 4.3, 5.2 |
| 2 ms | 337, 312, 333 | 0.42, 0.44, 0.42 | 2.5, 2.3, 2.4 | 7.8, 5.3, 6.1 |
| 4 ms | 292, 278, 279 | 0.23, 0.23, 0.23 | 3.5, 3.4, 3.4 | 8.1, 5.9, 5.9 |

1 ms gives most of the saving, and is the longest interval whose p99 is near the 5 ms target for a write.

## What was unexpected

At 1 ms each node synced about 600 times a second, not 1,000, and the median rose by 1.3 ms, not by half the interval. The likely
cause is that an idle Go runtime waits for timers in whole milliseconds, so a pause of a fraction of a millisecond lasts at least one.
A finer timer was not tried.

The first version stopped syncing after any error. That kept a node out of the cluster after its full disk had been cleared. The loop
now retries, and the log decides which errors are permanent.

## Asynchronous fdatasync

A microbenchmark of one 4 KB commit a millisecond cost 593 µs of CPU with `write` and `fdatasync`, 504 µs with `O_DIRECT|O_DSYNC`, and
215 µs for the same direct write as a raw system call (`GOMAXPROCS=1`, busy machine). So most of the cost was the Go runtime: a
blocking call wakes its monitor thread, which hands the processor to a third thread. A raw blocking call is no answer, because a slow disk
would stop the host application's garbage collector.

Linux AIO can run `fdatasync` on a kernel thread and signal an eventfd, so the goroutine waits in the runtime's poller.
24 nodes at 50,000 operations/s on an idle machine, writes to three voters, single runs:

| | Ops per CPU-second | Write p99 ms |
|---|---|---|
| Blocking | 3,400 | 21.9 |
| Asynchronous | 4,400 | 14.3 |
| Blocking, paced polling | 4,400 | 23.3 |
| Asynchronous, paced polling | 7,100 | 11.3 |
| The same, with the `pwrite` as a raw call too | 7,200 | 12.0 |

The raw `pwrite` gained nothing and was dropped. **Part of this gain is accounting:** the kernel thread's time is charged to no process,
and adds 1.1 to 1.6 cores here. `scripts/bench-variant` therefore also prints the whole machine's CPU. io_uring would charge the
process, but container runtimes commonly block it; it was not tried.

## An interval of 2 ms

With two-voter writes and paced polling, single runs:

| Interval | Ops per CPU-second | Machine cores | p99 ms, all operations |
|---|---|---|---|
| 0 | 7,500 | 9.5 | 11.1 |
| 2 ms | 7,500, 8,100, 8,400 (three polling intervals) | 8.4, 7.8, 7.6 | 15.4, 13.8, 15.7 |
| 4 ms | 8,900 | 6.6 | 17.0 |

The first release used 2 ms while the transport was pacing, and otherwise 0. A voter that owes no acknowledgement syncs every 50 ms,
which also covers `memory` durability.

## Choice: no timers

A trace of that release showed that a write of 6.2 ms spent 1.55 ms waiting for the next sync, 1.5 ms in the linger of [pacing.md](pacing.md), and only 0.6 ms on the disk.
A prototype removed each timer. It ran 12 nodes at the fleet's rate per node, on eight pinned cores of a busy guest. Figures are medians of three runs; two in a cell are two series.

| Processors of a node | Timers | Write p50 ms | p99 ms | CPU µs per operation |
|---|---|---|---|---|
| 1 | Both | 6.8, 6.3 | 13.0, 10.9 | 102, 94 |
| | No linger | 5.2 | 15.1 | 117 |
| | No interval | 5.2 | 17.6 | 118 |
| | Neither | 3.8, 2.9 | 13.8, 12.3 | 132, 121 |
| 8 | Both | 6.5 | 10.9 | 171 |
| | **Neither** | 3.0 | 5.7 | 188 |
| | Neither, and no paced polling | 2.6 | 6.1 | 207 |

Commit `9bc86c1` removed both, so a batch is now whatever arrived during the previous sync. With several processors, which an embedding server has, that halves the latency
for a tenth more CPU in the process. With one, it costs 30% and does not improve p99.

## Blocking while processors are idle

The asynchronous sync was chosen with one processor. While others are idle, the runtime leaves a blocked thread its own. A blocking call then wakes one thread, where the asynchronous one
wakes a kernel thread, the runtime's poller and a timer. Blocking saved 5% of the machine at 24 nodes ([many-processors.md](../measurements/many-processors.md)).

In a saturated process, a goroutine returns from a long system call to the end of the run queue: write p99 was 36 ms against 31. A threshold on `GOMAXPROCS` would not see that, so a sync
blocks only if the runtime's metrics showed two idle processors within the last 10 ms.
