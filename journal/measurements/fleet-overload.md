# Owner logs in an overload of separate machines

## Problem

With [owner logs](../design/owner-log.md), d10e001 was better than d015576 at the steady load, and far worse after a burst.
These are single runs of `workloads/fleet-events.json` on the same 120 virtual machines of 4 cores. The new build ran first, on memory that the host had not yet provided.

| | d015576 | d10e001 |
|---|---|---|
| p99 before the first fault, ms | 92 | 46 |
| 4x burst: million operations/s; p99, s | 1.72; 7.2 | 1.68; 35 |
| A crash in it: last device, s | 15.5 | 59 |
| A rack is lost: last device, s | 7.3 | 19.4 |
| Largest process, MB | 549 | 1,520 |

A few nodes stayed saturated for 50 s after the burst.

## Method

`workloads/burst-crash-60.json` on 60 virtual machines of one core shows the same at a thirtieth of the cost. On three of them, a real-time process took 3.5 of every 10 ms.
A throwaway build had switches, and wrote all counters each second. Machines differ, so only rows of one set compare. Sets A and C were saturated in a few places, and B and D nearly everywhere.

The step that mattered was to run the first prototype of the log beside it. That showed that the cause was in the implementation, and not in the three holders or the flush before a handover.

| Set A, one run each | Burst p99, s | Last device, s |
|---|---|---|
| d015576 | 4.4 | 9.4 |
| The prototype | 0.09 | 0.8 |
| With a flush before each handover | 0.11 | 1.2 |
| And appends to all three holders, of which two commit | 0.11 | 1.9 |
| 6472045 | 1.1 | 3.5 |
| Without `saturated`, or `slow` in an overload, as in the next three rows | 1.0, 1.1 | 7.9, 8.1 |
| Two holders | 0.8 | 6.7 |
| Batches always 5 ms apart | 1.1 | 7.3 |
| No bypass for a second, and longer timeouts for markers and flushes | 0.5 | 2.7 |

## Causes

| Evidence | Cause | Change |
|---|---|---|
| A stuck node made 150 reads a second, and 6 MB waited for it at each of its two partners | The poller read 64 KiB from each socket in a pass. A saturated node makes three passes a second, and a log needs 1.3 MB/s. Rebuild reports and acknowledgements waited behind the appends for 7 s | A socket gets half as many reads as there are ready sockets |
| `flate` took 7% of the slowest node's CPU, and the garbage collector 19% | Each compressed report allocated a compressor of 1 MB | A pool |
| Log payloads were a third of all allocation, and snapshots another sixth | A holder allocated each batch | Holders reuse that memory, and size a snapshot in advance |
| 700 to 950 pings and about 1,000 hedges a second on a stuck node | Fixed timeouts. To a saturated node, every peer is late | Markers back off. The timeouts of flushes, batches and repetitions grow with the voters' latency |
| A saturated voter kept getting third copies | A marker is seldom outstanding when a flush leaves | Flushes skip a spare that is demoted |
| In three of eight runs, one node had over 20,000 waiting calls. It had kept up until it began to receive 10 MB/s | The first voter to be demoted in the burst lost its replicas at once (R17). Its successor was a machine that had lost its own for being slow | Replicas move at once only if all late members are in one zone |
| Takeovers had 32 slots beside 2,500 writes in flight | The window of logged writes had 4,096 slots and did not narrow | Removed. cf213b2 is the last commit with it |

## Gains

| Set B, one or two runs. Each row adds to the previous | Thousand operations/s of 280 | Burst p99, s | Last device, s |
|---|---|---|---|
| Reused memory | 252 | 10.3 | 17.1 |
| The poller | 246 | 10.5 | 13.0 |
| Markers back off, and acquires get a quarter of the writes' slots | 261 | 9.9 | 16.1 |
| Later bypasses and repetitions | 262 | 9.5 | 18.8 |
| Later repeats of flushes, which skip a demoted spare | 267, 259 | 3.2, 5.7 | 9.2, 10.9 |
| For comparison: d015576 | 240 | 8.2 | 11.5 |
| The prototype | 276 | 0.8 | 9.0 |

Only the step for flushes is larger than the noise. The poller's has a test, and the rule for replicas and the pool of compressors were not measured alone.

| All of those, and the pool | Burst p99, s | Last device, s |
|---|---|---|
| Set C: d015576 | 7.1 | 11.9 |
| The wide window | 0.4, 4.1 | 1.1, 12.3 |
| The ordinary window | 2.5, 1.2 | 11.5, 4.5 |
| Set D: d015576 | 8.4 | 12.3 |
| With the rule for replicas, and the wide window | Never, 10.9, 16.4 | Never, 22.1, 23.6 |
| **With that rule, and the ordinary window** | 6.2, 7.2, 7.0 | 6.5, 11.1, 10.2 |

The wide window also had three false expulsions there. Every run's history was correct.

At 240 nodes, 91d0bc2 then served 99% of the burst with a p99 of 0.56, 0.62 and 0.35 s. After the crash in it, the last device wrote again in 0.93, 1.42 and 1.09 s.
Those were other machines than in the first table. [Scaling](../../docs/scaling.md#figures) has the rest, and [reports/](reports) the runs.

## What failed

- **The wide window.** On 72 nodes it had taken the crash from 8.7 and 1.9 s to 0.6 and 1.2 s, probably because it hid the poller's queue. When all nodes are saturated, it only lengthens every hop of a takeover.
- **64 slots for acquires and loads,** which protects other devices on one machine. In set C it cut a storm from 48,000 and 52,000 takeovers/s to 37,000 and 36,000, and doubled the others' p99.
- **A bypass that also waits for four times the log's own latency:** 1.8 and 12.2 s in set C, which is no change.
- **Flushing every 3 s:** 12.8 s in set B.
- **Returning failures more slowly to callers without a deadline:** no change on 120 nodes.
- **I first blamed the 13% more CPU** than the prototype's. But the build was slower at six times the load than the prototype at seven.

## What remains at 240 nodes

| Figure | Three runs | Cause, from the reports' slowest takeovers and timelines |
|---|---|---|
| Steady p99 | 56, 50, 59 ms | A batch waits for the slowest of three machines, and the host withheld half a core from a typical one. 120 nodes on quieter machines had 27 ms. The prototype waited for two |
| A voter crashes | 0.42, 0.48, 0.29 s | 99% of the devices took 0.31, 0.26 and 0.27 s |
| Storm | 414, 426, 406 thousand takeovers/s of 470 | Each waits 150 to 240 ms for a slot, and holds it for 125 ms |
| A rack is lost | 5.1, 5.2, 3.3 s | The expulsion takes 0.6 to 1.3 s, and 500,000 loads another second. Then 1% wait up to 1.1 s more for one slow voter, or for rebuilds. In two runs, a single lookup that was repeated twice added over a second, so 32965df repeats lookups sooner |

A rebuild (O8) needs a report from the slowest member, so one machine that cannot serve its own devices still delays the records of a crashed home.
