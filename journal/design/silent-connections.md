# Silent connections

## Problem

A proxy kept acknowledging one data connection but stopped forwarding one direction. The kernel saw nothing wrong, and a ping's reply on the control lane told the peer monitor that all was well. 38 of 144 reads still failed after 60 s, with no warning (`TestSilentDataConnectionIsReplaced`).

## Options

| Option | Result |
|---|---|
| The peer monitor tracks each lane and asks the transport to redial | Not built. It sees only members and only data messages, so it misses a silent control connection: a join, or Raft between two coordinators |
| Heartbeats on every connection | Not built. 1,000 nodes have about 2,000 connections each, most of them idle |
| A receiver acknowledges each interval in which it read but did not write | Wrong on paper: the two ends' intervals have different phases, so a sender can await an acknowledgement that the receiver does not owe |
| A probe after a write without a read, then a closure | Wrong on paper by itself: on a 1 Mbit/s link the probe waits 8 s behind a 1 MB frame, and each new connection would be closed before that frame arrives |
| **That probe, and a heartbeat from a receiver that only reads** | The connection is replaced after 3 s. An idle or busy connection sends nothing extra |

Silence is counted in checks, so a paused process closes nothing when it resumes. A check closes at most eight.

## What failed

A fixed 3 s closed 166 healthy connections in one 20x burst of 48 nodes on 5 cores, where pollers ran seconds late. A silence of 1.5 s that ends by itself now raises the limit to 15 s. Five such runs then closed 3, 13, 1, 2 and 3; back-pressure was improved in between, so not all of that gain is this rule's.

That was not enough either. When pollers stopped altogether, no answer was late first, and a starved run of 12 nodes closed 359 connections. The check now peeks at a socket that was not read: waiting input counts as a read, and so also causes a heartbeat.

If the new connection is silent too, the peer monitor reports the peer as unreachable (M8).
