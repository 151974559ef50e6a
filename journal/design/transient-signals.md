# Demoting the slow machines, and no others

**Problem.** In [the dense fleet on 48 machines](../measurements/where-the-time-goes.md), the leaders logged 246 changes of demotion. Each machine sampled the time that its hypervisor withheld, so the demotions can be compared with that.

| Figure | Value |
|---|---|
| Demotions that began | 109, of 43 members |
| Of those, on a machine that lost under 10% in that second | 76 |
| On one that lost 20% or more | 15 |
| Members that were out of their sets from 28 s before the traffic to its end | 12 to 18, at a limit of 16 |
| Time that machines losing 20% or more were out of their sets | 27% in the load, 82% in the traffic |
| The same for machines losing under 10% | 14% and 27% |
| Rebuilds in the 45 s of traffic | 629 in 46 epochs; median 0.15 s, longest 2.6 s. Some rebuild ran during 21 s |
| Homes of the crashed node | All went to seven members that had just been restored |

Later runs on 24 machines recorded every round trip. Those traces were replayed through the detector, which shows its decisions but not their effects, and omits the padded pings.

## Causes and changes

| Cause | Evidence | Change |
|---|---|---|
| Brief delays of healthy members | Most first demotions ended 4.0 to 4.5 s later, so their signals had lasted under half a second. Garbage collections and snapshots of logs caused them | D10 |
| A queue counted as a narrow link | [K1220](../bugs/k1220-queue-counts-as-narrow-link.md) | D2 |
| Demotions caused each other | In one load, all eight members of a zone were demoted in turn, five of them on machines that lost 1 to 3% | D11 |
| A crash demoted the lost node's neighbour | In `dense-6` it was `saturated` 1 to 2 s after the crash in two of three runs, so its homes moved during the recovery | D11 |
| Homes moved although leaving the sets was enough | In the replay of six runs, 12 moves fell to 6 when they needed twice the time | D10 |
| A restored member had the fewest homes, and got the next crash's | One took 2.6 s to rebuild them | D8 |
| The median misses stalls | In the simulator, a member that stalls for 15 to 45% of the time usually has a prompt median | D12 |
| A pause of the process counted as a slow sync | The last false demotion in the simulator's noisy cluster | D2 |

## Results

The machines' logs are of the former rules, and the replay is of the present ones. Two runs are dense.

| Run | Changes in the log | In the replay | Moves of homes in the replay |
|---|---|---|---|
| Six of 100,000 devices a node | 52, 42, 41, 25, 38, 28 | 16, 5, 7, 8, 18, 9 | 2, 0, 1, 1, 5, 2 |
| Two of 500,000 | 121, 74 | 14, 9 | 2, 3 |

In the simulator, a member that stalls for 10 to 200 ms at a time, and for 30 to 45% in all, left its sets after 3 to 17 s, usually 5 to 6.

`dense-6` on an idle machine of 32 cores, in three alternating runs, before D11 counted departures:

| | Before | After |
|---|---|---|
| Changes of demotion | 6, 2, 3 | 3, 0, 0 |
| 99% of the lost devices resume, s | 13.8, 8.1, 8.2 | 8.9, 8.3, 7.6 |
| Until three copies, s | 26.8, 13.6, 12.6 | 13.7, 19.4, 18.9 |

The first run before lost much time to its hypervisor. The copies take longer where nobody is demoted, probably because the lost node's only neighbour then receives all of them.

These ran on three cores of a busy machine, in three alternating runs. `slow-zone-12` had half of its load, and `slow-disk-12` a sixth.

| Workload | Figure | Before | After |
|---|---|---|---|
| `slow-voter-6` | Resume, s | 0.52, 0.30, 0.71 | 0.38, 0.28, 0.78 |
| `slow-disk-12` | Slowest operation, s | 0.21, 0.27, 4.06 | 0.25, 0.34, 0.76 |
| `slow-zone-12` | Others' p99 beside a slow node, s | 0.74, 0.68, 0.71 | 0.70, 0.82, 0.83 |
| | Beside a slow zone | 1.4, 1.5, 5.2 | 1.5, 1.5, 5.0 |
| `uneven-9` | Changes of demotion | 19, 13, 12 | 10, 10, 11 |
| | 99% of the lost devices resume, s | 39, 7.8, 39 | 38, 39, 5.7 |
| | Goodput in the burst, thousands/s | 15.2, 15.5, 15.1 | 15.6, 15.2, 16.6 |

The machine was overloaded in the third runs of the slow disk and the slow zone. The slow disk left its sets after 0.2 s in every run after.

Two later runs on 48 machines logged 73 and 79 changes. They were shorter than the first, and had other changes too. Most of the members demoted in their traffic lost over 12% to the hypervisor, and all but two had round trips above 300 ms.

## What failed

- **The wrong guess was that the slow machines set the pace.** In one collapse, the six `saturated` members had lost under 9%, and the machine that lost 27% kept up. A round trip measures a queue, which is longest where the work is.
- **Counting an eighth of the members.** At 240 and 1,000 nodes, dozens were demoted before D10 had any effect. The square root replaced it.
- **Counting the first other signal.** The replays had 53 changes instead of 74, but beside a second fault a narrow link took 5.3 s to demote, against a stated 5 s.
- **Counting every transient signal, with a long round trip's time up to four times.** On a busy host, delays of tens of milliseconds then postponed the demotion of a link with round trips of a second, and `slow-zone-12` had twice the p99. Comparing the delays costs 12 more changes in the replays.
- **Counting a departure outside an overload.** A narrow link beside a lost neighbour was then not demoted at all.
- **Counting stalls in an overload.** It found no further machine in the replays.

## Options that were not built

- **The hypervisor's own figure.** It does not depend on the roles, but many hosts do not report it, and it misses links and quotas.
- **A mean of the round trips.** One delay of 2 s would look like stalls for several seconds.
- **A small ping just before each padded one.** The difference would be the transmission time, but both can share one TLS record, which is delivered whole.

## What remains

- The first two or three signals of a quiet cluster still demote, since nothing tells them from a fault. A new leader remembers only the members that are demoted.
- Among transient signals, a slow member stays in its sets for up to 4 s longer, and keeps its homes for up to 8 s longer.
- In those two runs, homes still moved in 10 and 16 epochs of the traffic, mostly from members with round trips of 1 to 3 s. Whether that pays during a recovery was not measured.
- At 240 and 1,000 nodes on shared machines, runs still log 250 to 670 changes. In the one that was examined, nearly all concerned machines that lost over 10%.
- A machine that becomes slow during an overload is demoted only at eight times the usual round trip.
- No demotion takes an owner out of the takeovers and forwarded requests of its own records, or out of a rebuild.
