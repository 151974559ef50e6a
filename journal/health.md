# Relays, resignations and one deadline

Rules M8, M14 to M16, D2 and D4.

## Problem

A clean crash took 0.2 s, and most other faults ten to a hundred times as long, because rules that were added one by one interacted.

| Fault, at d015576 | Result | Cause |
|---|---|---|
| A broken link between two zones of 18 nodes | 29 expulsions in 80 s | The leader expelled the member in most reports, and admitted it again untested |
| A zone cannot receive | 11 s | A quarter of the members answered late, which counted as overload |
| Any round trip above 10 ms | No demotion, ever | The same threshold |
| A machine is lost just after its own burst | 4.4 s | Its backlog extended the wait |
| A backlog, then starvation | 14.4 s | Extensions added up |

## Options

| Option | Verdict |
|---|---|
| Keep the reports, and test links before a rejoin | Not built. It ends the cycle, but a split of two zones still costs a third of the nodes |
| Send each frame on several paths | Not built. It multiplies the traffic to a paused or overloaded peer |
| A prototype: a router below the core, whose two ends agree on a relay | Fixed every row. It looked up an address for each frame, and lost or repeated route requests were races |
| **The path is part of the peer's state, and each end decides alone** | One atomic load for each frame. A proposal only makes the other end test its path |

## Results

Real processes on loopback, on a shared machine with a load average of 7 to 32. `roamkv bench` with 9 nodes in 3 zones, 18,000 records, 4,500 operations/s, 360 moves/s,
`reconnect_spread_s` 0.25, and one event of 8 s. Three runs each, with no violation, false expulsion or lost handle.

| Event | Result |
|---|---|
| `partition` with `peers` | No expulsion or error. The slowest operation took 1.02 s in the two runs that were read, and p99 was 5.2 and 5.5 ms against a steady 5.4 and 5.5 |
| `partition` with `peer_zones` | The same, with a p99 of 6.8 ms against 5.1. The worst 100 ms after the first second had 21 and 23 ms |
| A node receives nothing | Its devices wrote elsewhere after 0.83, 0.91 and 0.95 s |
| A zone receives nothing | 1.31, 1.33 and 1.33 s |
| A lost machine | 0.44, 0.47 and 0.49 s |
| The same, after its link was slow | 0.39, 0.42 and 0.45 s |
| A zone's links fall to 1 Mbit/s | All three nodes were demoted after 1.47, 1.49 and 1.57 s |
| Each node pauses for 250 ms | No expulsion |
| A machine is lost 3 s into the burst of `burst-12`, on six cores | Expelled after 0.38, 0.44 and 0.48 s. Its devices waited behind the backlog for 7.3 to 8.5 s |

| Count | Before | After |
|---|---|---|
| Rules with an id | 7 | 9 |
| Excuses of a silence or a report | 10, which added up | 4 under one limit, and 4 conditions on a resignation |
| Definitions of overload in `core` and `membership` | 5 | 1 |
| Tuning constants for health and demotion | 40 in 11 files | 37, of which 23 are in `health/config.go` |

The hedging of writes, the transport's probes and the windows of admission still have their own measures.

## Goodput in a burst

The prototype seemed to lose 7% of the goodput of `burst-12`. Thousands of operations/s on six cores of the shared machine:

| Build | One at a time | Four at once |
|---|---|---|
| The parent commit | 145, 174, 186, 221 | 118, 123, 151, 176 |
| This design | 128, 130, 137, 158 | 101, 130, 146, 165 |
| Without heartbeats | | 110, 123, 139, 180 |
| Without tests of paths | | 113, 135, 138, 165 |

It lost all four pairs of the first series, and the second shows no difference. No run had a demotion or a relay, where the logs were read. Call errors range from 343 to 410,000 for the parent alone:
they begin when the backlog exceeds the 5 s timeout, and so magnify any difference. In one pair of CPU profiles, the send path and the health code took 4.4% before and 4.9% after.
**These runs neither explain a loss nor exclude one.**

## What failed

The simulator found all but the fifth, mostly with random pairs of lasting faults.

- **A node that could send to the leader but not hear it** was admitted and expelled five times in 13 s. A joiner now waits for a reply before it asks for admission.
- **Each end searched for its relay alone.** A follower needed 0.65 s, so a leader that was cut from both followers lost its term. The first end now proposes the relay that it has found.
- **"No grant since my previous renewal"** was true of every renewal that arrived, when every second one was lost. The leader now compares the newest grant that successive renewals name.
- **Two members resigned instead of the one that had a single link,** because they lacked that member and another zone. This is open: membership settles, but seeds 75 and 77 of `-fault-pairs 100` fail. The leader should first accept the member with most broken links.
- **"More than half of the links are broken"** leaves two halves without a common relay. "At least half" expels a node needlessly when four nodes in three zones lose one zone link. Exactly half now resigns only if some peer is unreachable.
- **An idle cluster had no baseline,** so its first burst was no overload. Each observed peer is now measured once without traffic.

## Limits

- A link that loses packets but still delivers through TCP answers late, and so counts as a queue. It gets no relay.
- In an overload, or after its demotion, a node that receives nothing can stay for 10 s, because its watcher's heartbeats still arrive.
- A node that restarts forgets its broken links, and may join once more before it resigns.
