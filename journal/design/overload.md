# Keeping leases and latency on a saturated processor

This entry covers the Go scheduler. [admission-control.md](admission-control.md) and [back-pressure.md](back-pressure.md) cover the queueing of requests.

Figures are from `scripts/bench-variant` on `workloads/steady-24.json` with `--durability=memory` and `GOMAXPROCS=1`. "Busy" means pinned cores
of a 32-core guest that other work shared, where repeats of a p99 differ by half.

## What the Go scheduler does

Every finding below follows from these rules of `runtime.findRunnable` and `sysmon`.

- A goroutine is preempted only after 10 ms of wall-clock time. It then goes to the global queue.
- While the local queue has goroutines, the global queue gets one turn in 61. A goroutine that another has just woken runs first and counts as no turn.
- The network is polled only when both queues are empty. Otherwise `sysmon` polls every 10 ms and appends to the global queue.

## The p99 that jumped at 100,000 operations/s

The suspect was a blocking `pwrite`. That was wrong. With 6 nodes at 40,000 operations/s (busy):

| Experiment | Result |
|---|---|
| `perf record -e sched:sched_switch` | No uninterruptible wait in the log's write. Directory syncs and unlinks waited 0.15 s in 18 node-seconds |
| The data on `tmpfs`; the same with `GOGC=off` | p99 15.1 and 13.2 ms, against 11.7 |
| `runtime/trace` | Compaction held the processor for 12 ms per segment, in runs between system calls too short for a hand-off |

Compaction took 4% of the time. It sets the p99 from the rate at which it delays 1% of the operations.

| Option | p99 ms, without and with |
|---|---|
| Run 200 µs, sleep 300 µs | 15.9, 16.6. Compaction still took 40% of a processor that was 60% busy |
| **Run 50 µs, doubled for each half segment of backlog, and sleep 1 ms** | 16.0, 7.9; 16.9, 11.8 |
| The benchmark's pool reuses its newest goroutine, at 60,000/s | 22.0, 21.0. Kept, and included in the row above |

The cost is disk space. Three nodes at 60% to 80% of their processors, with only whole-record writes, peaked at 2.7 times the live copies with
1 KB records and 2.6 times with 16 KB.

What remains is garbage collection: a cycle takes 7 to 10 ms of CPU, and each goroutine that allocates during it assists for at least 64 KB of
scanning. At 60,000 operations/s on 6 nodes with paced polling, `GOGC=off` gave 15 ms against 25.

## Direct I/O

Not built. In a profile of all cores at the fleet's load with `disk` (12 nodes, busy), the log cost 20% of the busy time: 12% on kernel threads
and 7% in the process. The buffered write and its writeback were 9%, a quarter of that the submission to the device, which `O_DIRECT` also pays. The
device has no FUA, so `O_DSYNC` would still flush on a kernel thread. The gain would be about 5% (estimated), and every load after a crash, every
chain of patches and every compaction would read from the disk instead of the page cache.

## False expulsions

30 nodes on 3 cores, with 30,000 records and 70,000 operations/s offered for 2.5 to 4 s, which is about twice what they serve (busy). The kernel runs
a process for 3 ms in 50, so 30 ms of queued work outlasts a lease. The trace showed the control loop runnable for 297 ms, and TLS handshakes for
pings on the control lane at 16% of the CPU. A "late" renewal follows a silence of 250 ms.

| Change, cumulative | False expulsions in each run | Notes |
|---|---|---|
| None | 1, 0, 2, 0, 1 | |
| The tick reads the control lane, and the data path starts a substitute for an overdue tick. Slow commits delay pings. Early refusal | 1, 1, 2, 3, 1 | No better: a leader that stalls less also sees more silence. No peer was reported unreachable any more |
| Recent silences count towards a mass silence | 2, 0, 1, 1, 1 | 3 to 41 late renewals; 30 to 56 without the substitute |
| Not adopted: callers and readers yield to an overdue tick, instead of the substitute (`caadb60`) | 0, 1, 1, 0, 1 | 18 to 55 late renewals, against 13 to 20. Both together were no better |
| Many recent silences add up to two leases, and a handshake yields after waiting for its slot | 0, 0, 0, 0, 0, 0, 0 | Runs of the first row beside them: 1, 1, 0, 0, 0. One of the seven still had three more elections |

The cause that no scheduling removes: `sysmon` preempts whichever goroutine the kernel had descheduled, also one that holds membership's mutex, and
it then starves in the global queue. One such tick took 1 s and 99 ms of the process's CPU. So the leader must also tolerate lateness. It does only
while other members are late, and a crash in a healthy cluster is detected as before.

## An idle node

An idle node used 3% of a core: 38% of it in the scheduler and 14% in `sysmon`, both woken by two tickers of 10 ms. A node that has sent no
data frame for 200 ms now ticks every 100 ms, and a plain member sleeps until its next renewal. In a trace, its two loops ran 54 times a second
instead of 200. Context switches of 24 idle benchmark workers fell from 6,600 to 5,200 a second and their CPU by only 6% (busy), because the
benchmark's sampler, with 120 system calls a second, wakes `sysmon` too. A node with any steady traffic never idles.

## Result

An idle 32-core guest, 120,000 records for 4 s, three alternating runs. The later commit also has other changes (patches, lingering links and paced
polling for `memory`), so these are not the gains of this entry alone. Valkey was not measured beside them.

| Nodes | Operations/s | p99 ms at `6a5732c` | At `9e419c3` |
|---|---|---|---|
| 24 | 100,000 | 13.6, 4.7, 5.1 | 3.7, 3.6, 3.7 |
| 24 | 200,000 | 12.5, 9.4, 9.9 | 5.7, 5.4, 6.3 |
| 24 | 300,000 | 17.8, 16.5, 17.6 | 8.7, 9.2, 8.8 |
| 240 | 100,000 | 2,164 with 10 false expulsions, 365, 348 | 369, 44, 37 |
| 240 | 300,000, above what the machine serves | | 6,275, 3,137, 3,993, with no false expulsion |
