# Each rule of back-pressure, measured alone

## Problem

Most B rules were [added together](../design/back-pressure.md), so it was unknown which of them gain. A throwaway build, on 6472045 and then on 91d0bc2, had a switch for each.

## Method

The guests had 32 cores, of which the host withheld up to 8, and the data was on a memory file system. Variants alternated, or ran at the same time where the links were the limit.
No history had a violation. One run of Crowded, with every rule on, had a false expulsion.

| Model | Workload, on six cores |
|---|---|
| Crowded | `burst-12` with 48 nodes and 48,000 records. 6,000 operations/s, and 20 times that for 3 s |
| Flood | `burst-crash-8` with `separate_takeover_calls`, and 12 times the load for 4 s |
| Deadlines | 3 nodes, 120,000 devices, 62,500 takeovers/s for 2 s. Deadlines of 250 ms, and no back-off |
| Few callers | Those deadlines on 6 nodes with links of 10 Mbit/s. 6,000 takeovers/s for 3 s |
| Even | 6 nodes with links of 4 Mbit/s. 4,800 writes/s for 4 s, of which a tenth are takeovers |
| Quorum | 3 nodes, two of them with 2 Mbit/s. 2,400 writes/s |
| Outlier | 6 nodes with 6 Mbit/s, but one with 2.5. 1,500 takeovers/s and 300 writes/s for 5 s |
| Forwards | 6 nodes, one with 0.5 Mbit/s. 900 writes/s, half of them by key from other nodes |
| Pause | 6 nodes, one paused for 0.9 s. 10,000 takeovers/s, and 64 slots so that the window fills |
| Large | 3 nodes of one processor. 6,000 increments/s on 300 records of 500 KB, with `zipf_exponent` 4 |
| Zone | `crash-24` with 9 nodes, 72,000 records and logs. Three nodes are killed |
| Starved | `starved-rejoin-8` with 4 nodes, 200,000 records and a fault of 8 s |

## Kept

| Rule | Model and figure | With | Without |
|---|---|---|---|
| B1, the submission queue | Crowded: thousand operations/s | 63, 64, 65 | 52, 42, 57 |
| B2, the share of acquires | Flood: median device, s | 4.4, 2.0, 1.8 | 4.1, 3.7, 2.4 |
| B2, the class of first writes | The same | The same | 3.9, 5.9, 3.2 |
| B2, loads in groups by voters | Zone: last device, s; others' p99, s | 1.50, 1.36, 1.45; 0.85, 0.74, 0.80 | 1.57, 1.82, 1.54; 1.11, 1.28, 1.00 |
| B2, narrowing for latency | Even: takeovers/s; unknown outcomes | 100, 100, 50; 257, 353, 457 | 20, 10, 10; 903, 2,997, 2,737 |
| B2, narrowing for timeouts | Few callers: takeovers/s | 280, 360, 390 | 140, 130, 140 |
| B2, slots expire before 2 s | Pause: others' p99, ms | 66, 36, 58 | 266, 256, 292 |
| B3, late requests do not begin | Deadlines: thousand takeovers/s | 11.5, 12.8, 10.9 | 4.9, 7.0, 4.6 |
| B7, begun work continues | Deadlines: unknown outcomes, at the same goodput | 871; 765; 1,075 | 2,413; 2,131; 1,981 |
| B4, markers | Even: operations/s | 1,230; 1,020; 820 | 390, 330, 200 |
| B5, writes wait for their quorum | Quorum: unknown outcomes, two runs | 48, 30 | 241, 190 |
| B5, no third copies | The same | The same | 195, 192 |
| B5, lookups wait for their home | Outlier: repeated lookups | 1,006; 1,492; 1,339 | 1,830; 2,183; 2,224 |
| B6 | Large: p99 of creating other records, ms | 108, 99, 121 | 1,015; 599; 792 |
| B7, batches of failures | Deadlines: unfinished operations | 0, 0, 0 | 100,041; 90,528; 99,806 |
| B10 | Outlier: other nodes' p99 in the fault's third second, s | 1.0, 1.3, 1.1 | 3.4, 3.4, 3.3 |
| B12, slower copies | `crash-24` on 12 cores, `--gomaxprocs 8`, reconnects in 50 ms: last device, s; others' p99, ms | 0.93, 0.99, 1.15; 273, 287, 294 | 1.10, 1.04, 1.42; 390, 342, 413 |

[B8's pause](../design/intermittent-failures.md#scans-on-a-slow-processor), [B11](../design/back-pressure.md#redis-clients-with-timeouts) and [B13](../design/admission-shares.md#the-accept-loop) had been measured alone already.

Three of these rules have a cost. B6 limits Large to 2,050 to 2,630 writes/s, and without it all 6,000 succeed. Writes that wait cost Quorum 15% of its goodput.
Expiring slots cost Outlier 5% of its goodput, and double its repeated lookups.

## Removed

| Rule, and the last commit with it | Model and figure | With | Without |
|---|---|---|---|
| B2, the [wide window of logged writes](../design/admission-shares.md#the-window-of-logged-writes), cf213b2 | A burst: median device, s | 12.1, 10.4, 10.4 | 5.6, 4.9, 5.0 |
| B5, a home refuses forwards to a congested owner, e1fa58d | Forwards: operations/s; repeated lookups | 659, 653, 655; 14,414 to 15,245 | 652, 650, 651; 1,497 to 1,557 |
| B1, a whole interval follows a slow tick, 79c58ef | Starved: operations/s | 9,534; 8,995; 8,982 | 9,639; 9,084; 9,077 |
| B4, a lookup waits for 16 times the median latency, 855f5bc | Crowded: the backlog drains in, s | 4.7, 3.8, 4.6, 4.9 | 4.4, 4.2, 4.6, 4.5 |

The last rule saved about a fifth of the repeated lookups, and gave a burst on 12 nodes 7% more takeovers. But it waited for up to 4 s,
and at 240 nodes one such lookup [was twice the last device](fleet-overload.md#what-remains-at-240-nodes). Its removal was not measured there.

1ead79d had removed the rule that served the newest acquires first. It gained nothing in a storm with short deadlines, and those figures were lost.

## Kept without a gain in time

- **Groups by peer for acquires and writes (B2).** Without any groups, Crowded served 64, 70 and 75 thousand operations/s. A storm on 72 nodes drained in 7.4, 6.5 and 7.6 s with them, and 7.5, 6.3 and 7.9 s without.
  They were made for the packets of 240 separate machines, which one machine does not model. Loads and B5 need the same code.
- **Hints wait for acquires (B12).** Without that, Zone took 1.38, 1.65 and 1.28 s. It [saves nine in ten hints](resume-trace.md#designs), and a rack's loss, which lasts three times as long, was not measured without it.

## What failed

The first models limited the CPU. With two slow nodes among twelve, the same build served either 70,000 or 105,000 operations/s, presumably depending on whether those two shared a partition.
That and the host's noise hid every rule. Limits on the links gave repeatable figures, and need so little CPU that five variants can run at once.
