# The voter and its log on all cores

## Problem

One mutex guarded the voter, and another the replica log with its index. With eight shards of the owner, a prototype spent 35% of its waiting on the log's mutex, and its compaction fell behind.

## Design

| Part | Choice | Not chosen |
|---|---|---|
| Voter | One for each shard, with partition *p* in shard *p* mod *N* | A mutex for each partition: the queues of acknowledgements, reads and copies span partitions |
| Log | One, with a mutex for each partition of the index, and a short one around the copy into the batch | A log for each shard: *N* times the syncs, and a format that depends on *N* |
| Frames | A queue for each shard, and workers that wake as the backlog grows | A goroutine for each shard: *N* wake-ups for each read of a socket |
| Reads | A pool of readers for each shard. They find their segment without a lock | `mmap`: a page fault on a hung disk would hold a processor, and with it the garbage collector |
| Compaction | No lock of the whole log to look up an entry. Several segments share the syncs that retire them | |

Under light load the poller still handles each frame itself, so a sequential caller pays for no wake-up.

## Results

On 32 idle cores, three alternating runs each. `write-peak-3` with 8,192 callers and 10 processors for each node, before and after the voter's shards. Both have the new log and the owner's shards.

| | One voter | Shards |
|---|---|---|
| Thousand writes/s | 172, 200, 197 | 285, 278, 287 |
| Writes per CPU-second | 13,700, 16,500, 16,200 | 15,800, 15,600, 16,300 |
| p99, ms | 94, 80, 78 | 62, 64, 61 |

`BenchmarkDenseLog` shows the log by itself, on 8 processors with 100,000 copies. Each cell has the operations' mean interval, and their CPU time in parentheses, in µs.

| | One mutex | A mutex for each partition |
|---|---|---|
| Write, 50% patches | 1.76, 1.66, 1.48 (2.4 to 3.1) | 1.18, 1.11, 1.08 (4.4 to 4.5) |
| Write, 90% patches | 1.12, 1.16, 1.30 (1.7 to 2.0) | 0.53, 0.84, 0.78 (2.1 to 3.4) |
| Load of 2 entries | 3.5, 3.5, 3.0 (9.2 to 10.1) | 0.85, 0.90, 0.94 (6.0 to 6.5) |
| Load of 6 entries | 4.5, 4.9, 4.6 (19 to 21) | 2.2, 1.7, 2.1 (13 to 16) |

A write costs more CPU when all processors append at once, because the batch and the totals move between their caches. In the cluster, `appendChange` rose from 5% to 9% of the profile. Reserving space for 32 entries at once could win back part of that, and was not tried.
The prefetch was not measured by itself.

## Wrong guesses

- Compaction was expected to fall behind because of the mutex. Without it, the log still grew to 10 times its live data on a saturated disk. Each segment of 13 MB cost about eight syncs, and each of those waited behind a batch of 16 MB.
  Segments now hold at least eight batches, and up to 256 MiB of them are retired together.
- That was not enough either. One goroutine needs a lookup for each whole entry, and so cannot follow four that write. On four busy cores, the log reached 14.7 and 14.0 times its 100 MB after five million writes.
  With a worker for each segment of a round, it reached 8.6 and 7.9 times. About seven are the segments of 64 MiB that this rate keeps in use.
- Eight batches for each segment at every load took the disk use of a small log above three times its data. The rule now applies only to batches of 64 KiB or more.
