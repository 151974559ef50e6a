# The write path

## Problem

At the fleet's load per node, the baseline did 3,400 to 3,950 operations per CPU-second, and Valkey 6,800 at the same durability. Reads cost
almost nothing, so a write cost over 500 µs.

Unless stated, figures are from `scripts/bench-variant` on `workloads/steady-24.json` with 240,000 records for 7 s, on an idle 32-core AMD
EPYC guest, `GOMAXPROCS=1` in each process. They are single runs unless several are listed; repeats differ by about 10% in CPU and more in
p99. `docs/performance.md` has the repeated figures.

## Roofline

What one event costs on this guest, in a process that is otherwise idle and so runs on cold caches (microbenchmarks on a busy machine):

| Event | CPU µs |
|---|---|
| A timer wakes the process | 57 (116 with `GOMAXPROCS=4`) |
| The first TCP write and read after that | 80 |
| Each further pair on the same socket | 6 |
| A blocking `write` and `fdatasync` | 535 |

| Operation | Messages | Wake-ups, unpaced | Socket calls | Fsyncs | Bytes sent |
|---|---|---|---|---|---|
| Read | 0 | 0 | 0 | 0 | 0 |
| Write, three voters asked | 6 | 6, and 3 for the disks | 12 | 3, shared | 3.3 KB |
| Write, as built | 4 | 4, and 2 for the disks | 8 | 2, shared | 3.3 KB |
| Move | 4 | 4 | 8 | 0 | 1.2 KB |
| Takeover with a generation and a first write | 12 | 12, and 4 for the disks | 24 | 4, shared | 7.8 KB |

The same workload with no writes and no moves costs 22 µs an operation, all of it the generator's one wake-up a millisecond. Twice
Valkey's efficiency is 72 µs an operation with `disk`. That leaves 100 µs for a write's four messages and two fsyncs, less than one
cold message and its wake-up. It is out of reach unless wake-ups and sockets are shared, and a node sends only about one write a
millisecond to share them with.

Profile as built (`perf record -g`, `disk`): socket writes 23%, socket reads 8%, TLS 8%, the scheduler and `epoll` 12%, the log's write and
sync 7%, decoding 5%, the voter 7%, the owner 12%, the generator 5%. No function of ours takes over 1% by itself; the time is cache misses.

## Changes

| Change | Without | With | p99 ms |
|---|---|---|---|
| Asynchronous `fdatasync` (`group-commit.md`), `disk` | 3,400 | 4,400 | 20.4 to 10.2 |
| Paced polling, `disk`, blocking sync | 3,400 | 4,400 | 20.4 to 22.2 |
| Paced polling, `disk`, asynchronous sync | 4,400, 4,300 | 7,200, 7,400 | 10.2, 13.7 to 13.5, 13.4 |
| Paced polling, `memory` | 5,800 | 10,700 | 3.5 to 7.9 |
| Two voters and a spare, `disk` | 7,500 | 8,400 | 12.0 to 13.0 |
| Two voters and a spare, `memory` | 5,600 | 5,800 | 2.4 to 3.5 |
| Two voters and a spare, `memory`, 240 nodes | 2,300 | 2,300 | 34 to 47 |
| The voter does not copy the value, `memory` at 250,000/s | 12,600 | 12,300 | 354 to 19 |

- **Paced polling.** The poller reads on a timer instead of on each packet. It needs its own `epoll` instance, because the runtime's wakes
  a thread even when no goroutine waits. Clients that wait for each reply would slow down severalfold, so the pacer keeps it only while
  the frame rate holds. At first it was off for `memory`, where it nearly doubled the efficiency but gave a p99 no better
  than Valkey's. `pacing.md` has the timer that changed that.
- **The spare.** Sending to only two voters gained 15% to 30%, but leaves two copies until the next repair. Sending the third copy along with
  the next frame for that peer keeps three, and keeps under half of the gain. It pays with `disk`, where the spare also syncs less.
- **Not copying** made no measurable difference in CPU. It removes three quarters of a write's garbage; the p99 above is one run each.
- **Shared flushes and a yielding generator** were added together. Before them, 400,000 operations/s offered with `memory` gave 242,000
  and three false expulsions, because thousands of runnable goroutines stood in front of the lease's. After them, 500,000 were served.

