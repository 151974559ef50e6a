# Memory per record

The target is 2 KB of resident memory per added 1 KB record, summed over all nodes, and 128 MB for a node with 25,000.
**The first is not met**: the live heap is 1.9 KB per record, and Go's default `GOGC=100` doubles it. The second is met at
`GOGC=25` and missed at the default.

## Live bytes

A heap profile of `go test -run '^$' -bench Memory -benchtime 1x`: three nodes, 125,000 held records of 1,024 bytes.

| Structure | Bytes per record |
|---|---|
| The value and its 17-byte header | 1,041 |
| Rounding to the allocator's size class of 1,152 | 111 |
| The entry, with its handle and committed copy | 208 |
| The owner's hash table | 59 |
| The owner's key | 16 |
| The public handle | 32 |
| The home's directory and its key | 123 |
| Three rows of the storage index, with slots and keys | 221 |
| The application's key and pointer to the handle | 22 |
| Buffers that do not grow with the records | about 40 |

A handle whose `Lost` channel is used adds that channel. The worker of `roamkv bench` adds a session, a map slot and a wrapper
of the handle for each device; they were not profiled separately.

## Resident bytes per added record

| `GOGC` | `BenchmarkMemory` | Collector CPU per write | `roamkv bench` | Operations per CPU-second | p99 | Node with 25,000 |
|---|---|---|---|---|---|---|
| 100 | 3,925 and 4,181 | 3 and 6 µs | 3,820 | 14,051 and 13,185 | 17 and 31 ms | 149 MiB |
| 25 | 2,643 | 12 µs | 2,630 | 13,265 and 12,658 | 22 and 68 ms | 107 MiB |
| 10 | 2,269 | 40 µs | | | | |

The last four columns are from one run each with 75,000 and 300,000 records, on a busy machine:

    GOGC=25 scripts/bench-variant ./roamkv workloads/disk-hour-3.json records=300000 duration_s=45 ops_per_s=30000 --gomaxprocs=2

## Options

- Merging the handle and the committed copy into the entry replaced three objects of 224 bytes with one of 208. That is below the
  noise of the benchmark (1,890 and 1,919 live bytes); its gain is in [the read](local-read.md).
- A low `GOGC` in `roamkv serve`. Even 10 misses the target, and 25 costs 4 to 6% of the CPU and raises p99. Both the
  command and the library leave the choice to the operator.
- Values outside the Go heap, not built. They would not be doubled, for about 2.5 KB per record at `GOGC=100`. But a read returns
  a string that shares the node's memory for as long as the caller keeps it, so every read would have to copy.
- Smaller tables, not built. A 192-byte entry and a directory laid out like the storage index would save about 60 bytes, or 3%.
