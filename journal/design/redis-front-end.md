# The Redis front end

The target is Valkey's operations per CPU-second for pipelined commands on keys at their owner. **Reads meet it on one processor,
and writes do not**: on three nodes 0.37x to 0.93x with `disk` and 0.2x to 0.57x with `memory`, and on one node 0.19x to 0.5x.
[Equal copies](#equal-copies) has the current figures, and the sections before it are earlier steps. `scripts/bench-redis` measures it.

## Design

- One reader and one responder goroutine per connection. A local read allocates nothing and crosses no channel.
- A blocking write on the reader would deadlock with clients that send a whole pipeline before they read. A writer goroutine
  would cost a wake-up per batch. So the socket, below TLS, makes one non-blocking write and starts a goroutine only for a
  backlog. Neither alternative was measured.
- A `SCAN` cursor is a partition number. A position inside a partition is a key, which does not fit the 64 bits that clients parse.
- RESP2 takeover notices go to named queues of the node. A blocking command per handle would need a connection per device,
  and a queue per connection does not work through a pool.

## Measurements

One node, no TLS, `valkey-benchmark -c 8 -r 25000`, Valkey 9.1.0. Thousands of commands per second of the server's own CPU,
three alternating runs. The 32-core machine had a load average of 20 to 35, so compare only within a cell (roamkv / Valkey).

| GET | No prefetch, `GOMAXPROCS=2` | Prefetch, `GOMAXPROCS=2` | Prefetch, `GOMAXPROCS=1` |
|---|---|---|---|
| 100 B, pipeline 64 | 621-709 / 1117-1408 | 990-1041 / 938-1169 | 896-921 / 956-1005 |
| 1 KB, pipeline 64 | 461-511 / 680-763 | 600-662 / 706-746 | 595-613 / 671-751 |
| 100 B, pipeline 8 | 259-307 / 461-491 | 261-277 / 425-454 | 377-412 / 416-449 |
| 1 KB, pipeline 8 | 189-206 / 372-377 | 236-248 / 370-404 | 294-338 / 360-380 |

The first guess, that no allocation would be enough, was wrong. Parsing and dispatch were 9% of the profile, and 48% was
`ReadLocal`: a chain of dependent cache misses through the map, the entry, the copy and the value. The reader now parses 32
commands ahead and follows each link for all their keys at once. What remains at pipeline 64: system calls 26%, the prefetch
25% (mostly the map), copying the value 16%. At pipeline 8 a second thread costs up to a third.

`SET` of 100 B at pipeline 64 ran at 56-77, against 265-291 for Valkey with `appendfsync always` and 689-784 without
persistence. The time is below the front end: `Flush` 33%, the sync loop 26%, `Submit` 22%.

## Idle processors

The measurements above set `GOMAXPROCS`, which hid the largest cost. With the default of 32, a `GET` at pipeline 8 ran at 0.25x.
While a processor is idle, the scheduler wakes a thread for almost every runnable goroutine, and that thread spins before it
sleeps. `roamkv serve` now fits `GOMAXPROCS` to its CPU time ten times a second, unless the environment sets it.

`scripts/bench-redis OLD NEW`: thousands of commands per CPU-second, three alternating runs, load average about 30, Valkey with
`appendfsync always`. The last two columns are a separate run.

| Command, pipeline | 32 processors | Fitted | Valkey | `GOMAXPROCS=1` | Valkey |
|---|---|---|---|---|---|
| `GET` 100 B, 8 | 97-111 | 256-297 | 383-403 | 326-362 | 380-408 |
| `GET` 100 B, 64 | 465-529 | 781-826 | 800-870 | 806-877 | 870-909 |
| `GET` 1 KB, 8 | 90-95 | 202-221 | 353-380 | 263-293 | 323-331 |
| `GET` 1 KB, 64 | 322-334 | 493-599 | 571-662 | 552-599 | 610-621 |
| `SET` 100 B, 64 | 32-34 | 47-52 | 202-298 | 69-73 | 255-291 |
| `SET` 1 KB, 64 | | | | 44-51 | 83-86 |

Each change by itself, for `GET` at pipeline 8 and `SET` at 64, of 100 B:

| Change | `GET` | `SET` |
|---|---|---|
| [The shorter read path](local-read.md) | 85-92 to 89-94 | 31-33 to 32-33 |
| Fitting `GOMAXPROCS` | 87-93 to 183-208 | 30-37 to 45-50 |
| Thresholds of 0.95 and 0.85, from 0.9 and 0.75 | 193-245 to 200-239 | 43-46 to 45-47 |
| Two allocations fewer per write, and a larger pool | 200-239 to 236-258 (noise: reads are unchanged) | 45-47 to 47-55 |

Only the second is clearly above the noise. It does not reach the figures of one processor, because a closed-loop client
saturates one, and the second then adds more spinning than throughput.

It has a cost near saturation. `SET` of 1 KB on the three processes of `roamkv dev`, before and after:

| Clients, pipeline | CPU seconds | Thousands per second | p99 ms |
|---|---|---|---|
| 1, 1 | 1.7-1.9 to 1.0 | 0.7-0.9 to 0.9-1.0 | 3.2-5.4 to 3.2 |
| 50, 1 | 8.7-9.2 to 4.0-4.3 | 10.1-16.7 to 10.0-11.4 | 6-11 to 10-12 |
| 8, 64 | 8.1-8.2 to 5.5-5.6 | 40-45 to 36-42 | 13-17 to 15-26 |

## Why writes miss

On one processor a `SET` of 100 B takes 14 µs, against 3.7 µs, and its profile is flat: submitting 21%, the acknowledgement and
the commit 20%, the voter 13%, replies 12%, compaction 9%. A write on a single node still passes through ownership, replication
and storage, and each looks up the key or its partition in tables that are not in the cache. The storage index alone is 15%.

The first guesses were wrong. The top of the profile has `time.Now` at 2% and mutexes at 1%, so one lock acquisition and one clock
read per batch were not built. Encoding the frames that a node sends to itself is 5% and decoding them 4%. No single part is more than a
fifth. A path that skips replication on one node would gain more, but no real cluster would use it.

## Equal copies

The comparison above had equal durability (`appendfsync always`), but one copy, which nobody deploys. `--topology disk` and `memory`
run three nodes against a primary and a replica, with `WAITAOF` or `WAIT` after each pipeline, and count every server process.
roamkv then keeps three copies over TLS, and Valkey two without. Neither is charged for kernel threads, which run roamkv's fsyncs,
so the write figures favour roamkv. `--whole-machine` counts them, but needs an idle machine and has not been run.

`GOMAXPROCS=1 scripts/bench-redis OLD NEW --topology T --case C`: thousands of commands per CPU-second, three alternating runs,
load average 70 to 80. `OLD` is 6a5732c and `NEW` is 55845e8, which also has patches, the compact index and a lower `GOGC`.
The ratio is of the medians.

| Topology | Command, size, pipeline | Old | New | Valkey | Ratio |
|---|---|---|---|---|---|
| One node | `GET` 100 B, 8 | 303-364 | 404-597 | 388-412 | 1.03 |
| | `GET` 100 B, 64 | 615-690 | 1053-1176 | 769-870 | 1.24 |
| | `GET` 1 KB, 8 | 200-268 | 263-345 | 252-339 | 1.13 |
| | `GET` 1 KB, 64 | 354-455 | 541-714 | 556-690 | 1.03 |
| | `SET` 100 B, 64 | 44-49 | 53-57 | 227-303 | 0.19 |
| | `SET` 1 KB, 64 | 36-45 | 37-40 | 58-98 | 0.45 |
| | Half writes 1 KB, 64 | 63-72 | 61-66 | 116-130 | 0.50 |
| One node, `GOMAXPROCS` unset | `GET` 1 KB, 8 | 152-233 | 229-300 | 316-370 | 0.83 |
| | `GET` 1 KB, 64 | 385-441 | 545-612 | 600-714 | 0.92 |
| | `SET` 1 KB, 64 | 25-30 | 28-37 | 73-82 | 0.40 |
| `disk` | `SET` 100 B, 64 | 23-27 | 26-29 | 69-82 | 0.37 |
| | `SET` 1 KB, 64 | 15-16 | 16-21 | 20-29 | 0.64 |
| | Half writes 1 KB, 64 | 24-33 | 29-32 | 34-51 | 0.83 |
| | Half writes 1 KB, 8 | 12-13 | 13-15 | 15-20 | 0.93 |
| `memory` | `SET` 100 B, 64 | 22-26 | 23-29 | 114-167 | 0.20 |
| | `SET` 1 KB, 64 | 15-17 | 15-19 | 54-68 | 0.27 |
| | Half writes 1 KB, 64 | 28-34 | 34-38 | 102-125 | 0.29 |
| | Half writes 1 KB, 8 | 19-20 | 20-24 | 35-76 | 0.57 |

### The roofline is cache misses

A pointer chase on this machine, under that load, took 15 ns per step in 512 KB, 202 ns in 2 MB and 256 ns in 32 MB: the shared L3
cache holds nothing for long. Huge pages gave 193 and 216 ns, so they were not tried in the server. A clock read takes 64 ns.

A `SET` must find the entry (slot, entry, key), allocate the record, and find the key in each voter's index (partition map, table,
slot, row) once to write it and once more in compaction. That is 12 misses or 2.4 µs with one copy, and 28 or 5.6 µs with three,
before any system call, copy or checksum. Valkey's whole `SET` of 100 B takes 3.6 µs, so parity needs nearly every miss to overlap
with others. The measured 18 µs is far above that floor because 512 writes in flight, each with a call, a task, a `work`, a request
and its frames, also miss. In a profile of it the index is 14%, the entry table 7%, the frames to itself 8%, and no other function
has 3% of its own. On three `memory` nodes with 1 KB, system calls are 21%, compaction 17% and the voters 17%.

