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

Three runs each, with no violation, false expulsion or lost handle. Expulsions and demotions are timed from the event to the leader's line in `--log-dir`.

**One machine,** at a73f21d, on reserved cores of a busy host: `taskset -c 0-11 roamkv bench workloads/health-12.json --log-dir logs --report report.json`.

| Event | Result |
|---|---|
| A broken link | No failed operation. The slowest took 1.01 to 1.03 s. From 1 s on, the median p99 of the 100 ms intervals was 5.0 to 5.2 ms against a steady 5.1 to 5.4, and the worst 8, 9 and 12 ms |
| A broken link between two zones | The same, with 1.03 to 1.12 s, 6.0 to 6.3 ms, and worst intervals of 8, 10 and **122 ms**. That one began at 1.1 s |
| The leader and a voter pause for 250 ms | No expulsion |
| A lost machine | Expelled after 0.36, 0.41 and 0.43 s |
| The same, after its demotion | 0.36, 0.37 and 0.38 s |
| A node receives nothing | Its devices wrote elsewhere after 0.87, 0.90 and 0.99 s |
| A zone receives nothing | 1.69, 1.72 and 1.75 s. **On six cores 2.08, 2.12 and 2.96 s,** because its 20,000 takeovers overloaded them. The last expulsion came after 1.3 s, and once 1.7 s |
| A node's link falls to 1 Mbit/s | Demoted after 1.44, 1.57 and 1.63 s |
| A zone's links do | All four nodes after 1.55, 1.59 and 1.63 s |
| A lost machine in a burst: `burst-crash-8.json` with `"watcher": "kill"` and `duration_s` 9, on six cores | Expelled after 0.39, 0.43 and 0.54 s. Its devices waited behind the backlog for 11 to 13 s |

At b224d8e, on a busier host, the same commands gave times within 0.12 s of these, with two exceptions. **A zone that received nothing took 1.88, 2.04 and 2.10 s,** of which 1.3 s preceded the last expulsion.
The machine that was lost in a burst was expelled after 0.45, 0.50 and **0.85 s**. Beside the broken links, the worst interval had a p99 of 14 to 20 ms, against a steady 10 to 11.

**Real machines,** at 2782a21:

| Workload | Result |
|---|---|
| `fleet-zone-link-48.json` on 24 machines | No expulsion or call error. The slowest operation took 1.10 to 1.14 s. From 1 s on, the median p99 was 36, 29 and 40 ms against a steady 31, 33 and 31. The worst of 140 intervals had 61, 80 and **105 ms** |
| `slow-zone-12.json` on 12 machines, at a round trip of 20 ms | The node was demoted as `slow` after 1.62, 1.66 and 1.72 s, and the whole zone after 1.68, 1.72 and 1.72 s |

One earlier run of `fleet-events.json` with 120 nodes had no false expulsion in its burst.

**The simulator:** `go test ./internal/testing/simulator -run TestRandomPairs -fault-pairs 2400`, where half of the seeds have owner logs. At 07e8c04, seeds 1,500 to 2,399 pass.
Seeds 0 to 699 passed at a73f21d. Of the 800 between, three showed faults that 07e8c04 repairs, and one exceeded a bound of 8 s that I had tried for a node with one link. It stays at 14 s.
At c9479ee, one of seeds 0 to 899 fails. In seed 295, another node left, rejoined and left again, which each time gave the slow node other observers. It was `saturated` after 1 s, but `slow` only after 5.7 s.

### Counts

Constants are the named numbers and the defaults of configurations in `internal/protocol` and `internal/runtime`. A review counted 408 at d015576. A script finds 402 of those, and omits six sentinels and derived values.

| Count | d015576 | Now |
|---|---|---|
| Rules with an id, for health and demotion | 7 | 9 |
| Excuses of a silence or a report | 10, which added up | 4 under one limit. Two of them also apply after many joins |
| Definitions of overload in `core` and `membership` | 5 | 1 |
| Constants for health and demotion | 40 in 10 files | 39 in 4 files, of which 28 are in `health/config.go` |
| All constants | 402 | 448 |
| All rules with an id | 93 | 133 |

**So the rules moved to one place, but did not become fewer.** Relays, resignations, padded pings and B10 took the place of what was deleted. The owner log and handles account for most of the other growth.
The last pass removed the separate rejoin back-off, the lifetime of samples, the tests by zone, the delay before other relays, and a prototype's second size of padding.
The hedging of writes, the transport's probes and the windows of admission still have their own measures.

## Goodput in a burst

**The goodput of `burst-12` is about 10% below that of d015576, so that target is missed.** Single runs vary by 20% on a shared machine, which hid the loss at first.
So these builds ran at the same time, each on six cores of its own, and with a shorter `duration_s`. Figures are thousands of operations/s, or the ratio to d015576.

| Build | Five at once, burst at 2 s: median of 8 | In pairs with d015576: ratios |
|---|---|---|
| d015576 | 176 | |
| 0dd671a | | 1.05, 1.08, 1.11 |
| da3a360 | | 0.86, 0.93, 0.99 |
| d84a993 | | 0.89, 0.89, 0.90 |
| 7c550d7, which added this package | 144 | |
| b10ac3f, dad2955 | 140, 142 | |
| a73f21d | 135 | |
| 5b088c2 | | 0.77, 0.87, 0.90, 0.92, 0.97, 1.00 |
| 5b088c2, without moves | | 0.75, 0.77, 0.84, 0.86, 0.90, 0.97 |

No run had a false expulsion.

