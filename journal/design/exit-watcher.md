# The exit watcher

## Problem

A crashed process was noticed only when its lease ran out. The devices of one node in 24 resumed in 0.75 s, and the leader's in about 1 s.
A shorter lease would expel nodes that only pause.

## What proves an exit

Linux frees a process's memory before it closes any descriptor. Milliseconds from `SIGKILL`, measured with the prototype:

| Process | Robust futex | Pipe or pidfd | Last FIN |
|---|---|---|---|
| 128 MiB | 0.2 | 26 | 26 |
| 4 GiB, 15,000 sockets | 0.2 | 1,120 | 1,120 |

So the watcher waits on a robust futex. It trusts even that only for time: it revokes the lease in shared memory first. With a false notice for an isolated
node, the prototype had 862 violations without the revocation and none with it.

| Choice | Alternative, and why it lost |
|---|---|
| The page holds the lowest valid incarnation | The prototype's flag was permanent, so a falsely reported node never read locally again |
| The notice has the join token and the leader's term | With the name alone, a late notice deposes a restarted leader |
| The host's executable, run again; or a sidecar | A separate command alone needs a second binary, which is no one-line change for an embedder |
| The runtime's crash output wakes the watcher | A panic's stack traces precede the exit, and never end if standard error is blocked |
| The leader proposes at the first notice | Collecting for 2 ms delays every crash, and a zone's 8 notices arrived over 14 ms anyway. The cost: that zone's second epoch came 135 ms after the first, on a saturated leader |

One draft was wrong: a revoked node sent its notice *instead of* renewing. If it had missed its expulsion, nothing told it, and it never rejoined. The simulator
found that in 5 of 1,500 seeds.

A watcher has 3.2 MB of private memory.

## Each change by itself

All runs have the fleet's load for each node, `reconnect_spread_s` 0.05 and one processor a node, on a 32-core machine that other work shared. *Small* is 8 nodes on
8 cores, with the 1,070 displaced devices for each survivor of a cluster of 24.

| Change | Before | After | Kept |
|---|---|---|---|
| The watcher (prototype, a survivor's share of 240 nodes) | 575 ms | 86 ms | Yes |
| The immediate election (likewise) | 410 ms | 110 ms | Yes |
| Installing a map on arrival | Up to 10 ms of waiting | The prototype measured no gain | Yes |
| A member search that copies no members: planning at 1,000 nodes | 8.1 ms | 2.8 ms | Yes |
| Opening data connections in advance: the last rebuild in an idle cluster of 24 | 58, 138 ms | 21, 28, 49, 19, 20, 18 ms | Yes |
| No doubling of the acquires' slot timeout while writes are fast: other takeovers in the 400 ms after a silent death, of 267 (small) | 93, 72 | 194, 204 | Yes. Resume was 0.53, 0.57 s before and 0.61, 0.61 s after |
| A short drain drops its records, 24 nodes | 0.67, 1.62, 0.50, 0.44 s | 0.41, 0.56, 0.69, 0.32 s | Yes. On machines, handovers took 2 to 4 s |
| The paced data poller also reads the control lane (small) | 155, 164, 205, 175 ms | 166, 174, 169, 205 ms | No |
| That, and a window of 128 for the loads of a dead owner's records | Others' p99 39 to 48 ms | 156, 198, 178, 153 ms; 32 to 38 ms | No |
| A window of 64; of 32 (one run each) | | 242 ms and 35 ms; 281 ms and 23 ms | No: time to resume comes first |
| With 128, copies wait for 400 ms after an expulsion | | 219, 191, 186, 201 ms | No |

## Result

24 nodes and 600,000 records. In parentheses, the cores that were idle just before the event; a recovery can use about 12 more.

| Event | Resume in seconds | Target |
|---|---|---|
| Crash of a voter | 0.23 (19), 0.23 (16), 0.28 (12), 0.30 (8), 1.15 (3) | 0.25 |
| Crash of the leader | 0.30 (13), 0.41 (10), 0.28 (7), 0.57 (5), 0.74 (5) | 0.3 |
| One device of an idle cluster, which reconnects after 0.024 s | 0.026, 0.047, 0.027 | 0.05 |
| The same for the leader | 0.027, 0.027, 0.027 | 0.1 |
| Silent death | 0.60 (12), 0.64 (8) | 0.6 |
| A zone of 8 | 2.2 (21), 3.2 (6), 7.2 (6) | 1.5: missed |
| The longest stall of a 50 ms drain | 0.31 (11), 0.40 (8), 0.55 (7), 0.69 (6) | 0.25: missed |

Other devices' p99 was 64 to 69 ms in the two quietest crashes, eight times the steady figure. The target of twice is missed.

## What limits it now

The expulsion commits 11 to 37 ms after the kill. The rest is about 100 µs of CPU for each takeover, the load generator included, and the voters' single processors saturate first.
The profile is flat: reading the log 10 to 15%, garbage collection 10%, socket writes 10%, growing the callers' stacks 7%. No change lowered that cost measurably.

**240 nodes on 120 machines** resumed in 0.37 to 0.46 s, where the steady takeover p99 was 100 ms and the maximum 507 ms. After a voter's crash, the last node had the map at 102 and 119 ms,
and the last rebuild ended at 156 and 165 ms. The rebuild's tail is the slowest member: in each crash one node was the last reporter to at least 14 of the 17 or 18 new homes. An earlier run,
with a steady maximum of 887 ms, took 0.76 to 1.5 s although its rebuilds had ended by 0.25 to 0.46 s. So the last of 25,000 takeovers follows the network's own tail.
The protocol's timers add nothing: `simulate -fleet 240` writes the record after 12 ms, or 14 ms for the leader.

**240 processes on one machine** used 11.8 cores at only 10,000 operations/s, so most of their cost does not depend on the load. Nothing batches at 40 operations/s a node: socket writes took 22% of
the profile, the scheduler's wake-ups 18% and the sync loop 13%. A crash took 0.69 s at that load. At 50,000 operations/s, with about 9 cores to be had, the steady p99 was already 6 s and a crash took 6.5 s.
Such a run measures the machine's overload, not the recovery.
