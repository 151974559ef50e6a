# A saturated node serves its peers first, and does not set their windows

## Problem

In a crash of the dense fleet, 12 of 48 machines lost 25% to 50% of their time to the hypervisor. Each node's counters, and execution traces of those with a backlog, showed four things.

| Where | What | Cause |
|---|---|---|
| Every healthy node | 18,000 to 35,000 calls by key waited for a slot, so each machine's p99 was seconds | A forward needs its home, its owner and that owner's holders, so most meet a slow node. The lower quartile then rises, the window narrows, and its slots expire later. A model showed that; the windows themselves were not recorded |
| A saturated node | Its own writes fell to 20 to 900 a second, and up to 15,000 forwarded writes waited for a slot | Its latency was the wait for a processor, but its windows narrowed to an eighth for it |
| Its shards | In one trace they ran for 24% of the time, and waited for the read barrier's mutex for 19%, up to 245 ms at once | Thousands of reads queued for that mutex, and each needed a processor to pass it on |
| Its shards' queues, in the pinned model below | A message waited for 100 to 250 ms on average, and then again at each hop | Each acknowledgement started the next waiting write. The poller also yielded behind all runnable callers |

## Changes

1. Forwards and acquires follow the lowest eighth of their latencies, and keep a large cluster's added slots up to twice the former latency (B2). Their slots then expire sooner, so a lookup is not repeated before four times the median (B4).
2. Reads queue for a mutex of their own before the barrier's. Shards and flushes only try the barrier's, and leave their requests to the next attempt.
3. From four processors, the poller does not yield. A busy node with a backlog also keeps its pacing, whose trial its stalls had failed.
4. A busy shard starts its waiting writes behind its messages (B23).
5. Its windows do not narrow for their latency (B23).

## What they gain

**The first, alone,** in `TestSlowOwnersDoNotDelayCallsForOthers`, a model of one dense shard: with half of the calls slow, the longest wait for a slot fell from 13.9 s to under 0.1 s. It holds with 65%, and fails with 75% (8.6 s).
The lowest sixteenth without the added slots failed there too, and left 135 calls a second to a uniform overload, where the existing test allows 128.

**All five,** in `dense-6` with `--gomaxprocs=8` on an idle guest of 32 cores, alternately. The host withheld some time in the first run before.

| | 8f5deec1 | 28388bd4 |
|---|---|---|
| 99% write again, s | 12.5, 6.7, 6.6 | 6.1, 6.4, 6.3 |
| All, s | 15.8, 7.4, 7.3 | 6.8, 6.9, 6.7 |
| The connected devices' p99, s | 8.3, 1.2, 1.3 | 1.6, 1.3, 1.7 |
| The p99 outside the events, ms | 5,134; 108; 124 | 16, 41, 44 |

**On 24 real machines,** with these and many other changes, no healthy node queued more than 271 forwards. The two saturated nodes kept committing 9,000 or more a second, had at most 195 forwarded writes waiting, and ended their backlogs during the peak.

**No gain of the other four, each alone, could be measured.** The model had six nodes with owner logs and 300,000 records. One was pinned, and offered more than it could serve: about 50,000 operations/s with four processors on one core, or 90,000 with two on two.
A peer crashed, and its devices reconnected over 4 s. Each row includes those above it. The figures are medians and ranges of five runs, with the variants side by side on rotating cores. A sixth run, in which the host withheld much, timed out or gave half these rates.

| Variant | One core: thousand operations/s | Its last device, s after the reconnects | Two cores: thousand operations/s |
|---|---|---|---|
| 8f5deec1 | 36 (24 to 37) | 1.9 (1.2 to 3.2) | 82 (71 to 88) |
| Changes 1 and 2 | 33 (26 to 41) | 2.0 (1.0 to 4.0) | 81 (70 to 95) |
| 3, from two processors | 27 (26 to 43) | 3.0 (0.9 to 4.3) | 75 (69 to 82) |
| 4 | 33 (25 to 42) | 1.3 (0.7 to 2.2) | 78 (70 to 85) |
| 5 | 33 (19 to 44) | 2.7 (0.3 to 5.2) | 75 (65 to 83) |
| Not kept: time slices | 28 (26 to 35) | 3.3 (1.8 to 4.1) | |
| Not kept: that, and new writes first | 32 (22 to 44) | 3.0 (0.8 to 4.4) | |

The pinned core's speed varied more than any variant, and the others' p99 by key was 0.5 to 3.2 s in all of them. The changes are kept for the fleet's counters and for `dense-6`.
With two processors, all five together were slower in 9 of 11 pairs, by 6% on average. The step came with the third, so such nodes yield again. That was not measured anew.

## What failed

- **Time slices.** The runtime preempts a shard after 10 ms, with its mutex, and puts it behind all runnable callers. A sleep of 30 µs after each 2 ms should have renewed its slice. But a stolen core exceeds the 10 ms anyway, and on two unshared cores goodput fell by 5% to 9% in three pairs.
- **New writes first,** while the shard's queue is short, so that a backlog stays out of the caches. No gain.
- **A shard for each processor.** In two pairs the others' p99 by key fell from 1.1 and 1.6 s to 0.6 and 0.5 s. But the backlog moved in front of the node, into the load generator, where takeovers cannot overtake it. It also [costs CPU](shards.md) at every load.
- **Short rounds of submissions with eight batches of messages.** The backlog moved into the submission queue, where acquires waited for 3 s. A round now has two batches and 512 submissions.

## The probe

With `real_probe`, the pinned node got no further devices from about 3 s after the overload began. In a second run it accepted again about 4 s after its backlog had ended, when its demotion did.
In the first, a demotion that ended during the overload was followed by a second, whose back-off (D3) outlasted the run.

## What remains

- **The callers take half or more of a saturated node's processors,** and the node cannot defer them: each has its goroutine before the node sees it. The shards had 22%. Every collection then stalls the node for 300 to 700 ms, which set the p99 of calls for its records in the model.
- A node that counts work for a congested peer as a backlog also denies that it has capacity. By the code, a saturated home may therefore keep accepting devices until it is demoted. That was not tested.
