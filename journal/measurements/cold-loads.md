# Loads from cold disks after a power cut

## The run

`workloads/dense-half-power-loss.json` ran on 24 virtual machines, with 12 million records. All lost power, and node 0 stayed down. Nothing was lost, and the cluster served 9 s after the restart.
But devices resumed at about 2,000 a second for each node, and half never did.

The voters were four triples. One had nodes 7, 8 and 22, which lost 56%, 7% and 37% of their time to the hypervisor. The counters from the restart to 80 s:

| | Nodes 8 and 22 | The nine voters of the other triples |
|---|---|---|
| Entries read, each | 442,000 and 288,000 | 157,000 to 732,000 |
| Reads dropped, each | 6.3 and 4.2 million | 0 to 73,000 |
| Partitions copied, each | 179 and 46 | 999 to 1,097 |

- The three healthy triples finished their copies, and then had sole sources. They read only about 10,000 entries a second because few loads reached them.
- The slow triple stayed closed, so a quarter of all loads needed the values of two of its members. A full queue of 32,768 reads takes about 3 s at their rate.
- Each node had 10,000 to 35,000 requests outstanding, and retransmitted up to 25,000 a second. Node 8 received 400,000 frames a second.
- About 30,000 acquires waited on each node, for a window that averaged 20 to 30 slots. It closes while loads wait for theirs (B2).

## In the simulator

`TestSlowSetDelaysNoOtherAfterPowerLoss`, with 3,400 records in place of its 1,700: 18 nodes and three triples, of which one has two running members whose reads take 20 ms.
The windows have 8 slots, in proportion to the records. Times are simulated, from one run each. Each row adds to the last.

| | Last of 2,232 devices of the other sets | Last of 1,168 of the slow set | Its reads, with the copy's | Retransmissions |
|---|---|---|---|---|
| Before | 233 ms | 9.2 s | 3,672 | 7,239 |
| One value for each load (R22), and timeouts by the set's latency | 204 ms | 7.5 s | 3,040 | 9,273 |
| A window for each set (B18) | 222 ms | 5.8 s | 2,320 | 1,150 |
| Delayed loads give up the owner's slot | 59 ms | 5.8 s | 2,329 | 1,159 |

The slow set's disks are then the limit: it reads each record once for its load, and once for its copy. A run with the default windows and 9,000 records was too slow to simulate.

## Options

| Question | Choice | Why not the other |
|---|---|---|
| Ask for one value together with the headers? | No, after them | The reader cannot know whether the closed set or the open one has the highest version, and a wrong guess costs a read on a slow disk |
| A window for each voter, or for each set? | A set | Headers go to all members, and would be unbounded |
| A fixed window? | No, it follows the latency | A size that suits a slow disk would limit a distant cluster |
| Block the acquires before their lookups (B5)? | No | A takeover from a live owner needs no load |

The first layout of the test had no triples. Most sets then had a fast member, and the slow ones delayed little.

## The run after the fix

The same workload ran again with R22 and B18, on other machines. Nine of the 23 survivors lost over a quarter of their time to the hypervisor, and they were idle for 15% to 42%.

- The check covered 193 million calls, and found no violation and no false expulsion. The nodes joined about 10 to 13 s after they had started.
- **Half of the devices still never resumed** in the remaining minute of traffic, and 43 million operations were unfinished, against 30 million before. The machines differed, so the two runs do not show the fix's effect.
- A node completed about 3,000 loads a second, against about 2,000 before, and retransmitted at most 429,000 requests in the whole run. It needs 520,000 loads, which would take three minutes.
- On node 9, about 30,000 acquires waited for a window of 130 to 300 slots, and 38,000 to 47,000 requests a second timed out. Its voter accepted 35,000 to 47,000 writes a second, eight or more for each of its own loads.

So the slow set was not the only cause. The next leads are the cost of the refused requests, and the writes to the closed sets. Neither has been profiled.

## Profiles on twelve machines

**Question.** What limits a node to 3,000 loads a second after a power cut? One machine cannot say: its nodes share a page cache and a disk, and killing them leaves both warm.
The smallest cluster with the same work for each node has twelve: two triples of voters, and 6 million records.

One run at 13c1487e, with a CPU profile of each node every 15 s. Two of the eleven survivors lost 36% to 64% of their time to the hypervisor. The run was ended before its history was checked.

| A node, 40 to 60 s after its restart | |
|---|---|
| Loads; commits; timeouts, a second | 5,000 to 6,000; 9,000 to 12,000; 27,000 to 33,000 |
| Goroutines | About 200,000: 131,000 acquires, and the calls by key |
| Its machine: user; kernel; idle | 36%; 23%; 30% |
| Shards' loops; callers; reads of the disk | 26%; 20%; 12% of the process's CPU |
| Poller; ticks; garbage collection | 10%; 9%; 10% |

- **The callers, the ticks and the collections, about 40%, mostly serve the waiting calls and their timeouts.** The rest is flat.
- **The writes to closed sets were a wrong guess.** A voter gets three copies of each commit of two nodes, and a node commits about twice for each load. That explains the eight writes.
- The disks answered in 0.2 to 0.8 ms, at up to 15,000 reads a second. They were not the limit.
- One voter took the writes of both triples, 100,000 a second, and so set the pace: [K1480](../bugs/k1480-long-list-keeps-voter-out.md).

With K1480 fixed, `dense-half-power-loss` ran again on 24 machines, of which ten lost 20% to 51%. It had 0 violations in 193 million calls, and 0 false expulsions. The benchmark needed about 20 s to generate its schedule again. The nodes joined about 5 s after their start, and the first devices wrote after about 12 s.
Each voter kept one triple. A node loaded 2,200 to 7,300 records a second, half of the devices had resumed about 80 s after the nodes' start, and 36 million operations were unfinished.

## With wider windows, cheaper waiting and a voter on every node

One run of `dense-half-power-loss` at aa77e072 on 24 machines, without final reads, had no violation and no unfinished operation. Half of the devices resumed 39 s after the cut, 99% after 74 s and all after 94 s.
The processes started 11 s after the cut, and the first loads came 8 to 12 s later.

| Machines | Busy; withheld; idle | Loads a second | No acquire waits, s after the cut |
|---|---|---|---|
| 19 of them, of which three were examined | 73% to 86%; 1%; 10% to 24% | 8,000 to 24,000 | 54 to 66 |
| Three | 63% to 79%; 5% to 23%; 12% to 24% | 5,000 to 17,000 | 72 |
| One | 40% to 57%; 33% to 45%; 10% | 6,000 | 90 |

**CPU time is now the limit.** The same traffic without a recovery keeps a machine 47% busy, with its tunnel, so the last one has almost nothing to spare once most of its devices are back.
No other node had a backlog meanwhile. Their last devices, at 82 to 90 s, are presumably those that had waited on that machine and then reconnected. The benchmark's balancer ignored the probe.