## Designs not adopted

Commit `a0bd13f` has prototypes of two, and a switch for each change above. They send, store and acknowledge what the design would in
steady state, but have none of its recovery.

| Design | `disk` | p99 | `memory` | p99 | `memory`, 240 nodes | p99 |
|---|---|---|---|---|---|---|
| As built | 8,100, 8,400 | 13.5, 13.0 | 5,800 | 3.5 | 2,300 | 47 |
| Owner log, with write-behind | 8,500 | 19.7 | 8,900 | 5.2 | 2,300 | 20 |
| Voters on a quarter of the nodes | 12,100 | 12.7 | 7,900 | 3.0 | 2,700 | 3.1 |
| 100 B records: the most that sending only the changed field could gain | | | 6,800 | 2.8 | | |
| Valkey | 6,800, 6,900 | 53, 34 | 5,200, 5,200 | 11.9, 7.9 | 2,700 | 245 |

The 240 processes shared one machine, at a tenth of the fleet's load per node, so idle cost dominates that column.

- **Owner log.** The owner and one fixed peer are the majority, so a write is two messages. With `disk`, the default, it gains nothing,
  because every node then syncs promptly. Without write-behind it reached 11,400, so the later copies eat the gain. With `memory` it gains
  half, still short of twice Valkey. It would put the sealing and replay of a log in front of every resume after a crash, which is
  the figure that matters most, and a flush in front of every move.
- **Voters on a subset** is the best of the three, and needs no new safety rule. A voter then holds and writes four times as much, and its
  loss means four times the copying. That suits a fleet with dedicated storage nodes, not one of equal front-end servers, so it should be
  an operator's choice. It was built later (`voter-subset.md`).
- **Sending the changed field** would gain at most a sixth at 1 KB, and a voter would have to read the base from disk. It was built later for
  large records (`patches.md`).

## Wrong guesses

- A longer polling interval was expected to save wake-ups. 100 µs, 500 µs and 1 ms gave 9,400, 9,500 and 9,700 with `memory`, because an
  idle runtime sleeps a whole millisecond anyway. The shortest has the best p99.
- More processors were expected to help. `GOMAXPROCS=4` took paced `memory` from 9,500 to 5,300, since each hand-off wakes a thread. A host
  application with many idle processors will see the higher cost.
- The kernel's sampled CPU figures in `/proc/stat` read lower than the processes' own. Only idle time is measured exactly.
- With `memory`, p99 jumps from 5 ms at 75,000 operations/s to 16 to 19 ms from 100,000. Garbage collection was the suspect, but `GOGC=off` gave
  21 ms at 150,000/s. A second processor gave 8 ms, so something blocks the only one, perhaps the log's `pwrite`. It was compaction (`overload.md`).

## Result

Patches, pacing and voters on half of the nodes (`patches.md`, `pacing.md`, `voter-subset.md`) took `disk` from 8,500 to 10,200 operations per CPU-second, and `memory` from 6,500 to 9,100.
Twice Valkey is 13,400 and 10,600, or 74 and 94 µs an operation. `disk` now costs 98 µs, of which the generator's wake-ups are 19.

With four nodes per voter and `disk` (busy), socket writes are 17% of the profile, socket reads 5%, TLS 8%, the scheduler and `epoll` 13%, starting a write at its owner 12%, finishing it 5%,
the voter 7%, the log 4% and the generator 7%. No function of ours has over 1.1% by itself. Only fewer voters or longer waits reached twice Valkey: 14,500 at a p99 of 19.5 ms, with three voters for 24 nodes.
That is a small central tier, and it gives up peak rate and time to resume.

The owner log stayed a prototype. Without any of its recovery it is an upper bound, and it did not reach the target at either size: 8,500 at 24 nodes, and 7,200 at 240 against Valkey's 5,100 (`voter-subset.md`).
Voters on half of the nodes gain as much in the processes, with no new safety rule. At 240 nodes the owner log does halve the packets, so it is the design to try next on a network that limits them.

Letting an expelled process keep its replicas, so that a healed split needs no full recovery, was not built or measured. It would change a safety rule to shorten a rare event.
