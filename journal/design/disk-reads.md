# Disk reads

## Problem

Loads, fetches and scans read the replica log under the voter mutex, and loads did so on the data lane's only poller. A chain takes up to
65 serial reads. So one slow read held up every write, acknowledgement and lookup of the node, exactly when loads peak: after a crash.
A read that hung was worse. Writes waited for the mutex, so no fsync began, and only fsyncs were timed. The node kept its lease, nobody
could acquire its records, its calls never timed out, and `Close` blocked before it started its timer.

## Design

The voter queues a `Read`. One of 32 goroutines takes it, reads, and hands back the copy. The queue is in the pure code, so the simulator
runs its limits and its order.

| Question | Choice | Why not the other |
|---|---|---|
| Read cached pages inline, with `preadv2(RWF_NOWAIT)`? | No; every read goes to the pool | Not built. The pool alone measured no slower, and the flag needs support from the file system, so it would be a second path |
| One job for a page, or for a key? | A key | A page has up to 2,048 keys, and pages would occupy every reader. Loads and pages now alternate |
| A write replaces the copy during the read | A load reads again; a page keeps the older copy | A page that read again would never finish on a busy key. A key that is being loaded has no owner to keep it busy |
| Merge by key, or by request? | By request | A new request must not share a read that began before it arrived. A retransmission may |
| Keep compaction from recycling a segment that is being read? | No; the read checks afterwards and starts again | With the former read-write lock, a hung read blocked compaction, and the waiting compaction blocked all other reads |

Answering with the state at the start of the read would be as safe as a delayed reply. The checks are repeated all the same, so that R1
and R2 need no second argument.

A page also ends after 100 ms. At 100 ms for each key, a fetch of 64 keys outlasts the longest copy timeout, and the copy never finishes
(`TestCopyFinishesFromSlowDisks`). The count of 32 readers was not tuned.

One reader now serves cached reads in batches, and each read of over 100 µs wakes another ([resume-trace.md](../measurements/resume-trace.md)).

## Measurements

Commits d08c247 (old) and 2edfa29 (new), three nodes in one process, on a 32-core EPYC virtual machine that other builds and tests kept at a load of 10 to 25.

**Slow reads.** 300 released records of 1 KB with 20 increments each are acquired at once, while a handle increments another key. A
temporary sleep of 1 ms before each `ReadAt` models a cold network disk. Three rounds each.

| | Old | New |
|---|---|---|
| The handle's slowest write | 1,011, 774, 344 ms | 6.6, 5.3, 5.0 ms |
| All 300 acquires | 2.8, 4.0, 3.6 s | 135, 124, 124 ms |
| The same without the sleep | 21, 16, 13 ms | 19, 17, 22 ms |

Both read 5,400 to 6,600 entries, so merging gained nothing here: retransmissions already wait until the peer has drained its connection.
Merging is needed because a voter now drains its connection while reads are pending.

**Cached reads.** `go test -run '^$' -bench 'BenchmarkLoad$'`, alternately, five runs each. Time for each acquire with its load and write-back: median, and range.

| Callers | `GOMAXPROCS` | `-benchtime` | Old | New |
|---|---|---|---|---|
| 1 | 8 | 1000x | 1.07 ms, 1.03 to 1.40 | 1.03 ms, 0.94 to 1.64 |
| 512 | 1 | 20000x | 64 µs, 56 to 80 | 63 µs, 55 to 83 |
| 512 | 8 | 20000x | 39 µs, 37 to 42 | 35 µs, 31 to 36 |

A real disk with a cold cache was not measured.

## A cold cache

After a power cut, each load is a random read, and a voter serves a third of its records. Meanwhile the scrub read the same segments in order, but in only an eighth of the disk's time, to leave the disk to those loads.
Now each read of an unverified segment lets it read 64 KiB without a pause. A disk takes about as long for that as for the random read, so at worst, when the data exceeds the cache, one pass doubles the disk's work.

`BenchmarkColdLoads` reads a third of the copies with 32 goroutines. The builds alternated on the real disk, and ran at once on the model.

| Disk | Before, s | After, s |
|---|---|---|
| A guest's virtual disk, with 8 MiB of readahead and its host's cache; 1.5 million copies | 2.7, 3.1, 3.4 | 1.7, 2.2, 3.7 |
| A model with a page cache, 16,000 reads a second and 500 MB/s; 900,000 copies | 8.1, 8.1, 8.1 | 2.9, 2.9, 2.8 |

A real disk with such limits was not measured. Sorting the queued reads by location was not built: a few thousand of them hardly ever share a page.

## Hung calls

One wrapper counts every call of the file system, and the control loop reports the disk as failed when one lasts 5 s. The same detector
counts each data frame and data tick. After 10 s the node stops ticking membership and is expelled, whatever the cause, a deadlock
included. That limit is longer because an overloaded node must stay a member, and its goroutines can wait seconds for a processor.
