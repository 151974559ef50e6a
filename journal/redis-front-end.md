# The Redis front end

The target is Valkey's operations per CPU-second for pipelined commands on keys at their owner. **It is not met**: reads
reach 0.75x to 1.0x at pipeline 64 and 0.55x to 0.75x at pipeline 8, and writes about 0.2x. `scripts/bench-redis` measures it.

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

## The command line

`roamkv get` and `roamkv set` take 15 to 20 ms (medians of 20 runs). `roamkv version` takes 16 ms and `valkey-cli --version` 6 ms
on the same machine, so nearly all of it is the start of the process. No package's initialization exceeds 1.1 ms.

## Comparing with Valkey

120 generated sequences of 200 commands passed at once. 1,500 found two differences, both now fixed: Valkey reports an
overflowing expiry before a wrong type, and an out-of-range float as invalid rather than as an overflow.
