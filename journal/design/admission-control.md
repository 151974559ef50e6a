# Fixed windows and early refusal

[Back-pressure](back-pressure.md) has replaced this design. The last section shows why.

## Problem

Takeovers arrive by the thousand after a crash, in a drain and in a reconnect storm. Each costs two commits. Started at once, they
queue in sockets and on disks in front of the writes of existing sessions. The first design limited only lookups, to 512 in 30 ms:
17,000 a second for each node, far above what a node can commit, so it limited nothing.

The set-up is that of `recovery-time.md`, and figures are single runs.

## Options

| Option | Result |
|---|---|
| One window of 64 from the lookup to the commit, whose slots expire after four mean handover times | Failed (busy). Lookups that waited for the dead owner filled it, and ordinary moves fell from 1,900 to 750 a second until the expulsion. An origin cannot tell a dead owner from a slow cluster |
| **A window for each stage** | Chosen. Lookups are cheap and keep their wide window. Loads, and first writes after a handover, have 48 slots each. Records that wait for their first write shrink the lookup window, which is the back-pressure |

A first write is one whose record's committed version has an older sequence, so the rule needs no state and covers acquires without a generation.
Loads have their own window so that ordinary moves do not wait behind a crash's backlog.

| Load window in a crash, with the fsync starvation fixed | Resume | Others' p99 |
|---|---|---|
| 48 | 0.90 s | 39 ms |
| 128 | 0.91 s | 75 ms |
| 512 | 0.88 s | 126 ms |

A narrow window turns latency into lost throughput: on a busy machine, with writes at 7 to 15 ms before the fault, the crash took 1.6 s
with a window of 128 and 2.0 s with 64. So a backlog of over 24 windows widens it, up to ten times.

Expired work is dropped: a load that nobody waits for releases its record, and an acquire that has waited for 80% of its timeout is refused. In a
first-in, first-out queue under long overload, every acquire would otherwise start just before its deadline.

## A device that moves faster than its record

In `move-churn-24` the most active device moves 100 times a second. On a busy machine its acquires queued at the home, each took its turn
and two commits, and the slowest took 14 s. The home now serves the highest generation first, and the owner denies the others without a move. With
this change, the windows and a `tmpfs` (so not by itself), the slowest took 1.2 s.

The windows were later widened to 128 loads and 256 first writes (`takeovers.md`). The figures below precede that.

## Result

| Workload | Figure | Target |
|---|---|---|
| `storm-24`, ten times the moves | 19,940 of 20,000 takeovers/s; other devices' p99 18 ms | 90%; 50 ms |
| 120,000 takeovers/s offered for 3 s, first-write window 32 | 72,600 a second; other devices' p99 77 ms | 90% of the peak; 50 ms |
| The same, window 16 | 33,800 a second; 99 ms | |
| `storm-overload-24`, 144,000 a second (busy) | 47,000 a second; 510 ms. Without garbage collection, 57,000 and 359 ms | |
| With the fsync's completion also polled on a timer: 80,000 and 144,000 a second offered | 79,100 and 80,200 a second; 31 and 160 ms. With two processors a node, the second gave 85,200 and 93 ms | |
| `move-churn-24` | 99.99% in one attempt, at most 4 hops, p99 30 ms with a median of 12.5 ms | 99.9%; 25 ms |

No healthy node was expelled in any of them. The latency target in overload is missed, and a narrower window does not help, so the queue is not
in the network. The suspect, not confirmed, is the backlog of callers: over 7,000 waiting goroutines on each node, whose stacks must be allocated
and scanned on its one processor. Growing them took 10% of the profile after a zone's loss.

## Large values

The replication window counted requests, so 512 writes of 1 MiB could be in flight, and each was sent again after 100 ms whatever its size. Under the race
detector, with 12 processors on 2 cores, one write of 4 MiB timed out in 6 of 6 runs. A write now takes a slot for each 16 KiB that it sends, and gets 2 ms
more for each. That test then passed in its one run. Three nodes that were offered 4,000 operations/s on 1 MB records served 3,002 and 2,825 instead of 2,674 and 2,734,
in 1.7 GB each instead of 2.1 (busy).

## Early refusal

The set-up is that of [overload.md](overload.md#false-expulsions).

A request is refused if its estimated wait for the replication window, the queue's length times the mean latency over the window's size, exceeds
a quarter of its timeout (half through a handle). The caller gets a definite outcome at once instead of an unknown one after the timeout.

It does not shorten the benchmark's latency, because the generator retries every refusal and counts from the scheduled time. With limits of an
eighth and a quarter it served 38,400, 38,600 and 38,000 operations/s, against 31,900 and 45,700 without. A window of 128 instead of 512 served
27,500 and 25,700, since fewer frames share a write. Acquires still wait instead: a parked goroutine costs less than one that retries.

## Callers that retry without limit

Storms on 240 nodes left some nodes overloaded permanently. That reproduces on one machine: 3 nodes on 3 cores at 6,000 operations/s, then 50 times that for 3 s.
The generator reaches 131,072 goroutines in a process, and each retries a refusal within 100 ms, which leaves little CPU for the admitted requests. Three runs each, side by side:

| Build | Operations/s of the burst's window that completed | Refused or failed calls | False expulsions |
|---|---|---|---|
| `6a5732c`, before early refusal | 94,700, 89,200, 93,700 | 1.0 to 1.1 million | 0, 2, 2 |
| With early refusal, as built | 68,900, 69,400, 69,100 | 7.2 to 9.7 million | 1, 2, 2 |
| Refusals beyond 5,000 a second wait 2 to 4 s (`d0c6727`, reverted) | 126,100, 106,900, 81,300 | 1.2 to 1.5 million | 2, 3, 5 |

No build had drained its backlog 15 s after the traffic ended, and none had a violation. So early refusal makes this case worse: it turns parked callers into running ones.
Delaying the refusals recovers the throughput but not the node, and expelled more nodes, so it was not kept. [back-pressure.md](back-pressure.md) solves it.
