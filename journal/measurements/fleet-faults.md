# A quarter of an hour of faults at the fleet's size

## Problem

Each fault had been run alone, or a few together for two minutes. Nothing had shown what one event leaves behind for the next, and no run had restarted every node.
`workloads/fleet-faults.json` puts them all into 15 minutes, with 240 nodes in 12 racks, 6 million records and 500,000 operations/s.

## What the benchmark lacked

Rehearsals and estimates found three faults before the run, and the run a fourth.

- The first machine decoded every machine's histograms at once: 120 times 87 MB. They are now merged along a tree.
- One external event anywhere cut the selection of every role to 250 ms.
- If a drain outlasted its `restart_after_s`, one pending operation by key kept the node down until the end of the run.
- A drain that took over 11 s counted as a false expulsion.

## The run on `91cf2ba`

It used 120 machines with **3** cores, one fewer than [other runs](../../docs/scaling.md), and `--gomaxprocs 2 --clock-uncertainty 100ms`. The histories were on a memory file system, so they survived
the loss of power. The slowest machine was 11% idle before the first event, and p99 was 226 ms.

643 million calls had no violation, and every record was readable at the end. **The run was not clean**: the roll left 187,344 operations unfinished, lost 25,372 handles and
had five false expulsions. The report counts nine, of which four were drains of 18 to 32 s.

| At, s | Event | All devices write again, s | Latency is normal after its end, s | Three copies again, s |
|---|---|---|---|---|
| 20 | A third of the devices reconnect in 10 s | | Not before the burst | |
| 55 | Four times the load for 20 s, served at 1.2 million/s, with a crash | 81 | 62 | |
| 160 | A rack is cut off for 20 s | 18 | 5.3 | 26 |
| 220 | A rack loses power and its network for 50 s | 28 | 18, from the cut | 17 |
| 310 | The leader crashes | 2.0 | 0.2 | |
| 335 | A voter crashes with its exit watcher | 3.1 | 1.4 | 10 |
| 360 | A voter's syncs take 400 ms | | 0 | |
| 393 | Two machines' disks are limited to 20 operations/s | | No visible effect | |
| 425 | Two machines' clocks are an hour off, in opposite directions | | No visible effect | |
| 480 | Five nodes drain and restart every 8 s, until all have | Below | 6.4 | 11 after the last |

Devices reconnect over 1 s, which those times include. The disk limits and the clocks came from outside, and are not in the workload.

## What failed in the roll

A restarted node regains devices only slowly, so the nodes that drain last carry up to twice their share. The slowest machine had two of them, and could not serve that.
The benchmark, unlike a load balancer, kept sending it devices. The unfinished operations end with the drains of those two nodes, which cancel their backlogs.
That overload was the machine's. Three faults of the store made it everyone's:

1. **A saturated node kept its homes.** Those two nodes were last in 314 slow rebuilds, and were demoted only for their disk. An observer replaced its oldest ping after nine others, even
   if it was unanswered, so no round trip above a third of a second was ever reported. In an overload, D4's limit is higher. The test of that limit had supplied its own reports of 5 s.
   An outstanding ping now keeps its sample.
2. **It got sound peers expelled.** It heard from some peers only after 10 s, and M8 expels the newer end of a link. Its other reports were withdrawn all the time, which a broken link does not cause.
   The leader now waits up to 100 leases while that continues. Ignoring the reports of a backlogged member was rejected, because a broken link causes a backlog too.
3. **Its handles did not resume.** It was expelled three times, and resumes waited behind new acquires. The [independent check](independent-check.md) found the same fault. They now have a window of their own, but a node that is starved of CPU [still loses handles](independent-check.md#resumes-in-overload).
   The report does not name the nodes of lost handles, so their attribution is an inference.

## The first two, reproduced

32 nodes on 16 such machines, 14 ms apart so that the cluster counts as overloaded, with the fleet's load per node. One voter gets 15% of the CPU and 1 Mbit/s for 45 s. The runs alternated.
The second build has both changes, which were not measured separately.

| | `91cf2ba` | `96854f3` |
|---|---|---|
| Takeovers of other nodes' records: the median second's p99, ms (92 to 100 before the fault) | 19,327; 23,622; 23,472 | 104, 96, 113 |
| Demoted as slow after, s | Never | 1.9, 1.9, 2.0 |
| Expulsions | 3, 0, 0 | 0, 0, 0 |
| The backlog has drained after the fault, s | 15.6, 4.2, 3.4 | 3.1, 2.2, 3.0 |

Longer measurements could have brought back [demotions in every burst](../design/demotion.md#what-failed). `burst-12` had none in three runs of either build, and drained in 10.7, 4.9 and 3.7 s before and 4.5, 4.3 and 3.3 s after.
One run of 48 nodes on 24 saturated machines of 2 cores (`227cc76`) had drains, a storm and a burst with a crash. It demoted the two nodes of one machine, finished every operation and expelled nobody.

## A power cut of every machine

`workloads/power-loss-24.json` on 12 machines of 3 cores, at commit `a309375` and the fleet's load per node. All lose power twice, and one node returns with an old and then one with an empty disk.
8.8 million calls had no violation, and nothing was unreadable or unfinished. All 600,000 devices wrote again 30 and 28 s after the cuts, of which 12 s precede their first attempts.

## Open

- The 15 minutes have not been repeated since those changes.
- A roll concentrates devices whatever the store does. The benchmark has no model of a load balancer that avoids a saturated server.
- In an overload a slow member keeps its replicas however long that lasts (D4).

[reports/](reports) has the reports of the runs on separate machines, each with its workload.
