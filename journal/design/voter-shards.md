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

RESULTS

## Wrong guesses

- Compaction was expected to fall behind because of the mutex. Without it, the log still grew to 10 times its live data on a saturated disk. Each segment of 13 MB cost about eight syncs, and each of those waited behind a batch of 16 MB.
  Segments now hold at least eight batches, and up to 256 MiB of them are retired together.
- Eight batches for each segment at every load took the disk use of a small log above three times its data. The rule now applies only to batches of 64 KiB or more.
