# Pauses, drains, lost zones, power cuts and offline records on six dense nodes

Each row is one run of `scripts/bench-variant` on an otherwise idle guest of 32 cores, whose host withheld up to 1.8 cores unless the text says more. Runs of one build differ by up to twofold there, so only large differences count.
A node has five processors unless the row says eight. None had a violation or a false expulsion. The later builds also have the other changes of their time, so the sections below give each change's own gain where it was measured.

| Measure | Target | At 9a61bc61 | At 501ad9ae, with the limit on copies | Notes |
|---|---|---|---|---|
| `dense-pause-6`: all write, after the pause | 5 s | Never; 24 s with a wider window | 14.4 s | [Reclaims](../design/reclaims.md) |
| `dense-drain-6`: the others' p99, against about 35 ms | Twice | 625 ms | 161 ms | See below |
| The same: 99% resume, of which 10 s are the period | | 15.0 s | 10.1 s | |
| A status poll: the others' p99 | Twice | 329 ms | 35 ms | See below |
| `dense-zone-loss-6`, eight processors: all resume | 40 s | 19.6 s | 19.6, 21.7 s | |
| `dense-offline-6`: live heap for an offline record, over all copies | 200 bytes | | 170 bytes | |
| The same: p99 of its first takeover | 50 ms | | 83 ms | A connected device's takeover had 79 ms |

At 163b96ae, with eight processors:

| Measure | Target | Result |
|---|---|---|
| `dense-pause-6`: all write, after the pause | 5 s | 10.6 s. It was 12.2 s at 9a61bc61 with a wider window |
| `dense-power-loss-6`: all nodes ready, after their restart | 60 s | Not within the run's 55 s, with 2.4 cores withheld; **6.3 s** with the change below |
| The same: all 3 million devices write | | 64 s; 61 s. That is 55,000 takeovers/s on five nodes, at 25 cores |
| `dense-double-6`: 99% resume | | 22.8 s. With 5.5 cores withheld it collapsed, and left 2.2 million operations unfinished |

## What stands in the way

- **A pause.** The reclaims ended 1.6 s after the rejoin, and covered 80 to 90% of the handles. What remains is 500,000 plain writes on one node, beside its usual load. It completed about 90,000 operations/s with eight processors, and 50,000 with five.
  Loads took 1.9 s of its 71 CPU-seconds, the shards' other work 26, and the callers 16. The target needs a cheaper write.
- **A drain.** With `GOGC=400`, the p99 of each 2 s was 17 to 38 ms during the drain, against 34 to 487 ms, so most of the excess is garbage collection on nodes whose heaps grow.
  The drain's first 2 s still had 193 ms, which makes 121 ms for the whole. All of the node's homes and voters move at that moment; which of those it is was not traced.
- **Twice the density.** The 99% took about 2.8 times as long as in `dense-6`, for twice the takeovers under a longer peak. No function of the store had over 2% of the profile. A backlog's new memory had more: clearing it, and the callers' stacks.

## Readiness yielded to takeovers

A restarted node is ready once it has compared its partitions with the other voters. Like every copy, that got a thirty-second of its budget for as long as takeovers lasted (B12), which after a power cut is a minute.
A load balancer would have sent all devices to the first node that was ready. Those comparisons no longer yield. With 480,000 records both builds were ready after 8 s, so only the full size shows it.

## A drain dropped its records

A drain hands its records over only if its period leaves time for that. The threshold was 125 µs for each handle, from before the shards. So even the default period of a minute was too short for 500,000 handles, and every takeover paid for a load.
On 240 nodes, a roll by zones with 25,000 handles and a period of 3 s missed the threshold by 4%. Its loads took 280 ms, and 555,000 acquires timed out.

Four nodes with 80,000 handles each, drained in 6 s, one run each: a takeover's p99 was 39 ms with drops, and 15 ms with handovers. The cluster's CPU time was equal, and the draining node's rose by 23 µs for each handle. The threshold is now 25 µs, for each shard.

## The overview visited every record under a lock

It ranks the hot keys by two passes over all records. For 300,000 records those held the shards' locks for 96 ms of each request, in steps of 0.3 ms with no pause between them. Now only a copy of the pointers does, for 7 ms.
The figures in the table are from before that change.

## Copies filled every sync

Once the takeovers of a lost zone had ended, the copies began at full speed, and the p99 rose to 2 to 9 s with a third of the cores idle. Their budget is about 100 MB/s for each node, more than the disk had to spare, so each sync carried up to 16 MiB.

| Unsynced copies | Highest p99 of 2 s during the copies | From the last resume to three copies |
|---|---|---|
| No limit but the log's 16 MiB | 2,684 ms | 10.2 s |
| **512 KiB (B12)** | 436 ms | 9.9 s |

The limit adapts by itself: it binds only if a sync takes longer than a tick's budget. A controller of the budget would have needed the disk's latency without copies, and was not built.

## Offline records

The index takes 50 to 56 bytes for each copy. The garbage collector's headroom can double that in the resident size: three nodes with 2 million offline records had 173 more bytes for each copy just after their load.
An index outside the Go heap would avoid that. It was not tried, because keys alias the index's rows, and rely on the collector to keep a replaced array.
