# Voters on a subset of the nodes

## Problem

A write costs wake-ups and fsyncs, and a voter that receives about one write a millisecond has nothing to share them with. A prototype with voters on a quarter of the nodes
gained 45% with `disk` (`write-path.md`), but had no recovery, and its cost at peak load was unknown.

## Design

The selection is recomputed in each planning pass, from the layout and the members. It sorts each zone's nodes (holders of replicas, restarting holders, former holders, others,
coordinators), takes the zones in turn, and cuts the list at the share. A new leader thus needs no state, and the map has only the setting.

| Case | Behaviour | Rejected on paper |
|---|---|---|
| A voter restarts | It stays selected while its replicas are reserved, so nothing is copied | Selecting by incarnation, which a roll reorders |
| A voter is lost | One other node takes all its replicas. If it returns later, it stays without replicas | Spreading the replicas first: faster, but it copies them twice |
| A zone is lost and returns | The other zones take its replicas. Its former voters get them back | |
| Fewer members | A surplus voter keeps its replicas for 5 minutes | Retiring at once, which copies data in every zone roll |
| A leader is elected while a voter is away | Nobody is selected for 6 s; the hash of the names then usually picks the same node | Giving the replicas to any node without replicas, as with one node per voter |
| A partition waits under R8 | Loads are not levelled, so a slow full restart copies nothing | |

Scans and backups read from the voters of each partition, and needed no change. The first version failed one test: when every voter drained at once, all kept their reservations and nobody
was selected. Reservations now count only while two holders are available. 13,000 simulator seeds passed with shares of 1, 1/2 and 1/4, and the benchmark's zone loss, full restart, roll and mixed faults had no violation at 1/4.

## Shares at 24 nodes

`--target-option nodes-per-voter=N`, `GOMAXPROCS=1`. The last column needed a build with a floor of three voters instead of six.

The fleet's load on an idle 32-core guest, commit `3e308de` (before lingering writes), 120,000 records for 4 s, alternating. The first `disk` run lost CPU to its host.

| Nodes per voter | 1 | 2 | 4 | 8 |
|---|---|---|---|---|
| `disk`, operations per CPU-second | 6,415, 8,618, 8,439 | 9,897, 9,625, 9,912 | 10,599, 10,854, 11,371 | 12,414, 12,319, 13,105 |
| `disk`, p99 ms | 44.8, 12.9, 12.8 | 12.4, 12.4, 12.3 | 12.7, 12.6, 12.4 | 13.8, 14.0, 13.4 |
| `disk`, cores of a voter (median) | 0.25 | 0.27 | 0.34 | 0.42 |
| `memory`, operations per CPU-second | 6,160, 6,483, 6,571 | 6,820, 6,864, 6,920 | 7,222, 7,500, 7,963 | 8,397, 8,624, 8,682 |
| `memory`, p99 ms | 3.1, 3.0, 3.0 | 3.0, 2.9, 2.9 | 3.4, 2.9, 2.8 | 6.3, 3.5, 5.1 |
| `memory`, cores of a voter (median) | 0.32 | 0.40 | 0.52 | 0.66 |

A voter is lost permanently, on a busy machine, commit `51be81e`, 600,000 records at 20,000 operations/s, one run each. 6 s of each time is the reservation; the rest is the copy's throttle at one receiver.

| Nodes per voter | 1 | 2 | 4 | 8 |
|---|---|---|---|---|
| Three copies again, s | 7.1 | 8.7 | 10.3 | 14.0 |
| Memory of a voter, MB | 128 | 140 | 166 | 202 |

Faults and peaks on 12 virtual machines of 4 cores, one zone each, commit `d8d42be`, one run each. The crash runs have 600,000 records, devices that reconnect within 0.25 s,
and two permanent kills 4 s apart. The others have 120,000 records for 4 s. A saturated rate counts what completed by 1 s after the end, so it overstates the sustained rate by up to a quarter.

| Nodes per voter | 1, `disk` | 2 | 4 | 1, `memory` | 2 | 4 |
|---|---|---|---|---|---|---|
| The fleet's load: operations per CPU-second | 7,117 | 8,457 | 9,535 | 7,095 | 7,916 | 9,006 |
| First kill, not a voter unless all are: resume, s | 0.97 | 0.84 | 1.40 | 0.88 | 0.86 | 1.19 |
| Second kill, a voter: resume, s | 1.48 | 1.08 | 1.40 | 0.86 | 0.94 | 1.41 |
| Three copies again, s | 7.0 | 7.2 | 10.5 | 7.0 | 7.2 | 10.6 |
| 200,000 operations/s: p99 ms | 42 | 33 | 45 | 36 | 30 | 43 |
| 57,000 takeovers/s: p99 ms | 78 | 64 | 69 | 53 | 45 | 47 |
| Served of 700,000 operations/s | 674,000 | 663,000 | 542,000 | | | |
| Served of 190,000 takeovers/s | 187,000 | 186,000 | 148,000 | | | |

The empty cells, and an eighth in this table, were not measured.

## Choice

