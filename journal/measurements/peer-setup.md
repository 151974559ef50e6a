# A fair set-up for Valkey and etcd

A ratio against a badly configured peer is worthless. So each peer got the cheapest correct commands that we could find, and its options were varied one at a time.

## Method

`steady-24` cut to 120,000 records and 4 s, with `ops_per_s` as shown and moves at 4% of it. Valkey 9.1.0 and etcd 3.7.4 with TLS, on a 32-core KVM guest with one disk.
CPU covers the servers, the 24 clients and their load generators. No run had a violation or a failed operation.

**Other jobs kept the load average between 19 and 48, and most rows are single runs.** Three equal runs differed by 14% in CPU and by 34% in p99, and a busier machine forms
larger batches, which flatters CPU. The figures separate large effects only. They are not the peers' results.

## Commands

Valkey has no native write that checks one field and changes another.

| Option | Outcome |
|---|---|
| `SET IFEQ` on token plus record | Not built. It compares the whole value, so each write sends the old kilobyte too, and any write by key forces a retry |
| `WATCH` and `MULTI` | Not built. Two round trips, and a connection for each call in flight |
| A Lua function for every write | Kept as `native=false` |
| The token in field names: `HSETEX FXX` needs the field `hTOKEN`, and `HINCRBY cTOKEN` reveals a stale token by lacking a bias | The default. Lua remains for takeovers, locks, deletions and increments by key |

In etcd the token is a revision and the counter is a key's version, so neither needs a compare-and-swap loop. In both, a lock is a value that begins with its expiry, which needs no lease or timer.
A takeover returns the record in its one round trip, and the benchmark counts that as its read.

## Valkey

Shards, with one replica each:

| Durability | Offered ops/s | Shards | Ops per CPU-second | p50 / p99 ms |
|---|---|---|---|---|
| disk | 50,000 | 1 | 8,190 | 171 / 1,921, saturated |
| | | **2** (three runs) | 7,450, 6,620, 6,520 | 14 / 72, 15 / 68, 11 / 54 |
| | | 4 | 5,410 | 13 / 61 |
| | | 8 | 4,430 | 13 / 63 |
| | 200,000 | 4 | 17,000 | 382 / 3,272; served 173,000 |
| | | **8** | 18,900 | 28 / 210 |
| memory | 50,000 | 1 | 8,840 | 8.4 / 60 |
| | | **2** (three runs) | 5,120, 4,930, 5,430 | 3.1 / 15, 3.1 / 12, 2.8 / 12 |
| | | 4 | 4,290 | 2.2 / 14 |
| | | 8 | 3,860 | 1.9 / 11 |
| | 300,000 | 2 | 29,500 | 61 / 386 |
| | | **4** | 25,100 | 16 / 116 |
| | | 8 | 28,700 | 43 / 409 |

More shards mean smaller batches and more wake-ups. The default is about the fewest that are not saturated: 25,000 ops/s each with `disk`, 75,000 with `memory` plus one shard.

Other options, with 2 shards. Rows marked * include the yield described below.

| Durability, ops/s | Option | Ops per CPU-second | p50 / p99 ms |
|---|---|---|---|
| disk, 50,000 | No pipelining: one wait for each write, 32 + 8 connections | 3,340 | 1,502 / 3,775; served 37,800 |
| | `io-threads=2` | 4,550 | 24 / 171 |
| | `replicas=2` | 5,840 | 11 / 54 |
| | `native=false` | 6,560 | 13 / 74 |
| | `write-connections=4` | 9,170 | 34 / 141 |
| | **`write-connections=1`** * | 6,250 | 9.3 / 31 |
| | `write-connections=2` * | 6,090 | 12 / 38 |
| | `write-connections=4` * | 6,830 | 19 / 62 |
| memory, 50,000 | **Defaults** * (two runs) | 4,950, 5,360 | 2.0 / 6.6, 2.2 / 10 |
| | `batch-interval=4ms` * | 9,290 | 9.0 / 49 |
| memory, 200,000 | **`native=true`** * | 21,100 | 14 / 109 |
| | `native=false` * | 24,000 | 32 / 254 |

- **Our first batcher was unfair.** Its sender woke for the first operation of a generator tick, and the others waited a whole round trip. One `runtime.Gosched` before collecting
  the batch took the median from 3.1 and 2.8 ms to 2.0 and 2.2 ms, in alternating runs, at equal CPU.
- **Wrong guess: more connections hide the wait.** They did not shorten it in any run.
- **Wrong guess: native commands save visible CPU.** Wake-ups dominate at the fleet's load. Near saturation they halved the latency, so they stay.
- **CPU trades against latency.** With `memory`, one shard or `batch-interval` gives about 1.7x the operations per CPU-second at four to six times the p99. A claim about CPU alone must be checked against these too.

Set without a measurement: listpack encoding for values up to 2 KB, no latency tracking, no snapshots, log rewrites only at three times the live data, and AES-128 as in Go.
The client is rueidis with one connection for each sender. Its own cluster routing and automatic pipelining were not measured, because they do not let a caller append one wait to the writes of many goroutines.

With a primary killed (`crash-24` cut to 120,000 records, 3 shards, 2 replicas, a 1 s node timeout, `reconnect_spread_s` 0.25), devices resumed after 4.6 s.

## etcd

20,000 ops/s, `disk` unless stated.

| Option | Ops per CPU-second | p50 / p99 ms |
|---|---|---|
| One transaction for each call, 64 in flight | 1,220 | 612 / 1,720 |
| **Nested transactions, 1 in flight, at the leader** (two runs) | 1,900, 1,300 | 18 / 61, 8.2 / 24 |
| 4 in flight | 1,870 | 37 / 114 |
| Spread over the members (two runs) | 1,210, 1,320 | 10 / 31, 10 / 31 |
| `memory` | 940 | 3.8 / 17 |

Nesting is the one large gain. Using only the leader is within the noise; it won the pair that ran at equal machine load.
