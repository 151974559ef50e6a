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

That delay is the cost. Beyond the first 25,000 events, one node now takes them no faster than the 5,000 a second at which it acknowledges.

Nobody subscribes. The cluster has one core. These are five intervals of 15 s from one run each:

| | d015576 | New |
|---|---|---|
| Disk writes | 12 to 33 MB/s | 0.4 to 0.5 MB/s |
| p50 of other writes | 68 to 187 ms | 1 ms |
| Cores | 0.52 to 0.86 | 0.20 to 0.33 |

## What failed

The simulator's new failing subscriber found a gap in 4 of about 11,000 schedules. A node short of memory evicted the record before its event was sent, so it did not note the recipient,
and chose the same one each time. The hint that follows an eviction now keeps the deliveries, and counts them as failed if it finds their events again.
