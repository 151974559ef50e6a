# Demotion

## Problem

A slow node stayed a home, and put every node's takeover p99 at 4 to 6 s. A full disk expelled its node. A node with one broken link got its homes back on each rejoin, and stalled a third node's read for 10 s. One that the leader could not reach was admitted and expelled 15 times in 25 s.

## Options

| Option | Result |
|---|---|
| Expel the slow node | Not built. Its devices would load the others, and it would rejoin as slow as before |
| Each node reports its own delay | Not built. A node under a CPU quota pings only while it runs, and so sees normal round trips |
| Use the latency of ordinary requests | Not built. At 1,000 nodes a pair seldom talks, and a lookup's latency mixes the home's with the owner's |
| **Three peers time pings, and the leader compares** | One measure covers processor and link, for about 80 frames a second per active node |

## Results

`roamkv bench workloads/slow-{cpu,link,disk}-12.json`, on 24 cores of a shared machine with a load average of 30 to 80. The fault lasts 10 s. Figures are the p99 in ms, by second, of takeovers of records that the slow node does not own. "Off" is one run of the same build with `DemotionDelay` at an hour.

| Fault | Run | Before | Seconds 1, 2 | Seconds 3 to 10 | `normal_s` |
|---|---|---|---|---|---|
| A tenth of the CPU | Off | 20 | 80, 243 | 88-604 | 10 |
| | 1 | 42 | 940, 336 | 19-26 | 2 |
| | 2 | 24 | 419, 302 | 16-30 | 2 |
| | 3 | 16 | 92, 88 | 12-19 | 2 |
| 1 Mbit/s | Off | 10 | 10,130, 9,116 | 1,007-8,158 | 11 |
| | 1 | 20 | 1,208, 218 | 10-21 | 2 |
| | 2 | 26 | 1,208, 235 | 16-36 | 11: 75 ms in the second after the fault |
| | 3 | 14 | 1,275, 302 | 7-38 | 8: the 38 ms |
| 400 ms syncs | Off | 8 | 8, 8 | 8-27 | 3 |
| | 1 | 16 | 25, 18 | 11-17 | 0 |
| | 2 | 21 | 18, 15 | 14-25 | 0 |
| | 3 | 10 | 22, 10 | 7-19 | None: 22 ms in the last second, after the fault |

The single late seconds were not traced. Demotion gains nothing measurable for a slow disk, which hedged writes already avoid. Three more runs, made at the same time on 8 cores each, had a p99 of over 1 s before the fault and demoted nobody.

## What failed

- **"Four times the upper quartile" does not exclude an overload.** In bursts, five of six runs of 3 to 48 nodes demoted a healthy node as slow, and both 48-node runs demoted twelve at a time for broken links. The upper quartile was 1 to 6 ms outside the 3- and 12-node bursts and mostly 20 to 120 ms within them, with the slowest node up to six times that. Hence the overload state of D4. Twelve later runs of 12 and 48 nodes demoted nobody.
- **Moving replicas at once.** On 120 saturated machines the weakest tenth were demoted and restored in turn: 154 changes in a minute, and goodput fell from 1.90 to 1.76 million operations/s. Replicas now wait 32 s.
- **The slow node's report waited behind its own writes.** New keys in the moved partitions stalled for 5 and 8 s on a 1 Mbit/s link. On the bulk lane they stalled for 4, 4 and 5 s.
- **Pings in an overload** opened control connections whose handshakes timed out, and two healthy members were expelled. M8 now follows the overload state.
- **No round trip could be extreme.** The measurement ended below the limit for an overload, so [a saturated node kept its homes](../measurements/fleet-faults.md#what-failed-in-the-roll).
- **A disk with nothing to compare.** In an idle cluster only the demoted node syncs, so it stayed demoted, and a cluster of three kept two coordinators. One simulator seed in 10,000 found it.

## Limits

- Three nodes on three shared cores still demoted one another in five of six 50x bursts. Only homes and leadership move there. Members' backlogs are no sign of overload, because a slow peer causes them too.
- A cluster whose usual round trip exceeds 10 ms always counts as overloaded.
- Only the leader counts a crash loop, so a new leader starts again. The first two restarts get their duties at once, because an embedded node that closes without a drain looks like a crash.
