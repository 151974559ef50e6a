# Event delivery follows acknowledgements

## Problem

In d015576, an owner wrote its record every 15 s to repeat an event, and gave it to its own subscriber if that had polled recently. So a subscriber that never acknowledged
kept its node's events, a burst was repeated before its paced acknowledgements had committed, and an absent subscriber loaded the disks for an hour.

## Options

These were compared by reasoning.

| Question | Chosen | Rejected |
|---|---|---|
| Repeats without writes | The header names the owner, which keeps the record and repeats from memory | Doubling the stored interval still writes, and delays the events of a crashed owner by up to half an hour. Hints without writes cost three messages for each event and round |
| Flow control | Credits, which the subscriber's node gives while its queue is short | A window of unacknowledged events: a few that always fail would block the rest |
| Choosing a subscriber | The one whose last failure is oldest | Letting a node judge its own subscribers, since `ROAM.ACK` may go to another node |
| Messages | The two of format 3, with an announcement read as one credit | New ones would need a second router during an upgrade |

## Measurements

Three processes on loopback lose 300,000 holders at once, beside 300 writes and 60 takeovers a second. The machine was shared. The new commit is f4e0fb2.

One subscriber returns at once. The cluster has three cores, and the runs alternate:

| | d015576 | New |
|---|---|---|
| Calls of the handler | 666,243, 522,403, 633,843 | 300,000 in each run |
| Time in the script by which all events had arrived, in steps of 10 s | 40, 60, 40 s | 90, 90, 110 s |

Beyond the first 25,000 events, the node took them no faster than the 5,000 a second to which it paced its acknowledgements. That pace keeps them from delaying the other events of one crash,
and has no purpose in a longer burst. It now ends at a backlog of 20,000. On three reserved cores, with a grace period of 5 s:

| | d015576 | Always paced | Small backlogs paced | The same, with one flush for each batch |
|---|---|---|---|---|
| Last event after the detach, s | 19, 18, 18 | 92,041 events after 30 s | 26, 26 | 23, 26, 26 |
| Calls of the handler | Over 430,000 | | 300,000 | 300,000 |
| Median of the intervals' write p99 meanwhile, ms | 63, 59, 61 | 42 | 25, 33 | 27, 38, 36 |

A profile showed one system call for each acknowledgement, at 14% of the subscriber's node, but sharing them gained nothing measurable. The last event is thus still 8 s later than in d015576.
Its acknowledgements were then far from committed, which caused its repeats. Here each event costs both of its commits within that time, at about 18,000 events a second.
Batches of acknowledgements sent straight to the owners would save the lookups. They need a new message and a fallback for `ROAM.ACK` on another node, and were not built.

Nobody subscribes. The cluster has one core. These are five intervals of 15 s from one run each:

| | d015576 | New |
|---|---|---|
| Disk writes | 12 to 33 MB/s | 0.4 to 0.5 MB/s |
| p50 of other writes | 68 to 187 ms | 1 ms |
| Cores | 0.52 to 0.86 | 0.20 to 0.33 |

## What failed

The simulator's new failing subscriber found a gap in 4 of about 11,000 schedules. A node short of memory evicted the record before its event was sent, so it did not note the recipient,
and chose the same one each time. The hint that follows an eviction now keeps the deliveries, and counts them as failed if it finds their events again.
