# Keeping a crash's takeovers from stalling other records

[exit-watcher.md](exit-watcher.md) has since removed the wait for the lease, and [back-pressure.md](back-pressure.md) the fixed windows.

## Problem

After a crash in `crash-24`, devices resumed in 1.07 to 1.15 s, 9% to 22% of all records stalled, and the other records' p99 was 212 to 315 ms.

Figures are single runs of shortened workloads: 24 processes with one processor each, 600,000 records, 50,000 operations/s,
`reconnect_spread_s` 0.25, one shared disk. They come from an otherwise idle 32-core virtual machine unless marked *busy*. Runs of one
build differ by about 0.1 s, and the first run on a fresh machine was slower still. No run had a violation or a false expulsion.

## Cause

Each node logged its counters every 100 ms, and profiled the 500 ms after the expulsion.

| Suspect | Finding |
|---|---|
| Protocol timers | Not the cause. With 48,000 records (busy), a freeze took 0.53 s, an isolation 0.57 s, the leader 0.91 s, a zone with the leader 1.64 s, and drains stalled nothing for over 60 ms |
| Digests and copies under the voter's lock, map installation | Not the cause: each was under 1% of the profile |
| **The takeovers themselves** | The homes granted 25,000 records within 200 ms. All loads, write-backs and first writes started at once, queued in front of other writes, and caused 11,000 retransmissions |
| **Starved fsyncs** | On a saturated processor a node synced every 16 ms instead of every 3, and up to 100 ms apart during a garbage collection. The paced poller's timer always ran first, so the runtime seldom polled for the fsync's completion |
| Retried lookups | Every displaced acquire retried after 200 ms. That cancelled the id to which the home then granted the record (O9), at the cost of three more messages |
| The batch buffer of the log | 9% of the CPU went to regrowing it by quarters |

## Changes

| Change | Its own effect |
|---|---|
| An acquire retries after 1 s | Retries in the crash fell from 26,600 to 1,100 (busy). The cost: a lost lookup waits 1 s |
| Windows of loads (`admission-control.md`) | No window: 0.88 s, others' p99 184 ms. A window of 32: 1.09 s and 55 ms. By itself only a trade |
| The poller yields after a large round | Removes that trade: a window of 48 gives 0.92 s and 35 ms |
| The batch buffer doubles and outlives a burst | Appending to the log fell from 0.96 to 0.41 s of about 9 s of CPU (busy) |
| The load window widens with the backlog | A zone resumed in 4.3 s with a window of 128, and in 3.4 s with 512 |
| A large backlog is visited less often than every tick | The visits took 11% of the profile after a zone's loss; the gain was not measured separately |
| Polling the fsync's completion every 500 µs as well | 0.87 s and 32 ms, and a drain's stall 0.28 s instead of 0.50 s. It adds a timer to every fsync, at no measurable cost in CPU |

## Result

| Event | Resume | Target | Others' p99 (steady: 13 to 14 ms) |
|---|---|---|---|
| Crash | 0.92 s | 1 s | 35 ms |
| Freeze | 0.86 s | 1 s | 24 ms |
| Isolation | 0.93 s | 1 s | 27 ms |
| Crash of the leader | 1.29 s | 1.5 s | 40 ms |
| Loss of a zone | 3.4 s; 3.2 s with two processors a node | 3 s | 436 ms |
| Drain | The slowest operation took 0.50 s, with no error | 0.25 s | 25 ms |

Three copies were back 6.8 s after a permanent loss (busy), of which 6 s is the delay that waits for the node's return.

## What remained

The expulsion takes 0.5 s, or 1 s for a zone (M3). The rest is 25,000 takeovers, or 200,000, at the 75,000 to 100,000 a second that the
survivors manage with one processor each. A takeover after a crash reads the record three times and writes it twice to three voters, once for
the write-back (R4) and once for the device. Reaching 0.8 s, or 3 s for a zone, needs a cheaper takeover: a write-back that names the
loaded version instead of carrying the value, and a load that takes the value from one voter. `takeovers.md` records both, and
the later figures. At 240 nodes the same
25,000 records are spread over ten times as many survivors.
