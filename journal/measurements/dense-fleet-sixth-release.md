# Where the time goes in the dense fleet, for the sixth release

**Questions,** each written before its runs. One machine cannot answer them: it runs six dense nodes without owner logs, on cores of one speed.

1. Where does the time of `dense-fleet-crash` go now that overloads have longer timeouts, and on which machines do the other devices wait? The run is repeated after the changes, with the loss of a zone and a power cut at half size.
2. The first run had nodes with idle cores and latencies of 10 s. Which of their queues grows, and why?
3. Do whole turns for sockets, the removal of logs from slow members, and one node for each voter shorten those tails? What does the last cost at 240 nodes?
4. Among 1,000 nodes, does the loss of a rack still take 16 s after the changes to rebuilds?

**Method.** Virtual machines of 8 cores, joined by a user-space tunnel with an idle round trip of 2 ms. Each sampled `/proc` twice a second. Each column is one whole run on other machines, with final reads; `reports/` has the reports.
The first two profiled a quarter of their nodes. Each had 0 violations in 285 million calls, 0 false expulsions and 0 unfinished operations.

## Before and after

Times are from the kill. Triples are when half, 90% and the last of the machines had finished. Shares are those of the median machine up to the 90%, with the highest in parentheses.

| | Limit | Before, 7bafc25b | After, a62c01fc | After, again |
|---|---|---|---|---|
| Machines that lost over 20% to the hypervisor; the worst | | 2; 36% | 21; 59% | 8; 36% |
| The expulsion is installed, s | 0.4 | 0.41, 0.46, 0.55 | 0.40, 0.45, 0.62 | 0.46, 0.48, 0.62 |
| Directories are rebuilt, s | 0.4 | Not matched | 0.58, 0.60, 0.63 | Not matched |
| A machine's new devices all write, s | **2.0** | 2.7, 3.5, **10.7** | 2.5, 3.2, **4.05** | 2.9, 3.3, **3.8** |
| The long tail, s | 0 | 7.3 | 0.8 | 0.5 |
| Half; 99% of the devices write, s | 1.0; 2.0 | 1.4; **3.2** | 1.5; **3.2** | 1.2; **3.3** |
| The others' p99 in the next 2 s: all machines; those under 20%; the median one, s | | **5.7; 3.2**; 0.9 | **3.1; 2.1**; 0.9 | **2.3; 2.1**; 0.6 |
| The same in the rest of the peak: all; those under 20%, s | | 6.0; 4.8 | 3.9; 0.67 | 0.35; 0.24 |
| A request before the peak: typical; slowest 1%, ms | 2 | 19; 143 | 31; 264 | 20; 103 |
| At the peak, before the kill | 2 | 26; 570 | 52; 2,282 | 23; 294 |
| Computing | 3% | 43% (54%) | 38% (46%) | 33% (46%) |
| Sending, and other kernel time | | 24% (32%) | 24% (28%) | 23% (27%) |
| The disk is busy | | 19% (51%) | 33% (54%) | 29% (42%) |
| Withheld | | 2% (35%) | 13% (60%) | 10% (39%) |
| Idle | | 26% (43%) | 22% (37%) | 32% (55%) |
| A mean takeover: all; slot; lookup; load; commit, ms | 8 | 392; 50; 111; 91; 119 | 461; 51; 138; 97; 142 | 289; 19; 110; 45; 93 |
| Errors that were retried | 0 | 183,576 | 22,838 | 45 |
| Three copies again, s | | Not within 60 | 34 | 20 |
| Steady cores; GB of a node | | 2.2; 4.0 | 2.2; 4.0 | 1.7; 4.2 |

