# The Redis front end

The target is Valkey's operations per CPU-second for pipelined commands on keys at their owner. **It is not met**: reads
reach about 0.6x to 0.9x, and writes about 0.25x.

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

## Comparing with Valkey

120 generated sequences of 200 commands passed at once. 1,500 found two differences, both now fixed: Valkey reports an
overflowing expiry before a wrong type, and an out-of-range float as invalid rather than as an overflow.