Removing the rest needs batches that stay batches through ownership, replication and storage, with each lookup staged like the read
prefetch. That is a rewrite of the write path for deep pipelines, which the fleet does not have, and it was not built.

### Each change by itself

| Change | Case | Before | After |
|---|---|---|---|
| Raw system calls on client sockets | `GET` 1 KB, 8, `GOMAXPROCS` unset | 156-195 | 205-222 |
| | The same on one processor | 253-303 | 235-333 |
| Prefetch of slots, entries and keys in separate passes | `GET` 1 KB, 8 | 215-263 | 252-288 |
| | `GET` 1 KB, 64 | 360-494 | 440-526 |
| Prefetch of the whole 1 KB, not 256 B (not kept) | `GET` 1 KB, 8 and 64 | 252-288, 440-526 | 219-288, 455-625 |
| Equal partitions and voter lists share memory | `SET` 1 KB, 64, median of eight | 35 | 39.5 |
| Pooled calls reuse the copy of the arguments | The same | 35 | 39.5 |
| A bitmap of superseded entries for compaction (7aabfd3, reverted) | The same | 39 | 39.5 |

The profile promised 6% to 8% for the bitmap. The runs ranged from 34 to 48, so a gain of that size may have been missed. Pinning the
server to one core gave 22.9 µs against 26.5 in a single run, so thread migration is not the main cause.

