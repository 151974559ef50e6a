# Both fleets on separate machines, for the fifth release

**Question.** Which targets does the finished code meet on machines of uneven speed? The [manual](../../docs/scaling.md#figures) has the tables, and `reports/` their reports. No run had a violation.

| Target | Result | Commit |
|---|---|---|
| Dense crash at peak: 99% in 3 s, all in 5 s, the others' p99 under 250 ms | **Missed.** 4.0 and 3.3 s; 7.3 and 12.5 s; 9.9 and 5.0 s. No false expulsion and no unfinished operation | 478abb05, 23de76d3 |
| Dense steady: p99 of 20 ms for a write and 40 ms for a takeover; 1.5 cores; 2.5 GB | **Missed.** 367 and 472 ms; 260 and 405 ms; 2.0 and 2.1 cores; 4.0 GB, with the load generator | The same |
| Dense storm, at half size | Its rate was served, with the others' p99 at 1.0 s | 33b8da91 |
| Any two dense machines, at half size | Met: no loss and no operator | a51ad1cb, 1f471855 |
| A dense zone within 40 s, at half size | **Missed**, [twice](where-the-time-goes.md#the-other-faults-at-half-size) | The same |
| A power cut, at half size | No loss, and the cluster served within 60 s. But [half of the devices needed about 80 s](cold-loads.md), and 36 million operations were unfinished | 33b8da91 |
| A dense roll with no error but fencing, at half size | **Missed.** [7.8 million errors and one false expulsion](dense-roll.md) | a51ad1cb |
| 240 nodes, a crash in a burst: 99% in 2 s, all in 5 s, no backlog 5 s after it | Met with 1.6 and 2.7 s; **missed** with 5.5 s. In `fleet-events`, all needed 2.8, 3.9 and 8.5 s | 478abb05 |
| A roll of 240 nodes | It finished, with 118,730 errors and two expulsions (K37) | 4df1c2a6 |
| 1,000 nodes form and load; a node, the leader and a rack each take under 3 s | Met, and met with 0.76 and 2.9 s; **missed** with 16 s | 478abb05 |

The storm, the power cut and the roll precede the longer default timeouts of an overload (B19), which helped most where such backlogs form.

## The dense crash, before and after B19

| | ad199c09 | 478abb05 | 23de76d3 |
|---|---|---|---|
| Half; 99%; all, s | 2.0; 9.8; 33 | 1.4; 4.0; 7.3 | 1.4; 3.3; 12.5 |
| Errors that were retried | 13 million | 269,000 | 216,000 |
| Cores withheld on the three worst machines | Over 3.6 | 2.9, 2.4, 2.2 | 4.3, 4.1, 3.5 |
| Survivors that needed over 5 s | All 47 | 7 | 7 |

The machines differed in each run, so this table does not isolate that change. [Two runs on the same machines](where-the-time-goes.md#the-other-faults-at-half-size) do.

## The first fleet costs more than in v0.3.0

`fleet-events`, three runs each, on different machines. v0.3.0 (91d0bc2) read under its lease and committed on two voters. v0.4.0 was not measured with this workload.

| | v0.3.0 | 478abb05 |
|---|---|---|
| A write's p99, ms | 69 (59 to 69) | 98 (62 to 100) |
| Cores; MB for each node | 0.32; 217 | 0.41; 321 |
| The others' p99 at four times the load, s | 0.56 (0.35 to 0.62) | 4.0 (2.6 to 4.2) |
| All write again after a crash in that burst, s | 1.1 (0.93 to 1.4) | 3.9 (2.8 to 8.5) |

## Earlier single runs

These ran once each, on machines of 4 cores whose speeds differed by a factor of 1.9 to 2.4. None had a violation or an unfinished operation, and those in the tables had no false expulsion.

| 1,000 nodes on 125 machines, commit 4df1c2a6 | `growth-crashes-1000` | With twice its devices and load |
|---|---|---|
| Devices; operations/s | 1,000,000; 62,500 | 2,000,000; 125,000 |
| The cluster forms; its load ends, s | 6; 20 | 7; 26 |
| A write's p50; p99, ms | 8.5; 144 | 15; 176 |
| Cores; MB for each node | 0.14; 84 | 0.17; 96 |
| All devices write again after a node's crash, s | 0.42 | 0.64 |
| After the leader's | 0.68 | 1.4 |
| After that of 20 nodes without their exit watchers | 3.4 | 4.1 |

The last row includes 1.3 s until their leases have ended. Every new home then waits for the slowest of all members.

| 240 nodes on 120 machines | Result |
|---|---|
| `fleet-burst-crash`, commit 5a787430: a crash during 20 s at four times the load | 99% of its devices wrote again within 1.9 s, of which they reconnect for 1 s, and all within 8.7 s. The backlog was gone 2.4 s after the burst |
| `fleet-zone-roll`, commit 4df1c2a6, with `--nodes-per-voter 1`: every node drains and restarts | No handle was lost. 0.05% of the calls timed out and were retried, and two draining nodes were expelled as silent |

A repeat at 7355a31f, on machines whose speeds differed by 4.0, was worse. The three crashes among 1,000 nodes took 1.4, 24 and 4.2 s, and all eight nodes of one machine were expelled, five of them as silent.
At 240 nodes, 99% wrote again within 2.6 s and all within 9.8 s, and the backlog was gone after 5.2 s.

Most of the late devices and of the logged refusals were on the few machines from which the hypervisor withheld 1.3 to 3.2 cores.
