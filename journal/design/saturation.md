# A saturated member sheds work

## Problem

On 120 nodes of real machines, the tail of every large event lay on three or four slow machines. Demotion as `slow` reached eight nodes 1.3 to 3.6 s into a burst. Then the cluster counted as overloaded,
where that demotion needs 32 times the usual round trip, and nobody else was demoted. The former B10, a flag in a voter's acknowledgements, could move only the spare.

## Options

| Option | Judgement |
|---|---|
| A graded latency in each voter's replies | Not built. It moves neither homes nor logs, so it would be a second mechanism beside demotion |
| A faster `slow`, also in an overload | Not built. It moves the coordinator role and replicas, and its back-off grows eightfold, so each wrong choice is expensive |
| **A lighter reason, from the same round trips** | Homes, held logs and the spare move. It replaces the flag, which bc6133b is the last commit to have |

## The threshold

98e0e65 added the reason, and e66235a raised its threshold.

| Version | In an evenly overloaded cluster |
|---|---|
| Three times the usual round trip, at once, and a newcomer displaces the oldest | 24 nodes on 6 cores changed 45 and 47 demotions in a run. Lookups waited up to 2.5 s for rebuilds, and the last device took 3.1 s against 1.4 |
| Four times and 20 ms, for 250 ms, with no displacement | 64 nodes on 8 cores, closed loop: 48,000 to 51,000 writes/s against 62,000 to 65,000 without it, with 14 to 16 demoted. 60 nodes at a light load: p99 200 to 780 ms against 90 to 240 |
| Four times and 100 ms | 47,000 and 61,000 writes/s; p99 88 and 172 ms |
| **Eight times and 100 ms** | 54,000 and 65,000 writes/s; p99 76 and 218 ms; 0 to 2 demoted |

A rebuild waits for the slowest member's report, which is the saturated member itself. On the real machines that took up to 1.1 s. So moving a home costs about as much as a second of leaving it.

## What it gains

In the simulator, a member with ten times the round trip of an overloaded cluster has lost its homes and logs after one second, and other nodes' takeovers no longer wait for it.

On real processes, six nodes had links of 6 Mbit/s, but one of 2.5, and were offered 1,500 takeovers/s, of which they could serve 1,000. These runs have the last threshold.

| p99 of other nodes' records, s | The fault's third second | Its fourth | The backlog drains in, s |
|---|---|---|---|
| Without the rule | 3.4, 3.4, 3.3 | 2.3, 2.3, 2.3 | 1.0, 1.1, 0.7 |
| **`saturated`** | 1.0, 1.3, 1.1 | 1.2, 1.1, 1.5 | 0.3, 0.3, 0.4 |

**With slow processors no gain was shown.** That model has 12 nodes on six cores, all voters, and two of them share one core with three busy loops. The load is 60,000 operations/s for 7 s, and a third node crashes after 3 s.
These runs have the second threshold, and data on a memory file system. The host withheld over a fifth of the CPU in the first of each row.

| With owner logs | Last device, s | Others' p99 in the burst, s |
|---|---|---|
| Neither rule | 10.6, 4.8, 3.0, 6.8, 3.3, 3.8 | 11.2, 2.7, 1.7, 4.5, 1.7, 1.7 |
| The former flag | 11.4, 3.5, 3.0, 5.3, 2.9, 3.3 | 10.9, 1.6, 1.5, 3.0, 2.6, 2.3 |
| **`saturated`** | 10.6, 4.0, 2.7, 6.0, 4.1, 2.6 | 10.1, 2.1, 0.7, 3.4, 2.8, 1.3 |
| The same, but homes stay | 9.5, 5.5, 3.5, 6.2, 3.4, 4.2 | 8.9, 1.9, 1.8, 3.4, 2.8, 2.2 |
| The same, and it gets no third copies | 9.5, 5.0, 3.8, 4.2, 4.5, 3.8 | 9.1, 1.9, 2.1, 2.3, 2.2, 1.9 |
| That, and takeovers neither narrow nor wait for a congested home | 10.4, 4.0, 3.0, 5.8, 4.6, 6.0 | 9.3, 2.3, 2.1, 2.0, 2.2, 3.2 |
| The former flag, and takeovers do not wait for a congested home | 12.6, 3.2, 3.7, 4.1, 6.1, 5.6 | 12.6, 2.2, 1.3, 2.3, 3.1, 2.7 |
| That, and they do not narrow | 11.3, 6.7, 3.1, 3.8, 6.0, 4.3 | 11.5, 4.0, 1.4, 2.0, 2.9, 2.2 |

| With direct writes | Last device, s | Others' p99 in the burst, s |
|---|---|---|
| The former flag | 8.0, 5.9, 6.2, 6.6, 6.8, 6.2 | 7.7, 2.7, 3.8, 5.3, 4.2, 3.6 |
| `saturated`, and no third copies | 8.3, 2.2, 4.3, 5.9, 2.3, 6.5 | 7.7, 1.8, 3.3, 4.3, 1.3, 3.4 |

Demotion changed three to seven times even without the new reason, so `slow` probably covers most of this model. On [60 separate machines](../measurements/fleet-overload.md#method), the last device took 3.5 s in one run, and 7.9 and 8.1 s without this reason and `slow` in an overload.

A first model had weak nodes that were no voters and kept up with the burst. There `saturated` fired only in the crash's own peak: 0.94, 0.75, 1.60, 1.43, 3.07 and 0.99 s, against 0.64, 4.86, 0.90, 1.02, 1.29 and 1.28 without.
