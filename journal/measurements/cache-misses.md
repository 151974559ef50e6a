# The CPU of a dense node goes to cache misses

A node with 500,000 devices took 3 to 4.7 cores at 21,000 operations/s, against a target of 1.5. Its profile is flat: callers 28%, shards 21%, poller 13%, data tick 9%, collector 8%.
The top lines of each part are first loads of a slot, an entry, a key or a value.

## Method

Separate runs on a shared host differ by more than most changes gain. So one cluster ran a different binary on each node, which gives all the same load and the same host at the same time:
three nodes with owner logs, each with 300,000 to 500,000 devices and 15,000 operations/s, on a busy guest. A gain is the difference of the nodes' CPU seconds. Nodes with equal binaries differ by 1% to 2%.

## Changes

| Change | CPU |
|---|---|
| [Huge pages](../design/huge-pages.md) | -12% to -17% |
| A voter applies flushes from a queue at 150 a second, not 400 | -4% |
| The two above, and: a handle points to its entry instead of looking its key up, a flush prefetches its rows, and the generator follows fewer pointers | -19% together |
| Requests, commits, acknowledgements and compaction prefetch a batch's records before they visit them | -4% to -5%, also without logs |
| A call's frames fit in a 4 KiB stack, results share the record's metadata, and a batch of messages reads the clock once | -2% to -3% |
| A voter prefetches rows outside the partition's lock | -1.4% |
| A flush reuses the patch that the log has made | -1.5% |
| A holder keeps its chunks between two flushes | Their garbage fell from 107 to 24 MB in 30 s |

A prefetch here is a loop that only loads. Its loads are independent, so their misses overlap.

## The result

| | Before | After |
|---|---|---|
| Three nodes with logs and 300,000 devices each on 5 busy cores, 45,000 operations/s offered: operations for each CPU-second | 10,498, 10,603 | 12,073, 14,919 |
| `BenchmarkTakeovers` on those cores, a move, µs | 87, 76 | 79, 75 |
| The same after a crash | 99, 87 | 91, 76 |

The first row's runs were overloaded by 1.2 to 2.1 withheld cores, except the last. "After" includes other work of the same period, and the takeovers' difference is within the noise.

| 32 idle cores, runs without steal time | With two copies awaited (596ef666) | After |
|---|---|---|
| `write-peak-3`, writes/s (CPU for each) | 162,000 (54 µs) | 292,000, 288,000 (49, 52 µs) |
| `takeover-peak-3`, takeovers/s of 70,000 offered (CPU for each) | 38,000 (242 µs) | 70,000 (126 µs) |
| `steady-24`, operations for each CPU-second | 5,419 | 5,098, 4,833 |
| One sequential writer, writes/s | 2,024 | 1,700, 1,695 |

## No gain

- Shards that always or never batch their wake-ups: 28.7 and 28.9 s against 28.6.
- Fast paths for one-byte integers in the codec.
- A poller that sets no deadline, or arms its timer later: at most 2.5%, within the noise.
- Keeping only as many free chunks as are in use: 175 to 221 MB of garbage, since a flush frees all of them.

## What remains

- **25 µs for a write, 70 µs for a takeover and 1.5 cores are missed,** and a light load still costs 6% to 12% more than with two copies. No function has a large share. The rest is misses, lines that move between cores, system calls and wake-ups.
- At a light load a node switches context 5,600 times a second. The scheduler takes 25% of its CPU, and the kernel 41%.
- A dense node allocates 34 MB/s at 15,000 operations/s: the encoded record 25%, payloads 10%, and 7% each for rebuilt tables, dirty records and write replies. A collection takes 0.5 to 0.8 s of CPU.
- The profile promises about 1% for each of these, which were not built: reusing tickets and write replies, no `select` on a shared context, and the key inside its entry, which would keep a former shard reachable.