## One growing hash

`redis-benchmark -t hset -r 100000` on three nodes had written 18,737 fields after 25 s, and with `-P 64` the mean latency was
2.3 s, near the 5 s timeout. A hash is one immutable string, so each `HSET` is linear
in its size, and it also encoded every field again into a buffer that grew from 2 KB. A search now skips fields without a call, one
field costs one copy, and an oversized result is refused before any copy. `go test -bench LargeHash ./internal/model/record`, 1 MB, load
average 70:

| Operation | Before, ms | After, ms |
|---|---|---|
| Search for an absent field | 0.96 | 0.29 |
| Set one field | 11.8 | 2.3 |
| Set two | 9.1 | 5.1 |
| Delete one | 8.9 | 4.4 |

Three nodes now write 36,916 fields in those 25 s, on less contended cores. One node reaches the size error at 41,943 fields in
24 s, at 2,300 commands a second. It is still linear: garbage collection
is 34%, the search 14% and the copy 12%. Editing uncommitted state in place would remove the first and the last, but results, writes in
flight and patches all alias records. That risk was not worth taking for records a thousand times the size of a session.

## The command line

`roamkv get` and `roamkv set` take 15 to 20 ms (medians of 20 runs). `roamkv version` takes 16 ms and `valkey-cli --version` 6 ms
on the same machine, so nearly all of it is the start of the process. No package's initialization exceeds 1.1 ms.

## Comparing with Valkey

120 generated sequences of 200 commands passed at once. 1,500 found two differences, both now fixed: Valkey reports an
overflowing expiry before a wrong type, and an out-of-range float as invalid rather than as an overflow.
