# Proxied writes and triples

Status: replaced by [the owner log](owner-log.md). `8bfcde5` is the last commit whose owners send proxied writes, with the hedge (R14) and the batching for slow proxies (B9).
`596ef66` is the last whose voters pass them on (R13). Triples remain.

## Problem

At 240 nodes an owner writes to 120 voters, so its links are too quiet to batch. A write cost about seven packets, and packets limited the cluster (`scaling.md`).

## Options

Both prototypes ran on 240 nodes and 120 machines.

| Prototype | Packets | CPU of a machine | p99 ms | Lacked |
|---|---|---|---|---|
| An owner log (`voter-subset.md`) | -47% | -18% | All operations: from 84-86 to 45 | Any recovery |
| A relay within triples of voters, on `57e5915` | -40% | -13% | Writes: from 72-79 to 45-50. Takeovers: from 99-109 to 49-56 | A hedge; triples after the first placement |

The relay gains nearly as much and changes only routing, so it was built. At 48 nodes on one machine its prototype added 1-2 ms. It is called a proxy, because ownership has a relay message.

## Differences from the prototype

| Prototype | As built | Why |
|---|---|---|
| The relay tracked 16,384 writes in a table | The partner returns the owner and the proxy's log position | No state to bound or expire |
| Both peers acknowledged | The spare gets a background copy | Two fsyncs, as in a direct write |
| The relay passed on a write that it refused | The owner sends it again directly | The partner's reply then always stands for two voters |
| A retransmission after 100 ms | A hedge after twice the mean latency plus 10 ms, once a quorum has answered probes | A proxied write has no first reply to tell a slow voter from overload. The probes cost a further tick of 10 ms |

## When to proxy

From 96 members, and only while the owner has another request in flight, so a sequential caller never pays the round trip. **96 is an interpolation** between the prototype's 48 and 240.

`scripts/bench-variant BINARY workloads/fleet.json nodes=48 records=48000 duration_s=7 ops_per_s=50000 moves_per_s=2000 churn_per_s=100 --gomaxprocs=1`, alternating.
Other work kept the load average of the 32 cores at 30 to 60. The runs in parentheses fell behind, which enlarges batches. No run had a violation.

| | TCP segments/s, thousands | Operations per CPU-second | Write p99 ms |
|---|---|---|---|
| Overlapping groups | 161, (137), (104) | 5,282, (8,315), (8,871) | 48, (931), (2,735) |
| Triples | 161, (107), 169 | 5,713, (10,083), 5,256 | 67, (1,242), 49 |
| Triples and proxies | 123, (96), 110 | 6,971, (10,341), 6,416 | 32, (2,533), 158 |

Triples alone save no packets. Proxies save about a quarter even at 48 nodes, so a lower threshold may be right, but these latencies are too noisy to decide that.

Six nodes at 6,000 operations/s, with both thresholds at 0, side by side on the same busy machine:

| ms | Direct | Proxied |
|---|---|---|
| Write p50 | 3.0, 2.6, 2.8 | 3.5, 3.0, 3.2 |
| Write p99 | 10.1, 7.5, 7.3 | 13.8, 7.7, 8.3 |

## Triples

Using only triples was rejected on paper. Four or five nodes would store everything on three, and a small zone would limit the number of triples. Without a standby node,
each loss would dissolve a triple and copy three nodes' replicas. Those clusters keep the overlapping groups of `placement.md`; triples replace only the levelling step.

`go test -v ./internal/protocol/placement -run Triples`: 96 nodes, 3,072 replicas, 64 for each voter. The cells count the replicas copied to a new disk.

| Zones | 3 | 4 | 12 | 96 |
|---|---|---|---|---|
| One more triple | 180 | 180 | 180 | 180 |
| From 51 to 96 voters | 1,440 | 1,440 | 1,440 | 1,440 |
| From 96 to 84 voters | 324 | 468 | 544 | 324 |
| A roll by zones | 0 | 0 | 0 | 0 |
| A zone is lost and returns | 1,024 | 768 | 256 | 0 |
| From overlapping groups | 1,608 | | 1,680 | |

At 1,000 members, planning an expulsion takes 8.5 ms with triples and 9.1 ms without. A rebalancing step takes 5.2 ms.

Repair from two sources cost no time. With `permanent-loss-24.json` at 4,000 operations/s and three nodes of one zone killed, three copies were back after 7.8, 8.4 and 8.2 s with triples,
and 8.4, 8.5 and 8.6 s without; 6 s of each is the reservation. One receiver takes a lost voter's replicas in both layouts.

## What failed

- Regrouping at once after the loss of one of four zones copied 2,816 replicas by the time it had returned. Waiting for the retirement delay copies 768.
- That wait also stopped a cluster that grew into new zones, which deselects old voters. It no longer applies while a selected node has no replicas.
- When four voters were lost together, a triple took the only standby node whose zone suited another: 384 copies instead of 256. A successor now comes from the lost node's zone, if the leader knows it.

## 240 nodes on 120 machines

`workloads/fleet.json` with 1.2 million records for 10 s and no locks. Segments are all that the machines sent.

| Build | TCP segments/s, million | Idle share of the machines | Write p99, ms | Takeover p99, ms |
|---|---|---|---|---|
| `57e5915`, three runs alternating with the next row | 6.41, 6.43, 6.44 | 39% | 58, 61, 53 | 112, 114, 95 |
| `a2e86b6` | 4.38, 4.23, 4.44 | 45% | 47, 61, 53 | 66, 81, 74 |
| `526a5eb`, on other machines | 4.04 | 45% | 48 | 69 |
| The same with triples but no proxies | 6.58 | 38% | 70 | 125 |
| `57e5915` on a third set of machines, two runs of 12 s alternating with the next row | 6.34, 6.25 | 40% | 63, 68 | 141, 129 |
| `fe7bf0a` | 4.36, 4.35 | 45% | 60, 65 | 80, 91 |

Proxies without triples were worse than neither: with 6 million records, write p99 was 123 ms, and 82 ms with triples.

## The remaining packets

On one machine, with 48 nodes whose links carry the rates of 240, a fifth of the packets were TCP acknowledgements without data. Linux sends one when a read empties a socket that had two small segments.
None of these prototypes was adopted.

| Prototype | Packets | Objection |
|---|---|---|
| Reads with `MSG_PEEK`, consumed at the next read | -10% to -13% | Saves no CPU on loopback, and a one-way flow could fill its congestion window and wait 40 ms |
| `TCP_QUICKACK` off before each read | 0% to -2% | |
| One proxy for each triple | -8% | Doubles the packets of the node that has the most |
| The partner's reply waits for its next poll | -5% | Adds 0.2 ms |

## An MTU of 1,500

96 nodes on 48 machines, with the same load for each node, alternating. No run had a violation or fell behind.

| Build | TCP segments/s, million | Idle share | Write p99, ms | Takeover p99, ms |
|---|---|---|---|---|
| `57e5915` | 2.10, 2.11, 2.13 | 42% | 31, 32, 33 | 48, 50, 51 |
| `9ad33ce` | 1.57, 1.40, 1.57 | 47% | 41, 37, 40 | 53, 48, 52 |

So at the threshold of 96 nodes, this build saves a quarter of the packets and costs a quarter more write latency. At 240 nodes it costs none.
