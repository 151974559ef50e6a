# Where the time goes in the dense fleet's crash

**Question.** On one machine, six dense nodes are limited by its cores. With 48 machines, each survivor takes a ninth as many devices. Does the fleet then meet its target, and if not, do the machines compute, wait, or follow a slow few?

**Method.** One run of `dense-fleet-crash` at a9032060, on 48 virtual machines of 8 cores: 24 million connected devices, but **without the 56 million offline ones**.
A user-space tunnel on the same cores gave a round trip of 2 ms. Each machine sampled `/proc` four times a second, and twelve were profiled. The report was patched to list every node.
It had 0 violations in 225 million calls, 0 false expulsions, and **15.5 million unfinished operations**.

Times are from the kill, and shares are those of the median machine's 8 cores, with the highest in parentheses.

| | Limit | Half | 90% | Last | Notes |
|---|---|---|---|---|---|
| Machines have installed the expulsion | 0.4 s | 0.78 s | 0.88 s | 1.32 s | The limit is about one lease, since the exit watcher died too |
| New homes have rebuilt their directories | 0.4 s | 1.9 s | 3.5 s | 3.5 s | Of the 7 whose logs could be matched. The median and the last waited for the same member's report |
| Machines have all their new devices writing | **2.0 s** | 13.1 s | 17.1 s | **24.3 s** | The long tail is 7.2 s. The limit is the 2 s of reconnects, and four round trips |
| Devices write again | 2.0 s | 4.7 s | | | 99% after **13.6 s**, against a target of 3 s |
| A request before the peak | 2 ms | 62 ms | | | The slowest 1% took 15 s. These are medians over intervals; 956,000 of a million operations/s completed |
| A request at the peak | 2 ms | 8 s | | | The slowest 1% never finished. 832,000 of 2 million operations/s completed |
| Computing, up to the 90% | 3% | 35% (42%) | | | User time. The limit counts 9 µs for each write and 10 µs for each takeover |
| Sending, and other kernel time | | 24% (32%) | | | 33 MB/s for each machine. It includes the disk's system calls |
| The disk is busy | | 12% (28%) | | | Of the time, at 36 MB/s |
| Withheld by the hypervisor | | 3% (46%) | | | |
| Idle | | **35% (56%)** | | | While 7 to 24 million operations waited |
| What a takeover waited for, as a mean of 4.25 s | 8 ms | | | | The generator's backlog 1.60 s, a window's slot 1.46 s, the commit 0.38 s, the lookup 0.32 s, the load 0.26 s |

## Why the last ones were last

The very last was on the machine that lost 46% of its cores to the hypervisor. The next two lost 1% or less, and were 40% and 46% idle, so they waited for others. Every survivor got from 10,364 to 10,963 devices.
Three machines lost 23% to 46%. Hashing on all cores, measured before the run, differed by only 9%, so it did not show them.

## What stands in the way

**The fleet is behind before the crash, with two fifths of its cores idle.** So the limit is coordination, not the CPU as on one machine.

- A commit took 380 ms on average, with idle disks. The windows narrow at such latencies (B2), and the work then waits for slots.
  The guess is that the slots fill with requests for the few slow machines, since every write needs all three copies, and a window serves all peers. No run has tested that.
- Demotions did not settle: the leaders logged 246 changes, beginning during the load. Each moves load to other members, and most move homes.
- The tunnel takes part of each machine's time, and its queues were not measured.
- In the profiles, the callers have 28%, the shards' loops 21%, the poller 13%, the data tick 9% and garbage collection 8%.

A second run at 40% of the load installed the expulsion after 0.4 s, and one home had rebuilt 0.1 s later. Its machines were released by mistake before it had written its report.
