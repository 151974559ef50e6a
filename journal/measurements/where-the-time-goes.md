# Where the time goes in the dense fleet's crash

This is the table of the fifth release. [The sixth](dense-fleet-sixth-release.md) has its own.

**Method.** One run of the whole `dense-fleet-crash` at ad199c09, on 48 virtual machines of 8 cores: 24 million connected devices and 56 million offline ones.
A user-space tunnel on the same cores gave a round trip of 2 ms when idle. Each machine sampled `/proc` and probed the tunnel, and each node printed its counters every second. The report was patched to list every node.
The machines hashed from 4,663 to 13,099 MB/s. The run had 0 violations in 297 million calls, 0 false expulsions and 0 unfinished operations, but 13 million calls failed and were retried.

Times are from the kill, and shares are those of the median machine's 8 cores, with the highest in parentheses.

| | Limit | Half | 90% | Last | Notes |
|---|---|---|---|---|---|
| Machines have installed the expulsion | 0.4 s | 0.41 s | 0.55 s | 0.93 s | The limit is about one lease, since the exit watcher died too |
| New homes have rebuilt their directories | 0.4 s | 0.85 s | 1.0 s | 1.75 s | Of the 41 whose logs could be matched |
| Machines have all their new devices writing | **2.0 s** | 13.5 s | 21.7 s | **32.5 s** | The long tail is 10.8 s. The limit is the 2 s of reconnects, and four round trips |
| Devices write again | 2.0 s | 1.96 s | | | 99% after **9.8 s**, against a target of 3 s |
| A request before the peak | 2 ms | 36 ms | | | The slowest 1% took 0.4 s. These are medians over intervals; all of a million operations/s completed |
| A request at the peak, before the kill | 2 ms | 126 ms | | | The slowest 1% took 23 s. 1.6 of 2 million operations/s completed |
| Computing, up to the 90% | 3% | 35% (47%) | | | User time. The limit counts 9 µs for each write and 10 µs for each takeover |
| Sending, and other kernel time | | 21% (29%) | | | 81 MB/s for each machine. It includes the tunnel, page faults and the disk's system calls |
| The disk is busy | | 20% (39%) | | | Of the time, at 77 MB/s |
| Withheld by the hypervisor | | 10% (45%) | | | Over 25% on ten machines |
| Idle | | 28% (49%) | | | Waiting for the saturated machines |
| What a takeover waited for, as a mean of 1.67 s | 8 ms | | | | A window's slot 0.64 s, the lookup 0.26 s, the commit 0.26 s, the load 0.20 s, the generator 0.17 s |

A node used 2.6 cores and 4.2 GB outside the events, against targets of 1.5 and 2.5. The first takeover of an offline record had a p50 of 87 ms, like any other, and a p99 of 1.8 s.

## Why the last ones were last

The very last was on the machine that lost 45% of its time. The next two lost 5% and 2%, so they waited for others. Every survivor got from 10,340 to 10,848 devices.
No machine had all of its devices before 10 s, since each has some whose home or voter is on a saturated machine.

## All runs of this size

The others had no offline devices. Those marked * had a shorter peak, and made no final reads. None had a violation or a false expulsion.

| Commit and change | Most time withheld, on the six worst machines | Half resume, s | 99%, s | Unfinished operations |
|---|---|---|---|---|
| a9032060 | 23% to 46% on three | 4.7 | 13.6 | 15.5 million |
| c489ed11*, after [the holders' stalls](dense-fleet-waiting.md); one node for each voter | 22% to 65% | 2.5 | Never | 1.4 million |
| The same*, with the default of two | 26% to 44% | 2.5 | 26.8 | 830,000 |
| With one visit for all echoes, early repetitions and writes 8 ms apart* | 42% to 62% | 1.7 | Never | 710,000 |
| ad199c09, the run above | 46% to 56% | 2.0 | 9.8 | 0 |
| afd5e305*, [without repeated forwards](../design/overloaded-owner.md) | 54% to 66% | 2.4 | Never | 2.0 million |
| afd5e305*, **at the steady load instead of the peak** | 46% to 54% | 1.4 | 3.8 | 0 |

In the last, 45 of the 47 survivors had all their devices within 4.0 s, and two that lost half of their time took 13 and 15 s. Two further runs were lost, because their machines were released before they had reported.

## What stands in the way

**The CPU for each operation, on the slowest machine.** A machine that keeps all of its time is about 60% busy at the peak, and 70% in the recovery. So one that loses over a third is saturated, and every run had several.
Such a machine is home to 2% of the lost devices and receives another 2%, so it alone decides the 99%. Demotion takes away its other roles, but not its own devices.

- The profile is flat. The shards' loops have 26%, the callers 22%, the voter 7%, the data tick 7% and garbage collection 7%. [What lowered it](cache-misses.md) gained about a quarter, and the target needs half.
- A backlog makes the machine slower still. 131,000 waiting callers have 400 MB of stacks, and a collection then takes 0.8 s. The worst stalls came with 10,000 to 45,000 page faults a second, at an estimated 35 µs each on those hosts.
- The benchmark's balancer ignores the probe with which a saturated node declines new devices. A real one would remove the second 2%.
- With the default of two nodes for each voter, half of the machines take 137,000 flushes a second at the peak and the others none. One for each voter halves that, but cost 60% more packets at 240 nodes, and the runs above cannot tell which is better.

## The other faults, at half size

**Question.** Does the dense fleet meet its targets for a storm, two lost machines and a lost zone? One machine runs six such nodes on shared cores, which says nothing about 24 machines of uneven speed.

Three runs on 24 machines at the steady load. None had a violation or a false expulsion.

**The first was void from 72 s on.** `dense-half-faults` at 33b8da91 had its data on disks of 8 GiB, which is 2.3 times what a voter stores, and below the manual's three times. Substitutes filled 21 of the 24 disks, and the cluster stopped serving.
Before that, its storm completed 120,000 takeovers a second, with the others' p99 at 1.0 s, and its crash at peak took 2.6 s for half of the devices and 19 s for 99%. One machine lost 61% to 66% to the hypervisor.

The other two had 24 GB on each machine, and only its last two events. They ran on the same machines, 17 minutes apart.

| | a51ad1cb | With [longer default timeouts in an overload](../design/timeouts-in-overload.md) |
|---|---|---|
| Survivors that lost over 30% to the hypervisor after the zone's loss | 0 | 4 |
| Two machines are lost: half; 99%; all of their devices write again, s | 2.9; 8.1; 8.9 | 2.8; 12; 17 |
| A zone is lost: half of its 4.3 million devices, s | 26 | 21 |
| 99%, within the 75 s that remained | No | No |
| A survivor's loads, 10 to 25 s after that: median (range), thousand a second | 5.2 (1.6 to 11) | 8.0 (3.0 to 12) |
| Its timeouts, thousand a second | 44 (24 to 52) | 3.1 (1.8 to 7.5) |
| Connected devices' operations a second | 272,000 | 328,000 |
| Errors; unfinished operations, million | 58; 4.8 | 6.5; 1.8 |

In the first of them, half of the survivors stayed in a state that sustained itself: 393,000 waiting callers timed out 60,000 times a second, which took four cores, and left 3,000 loads a second.
In the second, 12 of the 16 survivors had all their devices within 65 s. The other four had lost a third to half of their time.
