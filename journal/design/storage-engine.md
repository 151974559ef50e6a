# Storage engine

## Problem

A node of the fleet holds 75,000 copies of 1 KB and syncs a few at a time. It needs point reads, headers in memory, no key order, and a Go heap that stays small because it is the host application's.

All figures are from a shared KVM guest (AMD EPYC, ext4, virtio disk) with a load average of 10 to 15 from other work.

## Engine

Early write-path prototypes (4 processes, TLS, 1,000 writes/s each) measured 690-770 µs of CPU per write and a p99 of 1.5-5 ms with a simple log, against 810-890 µs and 4-20 ms with Pebble. We chose a log with an in-memory index. The finished engine was not compared with Pebble again.

## Making a batch durable

`BenchmarkCommitStrategy`, 1.1 KB per commit, 8 processes at once, three alternating rounds:

| Strategy | CPU µs per commit | Latency µs |
|---|---|---|
| Append, `fdatasync` | 214, 214, 216 | 724, 738, 743 |
| `fallocate`, `fdatasync` | 153, 161, 139 | 534, 597, 512 |
| **Prewritten, `fdatasync`** | 127, 146, 106 | 433, 480, 369 |
| Prewritten, `O_DSYNC` | 158, 137, 151 | 543, 440, 521 |
| Prewritten, `O_DIRECT` and `O_DSYNC` | 128, 136, 110 | 470, 492, 379 |

Prewriting by itself saves about 40%. With one process, `O_DIRECT` looked cheaper (71-104 µs against 88-120), but the gain vanished with eight. It would also empty the page cache that serves loads after a crash, so we kept buffered writes. We guessed that prewriting in large pieces would make commits dearer through large folios; pieces of 4 KiB to 2 MiB all gave 88-125 µs.

Prewriting doubles the bytes written, so compacted files are recycled, a new node starts with an empty file, and bulk loads append.

## Compaction order

Oldest first, not most garbage first. Removals can then be dropped without tracking what they cover, and the manifest is two numbers. The cost is that cold data is rewritten on each pass. Measured by `TestDiskUseStaysWithinThreeTimesLiveData`:

| Overwrites | Peak disk use / live data | Write amplification |
|---|---|---|
| Uniform | 2.26 | 1.28 |
| 0.5% of the keys | 2.37 | 1.98 |

## Torn or corrupt

Recycled files are full of valid old batches, so each segment has its own random tag. Considered and not built: a seal record at the end of each segment, which adds syncs to the commit that rotates; and starting a new segment at every start, which erasing the torn batch's header makes unnecessary.

## Results

`BenchmarkLog`, 75,000 keys, one run:

| Operation | Cost |
|---|---|
| `Put` with a sync every 1 / 16 / 256, compaction running | 300 / 16 / 6.2 µs |
| `GetHeader` / `Get` (page cache) | 0.44 / 3.4 µs |
| Close and open | 141 ms |
| Index, with 14-byte keys | 78 bytes per key |
| Peak disk use / live data | 2.36 |

The sync is nearly all of the cost, so the pacing of syncs matters more than anything in the engine.

## Do the tests catch a missing rule?

Each rule was removed with `go test -overlay`.

| Removed | Caught by |
|---|---|
| Sync before retiring a segment | `TestCrashKeepsPrefixThatCoversLastSync` |
| Directory sync of a new segment | The same |
| A tag per segment | The same |
| Sync of the active segment at start | The same |
| Sync of the manifest, or of the directory, at start | At first nothing; now the same |
| Erasing a torn header | At first nothing; now `TestTruncatedBatchCannotBeCompletedLater` |
| Search for a later batch | `TestOnlyLastBatchCanBeTorn` |
| Chain of previous ends; durable end in the manifest | `TestDamageIsDetectedOrHarmless` |

The three survivors need two crashes at particular points, which 1,800 random crashes never hit. The crash test now asserts directly that nothing is unsynced after `Open`.