**2.** It gains 6% to 19% in CPU at both sizes, and the time to resume is about the same and the peaks within 2%. It costs a voter twice the disk, and up to 1.6 s more with two copies after a loss.
4 gains more CPU, but resumes up to 0.55 s later even if the crashed node is no voter, probably because the takeovers queue at six nodes. It also loses a fifth of both peaks, and doubles p99 at 240 nodes.
Time to resume and takeovers rank above CPU. Beside owner logs, it [still saves 9%](../measurements/owner-log-costs.md#older-mechanisms).

## The open choices at 240 nodes

120 virtual machines of 4 cores (`scaling.md`), `disk`, `workloads/fleet.json` with 1.2 million records for 8 s, `GOMAXPROCS=1`. Each row changes one thing from the first of its group.
The cores of a machine include its tunnel and the kernel's fsync threads. All rows served the 500,000 operations/s, unless stated.

| Variant | Operations per CPU-second | Cores of a machine | Packets/s of a machine, mean | p99 ms |
|---|---|---|---|---|
| `a0bd13f` as built | 6,671, 6,731 | 2.29, 2.30 | 17,200, 17,000 | 86, 84 |
| Three voters asked (`X_HEDGE=0`) | Lost | 2.34 | 20,700 | Lost |
| Unpaced polling (`X_PACE=0`) | Lost | 2.44 | 17,300 | 89 |
| Owner log prototype (`X_DESIGN=log`) | 7,218 | 1.88 | 9,100 | 45 |
| Voter subset prototype (`X_DESIGN=subset`), 496,700/s | 7,037 | 1.78 | 12,700 | 1,980 |
| `d8d42be`, 1 node per voter | 6,767, 6,959 | 2.29, 2.26 | 16,200, 15,900 | 62, 58 |
| 2 | 7,432, 7,329 | 2.14, 2.15 | 14,900, 15,000 | 52, 54 |
| 4 | 7,309 | 1.94 | 15,200 | 110 |
| 8 | 8,022 | 1.70 | 13,000 | 202 |
| Valkey, 60 shards, 498,100/s | 5,065 | 1.99 | 10,700 | 1,686 |
| Valkey, 20 shards, 430,300/s | 5,444 | 1.20 | 3,800 | Fell behind |

| Also on `d8d42be` | 1 | 2 | 4 |
|---|---|---|---|
| 6 million records, between two crashes: operations per CPU-second; p99 ms | 6,390; 69 | 7,039; 58 | 7,197; 101 |
| 620,000 operations/s offered, 140,000 of them takeovers: served; p99 s | 618,100; 1.13 | 618,100; 1.11 | |

- The spare saves 17% of the packets but only 2% of the CPU, and pacing saves 6%. Both gain far less than at 24 nodes, because a link carries a tenth of the traffic.
- The owner log halves the packets and the p99, and saves 18% of the machine. It is better here than at 24 nodes, as predicted, but gains only 8% in the processes, and still has no recovery.
- The subset prototype had **21,001 violations**; no other run had one, or a false expulsion. It writes to nodes that the map does not name as voters, so any load reads an outdated copy. That is the likely cause, but it was not confirmed.
- Valkey's set-up was not tuned for this network beyond these two shard counts.
- The first machine's full reports were not saved before the machines were released. That lost the cells marked above, the classes of those violations, and the times to resume at 240 nodes.

## A floor of 48 voters

In the dense fleet a voter takes 125,000 flushes a second at the peak, and its machine is 75% to 85% busy where the others are 60% busy. The nodes that collapsed without losing time to the hypervisor were all voters or substitutes, and a substitute received 165 to 200 MB/s.
One run for each cell, alternating on the same machines, without final reads. The 48 dense nodes had no offline devices, and in their second pair four machines lost 40% to another process.

| Nodes for each voter | 1 | 2 |
|---|---|---|
| 48 dense nodes: 99%; all write again after a crash at peak, s | 2.1; 3.3 and 2.5; 3.2 | 3.4; 4.4 and 3.2; 5.9 |
| The others' p99 then, s | 0.72 and 1.6 | 3.0 and 2.8 |
| Three copies again, s | 16 and 10 | Not within 19 |
| Steady cores of a node | 1.74 and 1.68 | 1.77 and 1.70 |
| 240 nodes (`fleet-burst-crash`): steady cores; a write's p99, ms | 0.47; 141 | 0.42; 52 |
| The others' p99 at four times the load, s | 4.8 | 0.47 |

The first of the runs at 240 nodes was that with 1, on fresh machines and with profiles on a quarter of them, which overstates its loss.

So the best count of voters is about 50 to 120 at both sizes, and no ratio suits both. The default stays one in two, with a floor of 48 from the 16 members at which owner logs can exist. Below that, writes are direct, and the table of 12 machines above favours 2.
A cluster with a light load and 16 to 95 nodes pays up to 9% more CPU for that. The floor is a setting of the creation, so no existing cluster moves its copies, and an explicit `--nodes-per-voter` has none.

Rejected: choosing the ratio from `--nodes` at the creation, since a cluster may be created with three nodes and grow to 240.

## Wrong guesses

- That the gain at 24 nodes would carry over. At 240, a quarter of the nodes is still 60 voters, so an owner's links stay sparse: 7% in the processes, against 28% at 24 nodes.
- That concentration would leave p99 alone. At 240 nodes it doubles from 4 nodes per voter, probably because the voters' tunnels fill.

Not measured: disjoint triples of voters, or a spare chosen by zone. Either would cut the voters that an owner asks promptly from five to four of six.
