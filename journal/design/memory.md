# Memory per record

The target is 2 KB of resident memory per added 1 KB record, summed over all nodes, and 128 MB for a node with 25,000.
The second is met. The first is met by `roamkv serve` below its peak write rate, and only just by an embedded node at `GOGC=15`.
**An embedded node at Go's default misses it, at 3.2 to 3.3 KB.** [docs/memory.md](../../docs/memory.md) has the current figures.

At 6a5732c, `scripts/bench-memory --records 25000 125000 250000 --rate 10000` gave 3,747 and 3,752 bytes for `serve`, and 3,612 and 4,245 embedded.
That is a higher rate than the current figures have. With the same command for both, `scripts/bench-variant BINARY workloads/disk-hour-3.json duration_s=30
--gomaxprocs=1`, a node with 25,000 records and its load generator went from 132, 130 and 131 MiB to 119, 118 and 118.

## The limit

A read returns a string that shares the node's memory for as long as the caller keeps it, so values must be on the Go heap. A value of 1,024 bytes with its
17-byte header takes the size class of 1,152, and `GOGC=100` doubles that to 2,304. No smaller table can then reach the target: both the tables and
`GOGC` had to fall.

## Live bytes

`go test -run '^$' -bench Memory -benchtime 1x`, one run of each commit. Two runs of the first gave 1,860 and 1,810.

| Change | Commit | Live bytes per record |
|---|---|---|
| | 6a5732c | 1,860 |
| The storage index and the directories as varint rows in one array (`internal/support/keytable`) | bdadfa6 | 1,707 |
| The owner's own hash table in place of `xsync.Map` | 7656104 | 1,686 |
| Other work, patches included | fa181bd | 1,669 |
| The entry from 208 to 160 bytes | 8ba796a | 1,624 |
| The public handle shares the node's key | e7c71e3 | 1,604 |

What remains, from the sizes of the structures:

| Structure | Bytes |
|---|---|
| The value, its header and rounding | 1,152 |
| The entry, with its handle and committed header | 160 |
| The owner's key, table slot and set slot | about 55 |
| Three index rows | about 120 |
| The directory entry | about 35 |
| The public handle, and the application's key and pointer in this benchmark | about 70 |

- Varint rows were chosen over fixed ones because patches were adding four fields to the index, and a field that is 0 takes one byte or none.
  `BenchmarkLog` went from 78 to 34 index bytes per key, before those fields. The decoding was expected to cost time, but key and fields now share a cache line:
  `GetHeader` took 1,102, 1,150 and 1,179 ns against 1,570, 1,547 and 1,409, and `Open` 120, 125 and 117 ms against 138, 135 and 132 (busy machine).
- The owner's table saves little memory by itself. It also removes an allocation from each takeover, a dependency, and a cache miss from a read by key:
  with the smaller entry, 1,515, 1,534 and 1,641 ns against 1,927, 1,820 and 1,668 (`BenchmarkLocalRead`, busy machine).
- The entry stored the value's string twice, and had three fields that only a contended record needs.
- The load generator of `roamkv bench` adds about 120 live bytes per device in a heap profile. Its history is a file mapping that it drops from the resident
  set. `scripts/bench-memory` has neither.

## `GOGC` in `roamkv serve`

The first policy (fa181bd) depended only on the heap: 32 MiB of garbage, and at least 15%. The guess was that a heap of unscanned values is cheap to collect.
It is not: marking a value misses the cache on its span, and `runtime.findObject` was 15% of the profile at saturation. One node with 200,000 keys, under
`valkey-benchmark -t set -d 1024 -r 200000 -c 8 -P 64`, three runs side by side on a busy machine:

| `GOGC` | CPU µs per `SET` | p99 ms | Resident MB |
|---|---|---|---|
| 100 | 39.9, 39.1, 42.7 | 27.0, 20.8, 23.1 | 649, 630, 637 |
| 15, as the first policy chose | 56.1, 54.2, 55.8 | 29.1, 28.0, 31.1 | 379, 380, 383 |
| Rising with the allocation rate (kept) | 46.1, 41.9, 41.8 | 28.0, 23.4, 23.3 | 520, 526, 515 |

The collector's CPU time is the allocation rate times the cost of marking a byte, divided by `GOGC`; the size of the heap cancels. So a `GOGC` proportional to the
rate bounds that time without a feedback loop. At 5,000 writes a second on each node, five times the fleet's rate, the policy costs no measurable CPU and 1 ms of p99.

The cost on an idle machine, with `scripts/bench-memory --records 100000 --rate 5000`, in three alternating runs:

| Store | `GOGC` | MB per node | CPU µs per write, all nodes | p99 ms |
|---|---|---|---|---|
| `roamkv serve` | unset | 239, 239, 239 | 56.2, 53.6, 55.0 | 13.5, 12.4, 12.6 |
| | 100 | 354, 360, 355 | 56.3, 55.1, 55.5 | 11.6, 11.5, 11.9 |
| Embedded | 15 | 219, 219, 220 | 79.9, 77.9, 78.6 | 15.2, 16.8, 16.3 |
| | 100 | 350, 349, 346 | 77.2, 74.8, 74.4 | 10.9, 10.6, 10.7 |

## Not built

- **Values outside the Go heap.** Every read would have to copy.
- **The index and directories outside the Go heap.** They are now about 155 bytes without pointers, so this would save 5% at `GOGC=100`, which still misses,
  and 1% at 15. It needs an allocator, and keys that callers keep could no longer alias the table.
- **Several values in one allocation**, to avoid the 111 bytes of rounding. One live value would keep its dead neighbours in memory.
- **Collections started by the library.** They would spend the application's CPU on its whole heap, just as changing `GOGC` would.

## The runs behind the manual's ranges

```sh
[GOGC=15] scripts/bench-memory [--store embedded|serve|valkey]
```

Three processes hold records of 1,024 bytes, and each overwrites 4,000 a second, on a busy 32-core AMD EPYC guest. Embedded nodes have
`GOMAXPROCS=2`. Two figures in a cell are two runs.

| Store | MB per node with 25,000 records | Resident bytes per added record, 25,000 to 100,000 per node | 100,000 to 200,000 |
|---|---|---|---|
| `roamkv serve` | 114, 113 | 1,732, 1,695 | 1,893 |
| Embedded, `GOGC=15` | 70, 72 | 2,157, 2,000 | 1,845, 1,932 |
| Embedded, Go's default `GOGC=100` | 110, 112 | 3,252, 3,070 | 3,227, 3,491 |
| Valkey, a primary and one replica | | 2,678 | 2,703 |

Bytes per record are summed over all processes, without the page cache. The live heap is 1,600 of them, and the rest is mostly garbage.