The limit counts one lease until the expulsion, the 2 s of reconnects, four round trips for a takeover, and 9 µs for a write and 10 µs for a takeover. The latencies of requests are medians over intervals of 100 ms.
The machines differed so much that this table isolates no change. [Runs on the same machines](../design/slow-holders.md#result) do.

| Target | Result |
|---|---|
| 99% write again within 3 s | **Missed:** 3.2 and 3.3 s |
| All within 4 s | Met once, with 3.8 s, and **missed** once, with 4.05 s |
| The others' p99: 250 ms on the machines under 20%, and 1 s on all | **Missed:** 2.1 s in both runs; 3.1 and 2.3 s |
| A lost zone at half size: all within 40 s | Met: 19.8 s, and 31.5 s at aa77e072 beside a machine that lost 43%. The other records' p99 was 12 and 15 s |
| A power cut at half size: all within 60 s | **Missed:** half in 36 s, 99% in 59 s and all in 65 s. At aa77e072, beside a machine that lost 37%: 39, 74 and 94 s. These include 10 s without power |

The runs at aa77e072 made no final reads. [One machine's figures](sixth-release-speed.md) have the other targets.

## Why the last ones were last

**Before,** a voter that lost 28% had the last device. The next three slowest machines lost under 10%, and two of them were a third idle. One filled its connection to that voter, and both probably had it as a holder.
A shorter run then printed every node's counters and socket queues, and an execution trace of each backlog. Twelve of its machines lost over 20%, and its devices needed 6.6 and 20 s.

| Evidence | Cause | Change |
|---|---|---|
| 2.5 and 4.6 MB waited at a saturated node from its two partners, and little from the others | Sockets had equal shares of bytes, and an overload postponed the demotion | [Whole turns, and D13](../design/slow-holders.md) |
| Every healthy node queued 10,000 to 35,000 calls by key | Calls for a few slow owners narrowed that window | [It follows its fastest eighth](../design/saturated-node.md) |
| The nodes that collapsed without steal were voters or substitutes, at 75% to 85% | Half of the nodes took all 3 million flushes a second | [At least 48 voters](../design/voter-subset.md#a-floor-of-48-voters) |
| In a backlog, callers took 60% of the processors, and shards waited behind them for the read barrier's mutex | Reads fell back to the shards, and failures were retried at once | [Reads stay in their rounds, and failures are delayed](../design/delayed-failures.md) |

With those changes, that shorter run gave 2.3 and 3.1 s and a p99 of 0.9 s, while a real-time process took 40% of four machines.

**After,** the last three machines of the first run lost 39% to 60%, and the last two of the second 29% and 38%. Their own devices wait in their own queues.
In the second, three other nodes still filled their connections to those two for about 2 s, probably with the appends of their logs.

**Wrong guesses.** That the slowest report holds up the new homes: [it adds 0.2 s](../design/slowest-report.md). That the tail was CPU saturation alone: the worst latencies were on machines with idle cores.

## What stands in the way

- **The CPU for each operation.** At the peak a machine that keeps its time is about half busy, and 60% to 70% in the recovery. So one that loses a third is saturated, and two such machines have 4% of the operations, which decides a p99.
  The profile of a write is [flat](../design/write-cpu.md), and all changes together did not measurably lower it.
- **The first second of a slow holder.** Among transient signals, D13 needs about 1.5 s, and its partners wait meanwhile.
- **Calls for a slow owner.** A seventh of all calls go through another node. Nobody may take a record past a member, so those wait for the slow machine's own round trip.

## With the real probe

`dense-fleet-crash-probed` ran without `GOMAXPROCS`, on the machines of the first run after the changes, which had become worse: 20 lost over 20%, and two lost 61% and 64%.
It had no violation or false expulsion, but 99% needed 21 s, all 28 s, and **292,009 operations never finished.** The others' p99 was 25 s, and 2.1 s on the machines under 20%.

- Those two machines kept about three cores, which is what the steady load needs, so they never worked off the peak. The probe only withholds new devices, and they kept their own 500,000.
- The slowest takeovers waited 7 to 21 s for their generator. One machine's schedule, which each generates during such a run, was up to 25 s late. So this run also measures a starved load generator.
- The probes of the three slowest nodes declined for only 21 to 24 of the 45 s. `leastconn` then gave one of them 14,021 of the lost devices, against a mean of 10,600.

The shorter run with the four throttled machines gave 3.4 and 4.1 s with the probe, against 2.3 and 3.1 s without it. It was the first on its machines, of which one lost 51%.
**So no run has shown that the probe helps.**

## 1,000 nodes

One run of `growth-crashes-1000` on 125 machines of 4 cores had no violation or unfinished operation, but **19 false expulsions.** Every one during the traffic was of the eight nodes of one machine, which lost 68% and hashed at a fifth of the median speed.
Those nodes also had the last devices of each event: 4.8 s after one crash, 23 s after the rack's loss, where 99% took 3.5 s, and 7.5 s after the leader's.
In that last event all generators stood still for 2.2 s, probably while the benchmark waited for that machine to select the leader, so its figures say little about the store. The run neither confirms nor refutes the changes to rebuilds.
