# Failures wait for spare capacity

## Problem

Callers that time out and retry kept a node overloaded after a burst ([K1470](../bugs/k1470-overload-outlasts-burst.md)). N callers with the deadline D fail N / D times a second, so [either deadlines or goodput give way](deadlines.md).
The pacer favoured deadlines. It had two bursts, timely and late rounds, a test for overload that needed a recent success, and a separate path for deadlines of up to 1 s.

## Design

One rule replaces those (B7): beyond a fixed rate, a failure waits until no request waits for a slot, or the processors are half idle. A retry then arrives when the node can serve it, so each operation of a backlog fails about once.
Neither signal depends on successes, so a pause of the voters or a long collection cannot switch the protection off.

| Alternative | Result |
|---|---|
| One further failure for each success | Not built. A failure with its retry costs about half as much as a success, so a lasting overload would keep two thirds of its goodput (estimated) |
| An expired request stays queued, and succeeds late | Not built. It wastes nothing for callers that retry. But it applies writes long after their deadlines, and in a long queue no call would be on time |
| Telling callers that retry from those that do not | No cheap signal was found. Hence the limits of 20 s and a quarter of the memory |
| 4,000 failures a second for each processor, after 32,768 | On one processor, the burst alone took the first 3 s of the overload. Now 2,000, after 4,000 |
| Rounds of 256 for each processor | No gain: the scaled run below drained in 12.6 s, against 11.3 |
| Idleness from one sample of the run queue | A saturated node is idle while a peer collects. It then released thousands, which timed out again |
| The same, smoothed | **Wrong on an idle node.** Timers fire together, so the sampler saw a long queue at 20% load. Failures in an outage were 5.4 s late |
| **CPU time, or the delay of the pacer's own cycle** | Chosen. They are 0.44 s late. The delay of only its sleep missed three nodes that share four cores |
| Removing the longer default timeout (B19) | Not done. Those calls would fail and be retried where they now succeed. It no longer needs a recent success |
| Waking successful callers in rounds of 8 to 32 | On one processor it smoothed the dips of collections, with no gain in the mean. At full size it gave 382 and 360 thousand operations/s, against 366 and 333, and drained in 13.8 and 14.9 s, against 14.4 and 14.5. Single runs, so not adopted |

## Result at full size

An idle 32-core guest, one run each, with no violation or false expulsion. *After* also has other changes to the write path and to takeovers.

```sh
scripts/bench-variant ./roamkv workloads/dense-overload-3.json duration_s=16 call_deadline_s=1 --gomaxprocs=8 \
  'events=[{"at_s":1,"action":"rate","factor":25,"duration_s":4}]'
```

| Build and deadline | Thousand operations/s in the burst | In 15 s, or until drained | Drained, s | Peak GB |
|---|---|---|---|---|
| 7bafc25b, 1 s | 106 | 32 | Never: 5.8 million unfinished | 6.5 |
| After, with pools of 4,096 callers: the *peak* | 522 | 419 | 12.6 | 2.4 |
| 250 ms | 262 (50%) | 333 (79%) | 14.5 | 5.5 |
| 1 s | 295 (57%) | 366 (87%) | 14.4 | 5.6 |
| 2 s | 327 (63%) | 381 (91%) | 13.4 | 5.7 |
| None | 405 (78%) | 477 (114%) | 9.3 | 5.5 |

The burst is now only 3 to 3.7 times the peak. Large pools supersede 12% of the operations and small ones 2%, and those do not count as goodput. Without deadlines, the waiting writes of a key share commits.

## Each change's own gain

Three nodes of one processor on four cores of a busy guest, with `records=90000 ops_per_s=14000 moves_per_s=560 churn_per_s=14`, a burst of 2.5 s, and pools patched to 16,384 callers. Runs alternated.
Each cell is thousand operations/s over 11 s. With pools of 1,024, the peak was 71 to 96, depending on the neighbours.

| Deadline | 7bafc25b | The pacer (223ad4b7) | And late read rounds |
|---|---|---|---|
| 1 s | 49, 42, 41 | 56, 48, 52 | 62, 57, 57 |
| 250 ms | 35 | | 54 |
| 2 s | 31 | | 59 |
| None | 69 | | 75 |

**Late read rounds (O26).** In an overload every witness is late at times, so Go reads were submitted, and queued behind the writes for the same echoes. They now keep waiting in a round.

An embedded node on two cores, whose application starts a goroutine for each write until 600,000 wait, and then offers a third of the capacity. One run each, and *after* has the other changes too:

| Deadline | 7bafc25b: thousand writes/s after the burst | After |
|---|---|---|
| 250 ms | 36 | 60 |
| 1 s | 52 | 55; with 400,000 callers, 66 |
| 2 s | 39 | 57 |
| None | 150 | 96, of which 2.5 s were a stall |
| 250 ms, 400,000 callers, and the voters pause for 1.5 s | | 52, and 75 again 2 s after the pause |

With 2,000 callers, that node sustains about 71, and up to 115 for 3 s. A third of the latter was offered after the burst at 1 s, so half of that backlog was left after 16 s.

## The cost of a wait

On a busy node no call selects on its context any more. That removes a wake-up for each timeout, a `sudog`, and the channel that most contexts allocate on demand. A waiting write also has three frames fewer for the collector to unwind, which was not measured alone.

**Successful calls gained nothing measurable.** In three alternating profiles, `selectgo` fell from 2.8–5.8% of the CPU to 0.7–1.2%. But `Execute`, the wake-up and the poller together took 14.1%, 10.7% and 12.4% before, and 11.4%, 11.0% and 14.7% after. The cache misses of a wake-up only moved.

A call still allocates its ticket of 160 bytes, which is 1% of a dense node's CPU. Queues keep pointers to completed tasks, so reusing one could complete the wrong call. A waiting write's stack stays at 4 KiB.

## What remains

- **Failures are late.** On two processors, 25,000 callers that call again at once with deadlines of 250 ms now complete 67,000 to 72,000 calls a second, as many as with a deadline of a minute. But the slowest failure is 4.8 s late, where it was 0.5 s.
- **Goodput is low while callers pile up.** Starting goroutines at five times the capacity takes both cores of the embedded node. Its own goroutines wait behind them, and complete 1% to 15% of the peak, with or without deadlines, as before.
- **An application that starts a goroutine for each call bounds its own memory.** Without retries, a million callers piled up in 12 s, before and after. Their failures now return at 64,000 a second, and before at up to 490,000.
- **Each collection stalls all three nodes,** since every write needs them. That causes the remaining dips, in which goodput halves.
- **The Redis port is unchanged, and misses 80%.** Its waiting commands stay in their sockets, so a node's memory stayed under 320 MB. Single runs on one processor:
  - 4,000 connections with pipelines of 64 completed 18 to 41 thousand commands a second at deadlines from 250 ms to none. 32 connections completed 35 to 76. Equal shares give each connection one call at a time, so all pipelines finish late.
  - 9,000 connections without pipelines and with deadlines of 250 ms completed almost nothing in 6 s. With a second core for the client they complete about half of the peak ([K1902](../bugs/k1902-redis-goodput-falls-in-overload.md)).
  - The scaled run above with `--interface=resp` kept 75% of its peak with 1 s and without deadlines. With 250 ms it kept 47%, and left 431,000 operations unfinished. Its client runs in the node's process, and sends commands whose callers have given up.