- **7c550d7 is not the cause.** The loss is older, and that commit had 139 and 133 against its parent's 137 and 132, in consecutive runs.
- **1e0c5df cost 15% of the steady throughput for each CPU-second:** 0.80, 0.85 and 0.88 of 0dd671a's, against 1.02 to 1.08 for its parent. It read the raw clock with a system call that woke Go's monitor thread, which no profile shows.
  5d90a17 repairs that, and the steady cost is again that of d015576. Its effect on the burst is unclear: 0.90, 1.00 and 1.18.
- **I then blamed the takeovers,** of which the burst now completes 5,200 a second instead of 3,800. But the loss remains without them.
- **The rest is only partly explained.** In profiles without moves, growing the stacks of waiting callers took 7.6% of the CPU instead of 5.2%, mostly below `Execute`, and the peak memory was 10 to 30% higher.
  Most runs also demoted a few members as `saturated` (B10). Neither was removed and measured alone.
- **A later pair of profiles has no single cause either.** c9479ee served 122,000 operations/s against 141,000, and used 5% more CPU for the whole run. It completed half as many takeovers again, and twice as many calls timed out and were retried.
  No function added more than 0.6% by itself. The largest were `Execute`, the check for first writes (B2) and the clock.

## Expulsions in a new cluster

One of nine runs with 12 to 240 processes on one machine had two false expulsions, and its logs were not kept. On 60 real machines, 2 of 22 runs expelled working nodes about 2 s after the cluster had formed.
**Neither was reproduced:** seven runs with 240 processes, three with 108 and eight with 60 expelled nobody. But a build that logged each silence of over 70% of a lease showed two gaps in the excuses.

| Gap | Evidence | Change |
|---|---|---|
| The first requests start all handshakes at once. The overload signal came 2 to 4 s after the first election, and watchers connect over 20 ms for each member | In each run with 60 processes, 1 to 19 such silences occurred without that signal. With 240, they reached 0.74 s | Many joins excuse like an overload |
| A new leader had no reports, and so no overload | A run with 240 processes had 4 to 8 leaders, and the signal often returned over 1 s after an election | The leader inherits the signal of its last grant |

Since no run failed before the changes, their effect on expulsions is not measured.

## What failed

The simulator found most of these, with random pairs of lasting faults.

- **A node that could send to the leader but not hear it** was admitted and expelled five times in 13 s. A joiner now waits for a reply before it asks for admission.
- **Each end searched for its relay alone.** A follower needed 0.65 s, so a leader that was cut from both followers lost its term. The first end now proposes the relay that it has found.
- **"No grant since my previous renewal"** was true of every renewal that arrived, when every second one was lost. The leader now compares the newest grant that successive renewals name.
- **Two members resigned instead of the one that had a single link,** because they lacked that member and another zone. The leader now accepts only the members with the most failing links.
- **"More than half of the links are broken"** leaves two halves without a common relay. "At least half" expels a node needlessly when four nodes in three zones lose one zone link. Exactly half now resigns only if some peer is unreachable.
- **An idle cluster had no baseline,** so its first burst was no overload. Each observed peer is now measured once without traffic.
- **An idle node on a narrow link was restored and demoted in turn,** because small pings passed promptly. Some pings are now padded. A node that is slow only under its roles has no such test:
  on real machines, two were demoted four times each in 90 s while the back-off doubled. It now grows eightfold.
- **Padded pings that were 32 timeouts apart** took 6.5 s to demote at a round trip of 23 ms. Their interval no longer depends on the round trip.
- **A leader with one link** expelled members with which it had no relay in common, and once reduced the coordinators to two that could not reach each other. It now hands over.
- **The control lane tried only coordinators as relays for 0.5 s.** When the third zone's coordinator failed with a link between the other two, working members lost their leases.
- **Beside a broken link between two zones, the control lane tested a relay behind that link,** although the data lane had found it. A node that then lost its link to the leader found a relay 0.3 s later, and was expelled.
- **A node that rejoined and could not send** stayed for 12 s: it heard everybody, and its peers allowed it 10 s for handshakes. It now tests its links at once.
- **Testing only the zone of a broken link** left a split that crossed zones to be found pair by pair, in 1.7 s. The first broken link now starts a test of all.
- **A silence demoted its member, and the demotion then excused the silence** for 10 s. My first repair counted only demotions from before the silence. That expelled a slow voter just after its fellow voter's crash, so now only a demotion during an excuse is ignored.
- **In an overload, a node that received nothing stayed for 10 s,** because its watcher's heartbeats still arrived. That exceeded the 9 s timeout of `TestPythonFrontEndLeavesIsolatedNode` on a busy machine.
  A first draft stopped the heartbeats of an isolated node (N9). But a node behind a queue of 3 s is isolated too, so they stop only when no frame arrives at all.
- **Two slow disks in an idle cluster** were the only ones that synced, so their delay became the usual one. A demoted disk no longer counts.
- **Fewer pings delayed a demotion from 1.4 to 4.7 s,** because nine samples then spanned more than a sample's lifetime. With that repaired it takes 1.6 s. The 0.2 s buy about 55 of a node's 1,400 packets a second at 120 nodes (computed).
- **The check of requests failed without a fault of the product,** because the simulator reordered lookups, which then count as lost (O10). Pairs of faults now keep each connection in order.

## Limits

- A node that is expelled before it has tested its links, or that restarts, may join once more before it resigns.
- A node that is slow only under its roles gets them back every 256 s, until its next demotion. Without that limit, a repaired node stayed demoted for 34 minutes after its fourth demotion.
