# The CPU of a connected device's write

## Problem

A write cost 52 µs of CPU over its three nodes, against a target of 30, and the dense fleet's slowest machines saturate on their connected devices.
A profile of 12 of the fleet's 48 nodes at 7bafc25b was [flat](../measurements/cache-misses.md). Its largest parts that were not needed:

| Part | Share |
|---|---|
| Finding the write of each acknowledgement by its key, and decoding those keys | 1.4% of the CPU |
| Locking every spaced link, and reading the clock for it, at each flush | 1.3% of the CPU |
| A holder's two write buffers, and the frame of a large append, allocated for each use | A quarter of the bytes that seven voters allocated since their start |
| A record for each dirty key | 3% of those bytes |

## Method

A cache miss costs about 300 ns on the guest, and equal runs differ by up to 15% as its neighbours come and go. So old and new ran at the same time on the same four cores, as nodes of one cluster or,
across a change of the format, as two clusters. That resolves about 2%. Smaller changes show only as shares of a profile. Owner logs were forced on from three nodes.

## Changes

| Change | Its own gain |
|---|---|
| An acknowledgement has the write's id instead of its key and version (R1, format 7) | `write-peak-3`, µs a write: 43.8, 54.7, 48.0 before, and 41.4, 54.7, 46.3 after |
| Prefetches for submitted requests, for a group that leaves the intake, and along the chain from a commit to its request | A node with logs, near or at saturation: -1.1%, -4.5%, -2.3%, and with deadlines -2.4%, -5.9% |
| Dirty records are reused, and a batch recognizes that by a generation | Allocation fell from 6.2%, 6.1%, 6.2% of the profile to 5.0%, 5.7%, 5.4%. The total did not show it |
| A flush does not compare a value again that was too different for the log | Flushes fell from 3.5%, 3.7%, 3.5% to 3.2%, 3.1%, 3.1% |
| A voter updates a row without a second lookup | Accepting writes fell from 5.3%, 5.4%, 5.1% to 5.3%, 5.0%, 4.9% |
| A spaced link waits in a list with its due time | A flush with 47 such links takes 45 ns instead of 2,400. Not measured in a cluster |
| A holder's buffers follow the recent peak of its writes, and a large append gets a buffer that is kept | Those allocations are gone, which tests pin. Not measured in a cluster. After a burst, a holder keeps the buffers for several hundred writes |

| All of them together | Before (223ad4b7) | After |
|---|---|---|
| `write-peak-3` on 32 idle cores, µs a write | 54.2, 53.7, 51.8, 50.6 | 47.8, 50.2, 52.5, 49.2 |
| Its thousand writes a second | 284, 274, 274, 284 | 281, 278, 270, 284 |
| Six nodes with logs there, 1.2 million devices and 250,000 operations/s: µs an operation | 65.8, 56.0, 56.9, 54.8 | 56.8, 54.5, 55.7, 53.5 |
| Their write's p99, ms | 84, 46, 47, 48 | 53, 40, 42, 40 |
| Three nodes with logs on four shared cores at 39,000 operations/s, with other seeds, a deadline and a skew of 0.9 | 46.7, 47.2, 44.9, 45.1, 49.7, 43.7 | 45.1, 47.3, 45.0, 42.8, 47.8, 42.9 |
| The same without logs, at 30,000 | 56.6, 58.9, 57.0 | 55.8, 56.5, 57.5 |

No run had a violation. In the last two rows the cluster that started second usually had the worse p99, whichever build it was.
`write-peak-3` had seemed 10% worse at 7bafc25b than at 581ae35d. Five alternating runs on 32 cores gave 56.6 µs (55.5 to 57.3) against 55.0 (54.0 to 57.7).

## No gain

- **Varints a word at a time,** in the codec, the entries and the index. They are over a quarter of a voter's profile, and a frame encodes a quarter faster alone. With a row that keeps its slot when it grows, a voter's whole write still took 1.06 to 1.49 µs, against 1.09 to 1.41.
- **A table of each partition's flush group.** Its own cache miss cost as much as those that it saved.
- **Prefetching a voter's queued frames:** 0.35% of a node, and up to 512 KiB at a time.
- **Polling every 2 ms:** 3% and 6% at a light load, but a read's median rose from 3.0 to 4.4 ms.
- **Busy shards from 100 items a tick instead of 400:** 3% to 5% less with logs, and up to 3% more without.

## What stands in the way

**30 µs is missed, and no part is large.** These are the shares of `write-peak-3` on 32 cores at 7bafc25b, including its load and its check:

| Three voters | Their syncs | Compaction | Starting a write | Replies and commits | Callers | Pollers | Scheduler | Marking |
|---|---|---|---|---|---|---|---|---|
| 21% | 5% | 8% | 17% | 11% | 10% | 8% | 9% | 3% |

- Outside the kernel, only `memmove` (4.6%) and the codec's integers (2.3%) exceed 2%. The kernel has a fifth. The target needs 40% off all of it.
- The same operation costs 35 µs on four saturated cores and 55 µs on 32 half-idle ones. The likely causes are wake-ups and lines that move between cores, which were not separated.
- A flush costs a voter of the fleet about 7 µs, so voters used 121 to 163 CPU-seconds where the others used 95 to 130. Merging more writes would help little: by the workload's distribution, 8% of a second's writes repeat a key.
- The profile promises about 1% for each of these, which were not built: a read that waits without `select`, one encoding for all three voters, reused tickets, and a prefetch of the caller's channel.
