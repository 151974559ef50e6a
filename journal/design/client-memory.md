# One budget for Redis clients

## Problem

Limits were per connection: 64 MiB of unread replies, 4 MiB of input and 1,024 calls, times 10,000 connections. Sixty clients that did not read took 6 GB,
and the node was expelled. 10,000 pipelining connections overran the node's limit of pending requests, and most commands failed.

## Design

`internal/frontend/resp/budget.go` counts the bytes and the calls of all connections. Under contention a connection above an equal share is not read, so its commands
wait in its socket, where no timeout runs. Only a client that holds memory and makes no progress is disconnected.

Not built:

- Disconnecting the largest clients at the limit, as `maxmemory-clients` does. A burst of large writes from healthy clients would get errors.
- A semaphore for input. Buffers grow while a command arrives, so half-received commands can hold all of it and wait for each other. One connection at a time is exempt instead.

## Measurements

`roamkv dev`, 3 nodes with `GOMAXPROCS=1`, on a shared 32-core machine at a load average near 20. Each run is 10 s against one node; old and new alternated, three runs each.
One more client sent `INCR` every 10 ms. The new build also has the node's own back-pressure, but not yet `TCP_NOTSENT_LOWAT`.

| Load | | 57e5915 | With the budget |
|---|---|---|---|
| 9,999 connections, pipelines of 16 `HINCRBY`, 25,000 new keys | Commands/s | 2,200–8,000 | 25,400–28,100 |
| | Errors | 1.9–2.0 million | 0 |
| | Peak resident memory | 535–548 MB | 302–306 MB |
| 60 clients pipeline `GET` of 100 KB and do not read | Peak resident memory | 4.8–6.5 GB | 332–386 MB |
| | Expulsions | 2–3 | 0 |
| 500 clients send 3.9 of 4 MB and stop | Peak resident memory | 2.5–2.7 GB | 569–578 MB |
| | Expulsions | 1–2 | 0 |
| The 60 clients, with the record on another node (one run) | Peak resident memory | 2.9 GB | 220 MB |
| `redis-benchmark -t get -P 16`, 1 KB, one node (final build) | CPU for 1.5 million | 2.06–2.28 s | 2.09–2.59 s |

## What failed

- **Counting a call as 4 KiB, with no limit on their number.** That admitted 32,000 to 48,000 calls. Throughput was higher, 36,000–41,000/s, because more calls on one key share a commit.
  But 12,000–18,000 calls timed out in the fifth and sixth second: keys that the node does not own yet are served more slowly than the others, and their queue outlasted the timeout.
  Equal shares from 8,192 calls on give no errors. The other client's worst latency is still 3.7–3.9 s.
- **Ignoring the kernel.** With 3,000 clients that did not read, the budget held, but the other client waited 13 s: each socket accepts megabytes before a backlog begins.
  With `TCP_NOTSENT_LOWAT` at 128 KiB it waited 0.8 s (one run each).

## Limits

The size of a reply from another node is unknown until it arrives; [K29](../bugs/k29-remote-reads-exceed-budget.md) has what bounds it. Resident memory reaches about twice the budget, because of garbage.
