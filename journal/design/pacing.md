# Fewer socket writes and wake-ups

This entry is about the CPU cost of a steady load. [back-pressure.md](back-pressure.md) covers overload.

## Problem

After the changes in `write-path.md`, socket writes were still 23% of the CPU at the fleet's load, and socket reads and TLS 16%. `memory` durability
was not paced at all, because pacing took its p99 from 3.5 to 7.9 ms.

Figures are single runs of `scripts/bench-variant` on `workloads/steady-24.json` with 120,000 records for 5 or 6 s, on an idle 32-core guest.
Each cell is operations per CPU-second, then p99 in ms. Repeats of one variant differed by up to 6%, and by more between guests.

## Datagrams: not built

One UDP socket could serve all peers with one `sendmmsg` and one `recvmmsg` a round, and the protocol tolerates loss. A C program measured the ceiling:
each process wakes once a millisecond, reads what has arrived, and sends two 1.1 KB and two 80 B messages to random peers, without encryption (busy machine).

| CPU µs per wake-up | No messages | TCP | UDP |
|---|---|---|---|
| 24 processes | 28, 57 | 135, 146 | 104, 123 |
| 80 processes | 47 | 128 | 83 |

That is about a quarter of the sockets' cost at 24 processes, so under a tenth of the total, and about half of it at 80. Most of a message's cost is its
delivery through the IP stack, which UDP shares. It would need its own encryption, replay window, path probing and fallback to TCP. The way
to gain more is to send fewer packets.

## Linger: built, then removed

[group-commit.md](group-commit.md#choice-no-timers) has the reason for the removal.

A link that was written recently holds a write request until 3 ms have passed. A quiet link never waits, so a large cluster, whose links are all quiet, neither
gains nor loses. Links are busy only when there are few voters (`voter-subset.md`).

| `disk` | 24 voters | 6 voters |
|---|---|---|
| No linger | 8,887; 10.8 | 12,104; 9.9 |
| 2 ms, every frame | 9,530; 14.5 | 13,451; 14.7 |
| 2 ms, write requests only | | 13,102; 12.8 |
| **3 ms, write requests only** | | 13,976; 14.7 |
| The same, fsyncs 1 ms apart instead of 2 | | 13,417; 14.0 |
| 3 ms, every frame, fsyncs 3 ms apart | | 13,916; 17.8 |

Moves and acknowledgements gain nothing from waiting, and a takeover would wait on each of its hops. A link with 8 frames leaves at once, so that a storm is not slowed.
With `memory`, a linger took 12,192; 6.7 to 13,956; 11.5, which is more latency than Valkey has. It is off there.

## A finer timer on busy nodes

A paced owner and a paced voter each poll once a millisecond, so a commit takes one or two of the owner's rounds. If the voter polls more often, it
always takes one. Go's idle runtime cannot sleep for less than a millisecond, so the poller uses a timerfd from 6,000 frames a second.

| 6 voters | `memory` | `disk`, with a linger |
|---|---|---|
| Not paced | 7,792; 2.6 | |
| The runtime's timer | 12,316; 6.7 | 12,691; 14.7 |
| 600 µs | 11,921; 5.2 | |
| **400 µs** | 11,291; 4.8 | 12,176; 12.0 |
| 250 µs | 10,796; 4.6 | |

It was on for `memory` only. At 200,000 operations/s on 24 voters, pacing gave 15,078; 8.0 against 12,049; 4.5 without. So it still costs `memory`
some of its peak under a latency bound.

## One period

With `disk`, the poller slept 100 µs on the runtime's timer, which an idle runtime stretches to its next wake-up. With 8 processors a voter polled 1,465 times a second, and a busy host
would poll even more often. The timerfd now serves both durabilities, with a period that counts from the start of a round. [many-processors.md](../measurements/many-processors.md) has the method and the other options.

| 12 nodes, 8 processors | CPU | Write p50 ms |
|---|---|---|
| `disk`, the runtime's timer | 1 | 2.2 |
| **1 ms** | 0.94 to 0.98 | 2.2 to 2.3 |
| 1.2 ms | 0.97 | 2.6 |
| 0.8 ms, and 1.4 ms on voters | 0.98 | 2.8 |
| 1.4 ms, and 0.8 ms on voters | 1.01 | 2.5 |
| `memory`, the two former timers | 1 | 1.5 |
| 0.6 ms; 0.9 ms. **0.75 ms** lies between | 1.04; 0.95 | 1.4; 1.8 |

With one processor the period costs 3% and 0.5 ms. In a host that saturates its cores, write p99 rose from 25 to 31 ms.

A call on a hot key waits for its origin's previous batch and its owner's previous commit, so each paced hop counts several times. A node that relays over 2,000 batches a second
therefore does not pace. With 50 nodes on one record, that took p99 from 10.8 to 9.6 ms by itself on a busy guest, and from 12.1 to 8.1 ms with blocking syncs on an idle one.
At first the batches of all keys counted. A dense node forwards that many without any hot key, so it lost its pacing at its peak, and spent 21% of its CPU on socket writes. Now only the busiest key counts.

## One sequential caller is not paced

Since a write waits for all three copies, its owner receives two acknowledgements in each round. That passed the former threshold, and the trial kept the pacing, which held one caller at about 950 writes/s.
Pacing now needs 2,500 frames a second, both to begin and to continue. The caller then made 1,493 to 1,670 writes/s, against 1,730 to 2,032 with two copies awaited.
The rest is the third copy: a C loop that waits for three concurrent syncs on that one disk makes 0.69 to 0.77 times the rounds of one that waits for two.

## Wrong guesses

- With three voters for 24 nodes, p99 was 13.6 ms even without pacing, and a blocking `pwrite` was blamed again. It was compaction (`overload.md`).
- The first linger was tried before that fix and before patches. It gained 26% then, and about 15% once frames were small.
- The first timerfd only woke the runtime, and no goroutine waited for it. An idle mark worker yields only to a runnable goroutine, so the timer as built is waited for.
