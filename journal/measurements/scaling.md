# Scaling to 240 and 1,000 nodes on separate machines

## Problem

The simulator formed 1,000 nodes, but it has no queues. Real machines do. These were virtual, with 2 to 3 ms of idle round trip and a user-space tunnel that saturates one core at
about 40,000 packets a second, and some were much slower than others. Every failure below is the same one: overload made the protocol send more. No run that reached its check had a violation.
Each figure is a single run, and later runs include all earlier changes, so the gains are not separated.

## What failed, in order

| Run | What happened | Cause | Change |
|---|---|---|---|
| 24 nodes, 600,000 devices reconnect at once | Goodput fell to 3,700 operations/s on 25 busy cores, with megabytes in every socket | Queued writes were retransmitted after 100 ms, up to 25,600 a second for each node | A window of 512 requests, and a timeout that follows the mean latency (`replication/congestion.go`) |
| 240 nodes, four on a machine | 70 false expulsions, and 12,692 records unreadable | The tunnels were full. Each unreachability report of one node about one peer expelled a node, which added load. Records whose voters included both a killed and an expelled node then waited under R8 | Few unreachability reports must last 20 leases. Two nodes on a machine |
| 1,000 nodes, loading | 214 expulsions; the load timed out | All 1,000 handshakes of a node ran interleaved and timed out together. Every node pinged a slow one four times a second, and opened a second connection to it | 32 dials at a time. The monitor is slower by the size factor, and ignores single one-way messages. The benchmark loads with 12,000 operations in flight instead of 128,000 |
| 1,000 nodes, a quarter of the fleet's load per node | The load passed without an expulsion. Then the leader stepped down, and 53 terms passed in 70 s without another | Members asked seeds and coordinators for the leader some 30 times in the first second, on new connections, and reads without a lease went to the voters. The round trip exceeded the election timeout | Members of a large cluster wait for the new leader's announcement. The election timeout grows with the lease and with failed campaigns. The load was halved |

The last change was not run again at a quarter of the load, so it is not known how much of the success is due to it.

## Power loss found one defect

A node started on a fresh copy of an old data directory, lost power 27 s later, and came back with both logs set aside as damaged. `Open` synced only the files that a killed process
can leave dirty, not the identity file or the sealed segments. Nothing acknowledged was lost, but it made a second bad disk. `Open` now syncs them all.

## Options for the retransmissions

| Option | Verdict |
|---|---|
| A retry budget that completions refill | Not built: requests to a partition without a quorum would use it up |
| Retransmit only when the peer has answered a later request | Not built: the third reply of a quorum is never matched, and loads overtake writes |
| **A window, and a timeout from the mean latency** | Chosen. Latency counts from the latest transmission, so loss does not inflate it. Overdue requests leave the window, so dead voters do not block it |

## Wrong guesses

- That the disk caused a median write of 24 ms on the first three machines. `fdatasync` took 0.3 ms, and another file system gave 18 ms. It is mostly the round trip, which rises from 2 ms to 15 ms under load.
- That more cores on a machine would help. 60 machines of 8 cores failed where 120 of 4 passed, because the tunnel is one thread.

## A new leader's handshakes

Leases travel on the control lane, on which a member was connected only to the leader and to whichever nodes it had asked when it joined. After a leader's crash, its successor needed up to 1,000
TLS handshakes within one lease. One costs 1.2 ms of CPU on each side (`BenchmarkIdleConnections` with `-cpu 1`), and more on a machine with a tunnel. Members whose turn came too late were
expelled. If they were more than a tenth, the mass silence of M3 also delayed the dead leader's expulsion by a lease. The simulator had no connections, so it showed 1.38 s.

It now charges each side of a first control frame for a handshake, one at a time. Each follower now sends one message to every member in ten leases, which is 100 messages a second at 1,000 nodes.
Simulated time until the leader's record was written again, and healthy members expelled, from `simulate -fleet 1000 -seed S -handshake T`:

| Handshake | Seed | Before | After |
|---|---|---|---|
| 1.5 ms | 1 | 1.68 s, **68 expelled** | 1.72 s |
| 1.5 ms | 2 | 1.68 s, **48 expelled**, and a partition then waited for the dead node (R8) | 1.79 s |
| 1.5 ms | 3 | 1.66 s | 1.70 s |
| 2.5 ms | 1 | 1.79 s | 1.69 s |
| 2.5 ms | 2 | 1.65 s | 1.71 s |
| 2.5 ms | 3 | **2.72 s, 10 expelled** | 1.68 s |

The model does not reach 3.9 s: it has no CPU queue other than that of the handshakes. The 11 expulsions of the real run fell outside its traffic, so this is not their cause.
A coordinator that was promoted less than ten leases ago is still only partly connected.

## The repeat on `70f7b0a`

120 machines, with the commands in `docs/scaling.md`. The first column is `e8c7d84` or shortly before, with `--gomaxprocs 3` and other machines of the same kind, so small differences mean little.

| 240 nodes, 6 million records | Before | `70f7b0a` |
|---|---|---|
| Write, p50 / p99 | 28 / 111 ms | 16 / 52 ms |
| Takeover, p50 / p99 | 82 / 235 ms | 29 / 75 ms |
| Operations per CPU-second; memory per node | 5,357; 149 MB | 5,703; 125 MB |
| Devices resume after a voter's crash; the leader's | 1.63 s; 1.98 s | 1.16 s; 1.52 s (the leader was no voter) |
| Storm, two nodes on a machine: takeovers/s | 91,293 | 210,551 |
| Storm and burst: healthy nodes expelled | 25 | 2 |

**A search for a rare violation found none.** One run of `steady-24` on an idle machine had reported 224 violations, whose classes were lost. The suspected cause is a false positive after the guest
was suspended, which `9a228bc` fixed. Each machine looped this for 3 minutes, with a new seed each time and rates of 20,000, 40,000 and 80,000:

```sh
scripts/bench-variant ./roamkv workloads/steady-24.json nodes=12 nodes_per_zone=4 records=60000 duration_s=4 ops_per_s=$RATE seed=$SEED
```

2,423 runs had no violation and no unreadable record. One, at 80,000, expelled a healthy node. No guest was suspended on purpose, so this does not confirm the cause.

## Open

- **An overloaded node does not recover while its callers retry.** All three storm runs on `70f7b0a` ended with operations that never finished. In the run with profiles, two nodes on two of the slowest
  machines went from 0.55 to 1.2 cores, and from 115 to 600 MB. About 4,200 operations/s failed, which is the load of two nodes. From 3 to 15 s after the traffic ended, they used 1.5 cores each and the cluster
  completed 94 operations/s, although their machines had a core idle. 62% of their CPU was under the generator's `retryCall`, and 12% under `Core.Submit`.
  Why so few admitted calls finish was not traced. After a 60/40 split on `e8c7d84`, likewise, 4.6% of the operations never finished.
  The next step is to reproduce it with one CPU-limited node, and to compare callers that shed load when refused.
- **One pair of nodes appeared to stop talking, once.** After a leader's crash at 24 nodes, 1% of the lookups never finished, and 47,918 records went unread. That count fits one dead data connection.
  Nobody reported an unreachable peer, since pings also use the control lane. The connections' readers have since been replaced by the pollers, and it has not recurred. The cause was not found; the benchmark now logs its stacks when a final read stops.
- **A leader's crash cost 3.9 s at 1,000 nodes:** 0.7 s for the election and 1.1 s for the lease. The rest was not traced on the machines. The section above has a likely cause and its fix, neither confirmed there.

## Faults at 240 and 1,000 nodes

These were measured on commit `e8c7d84` or shortly before it, on virtual machines of 4 cores, with every node a voter, an older write path and older admission control.

| Event | Workload | Machines | Result |
|---|---|---|---|
| 5 minutes of steady load | `fleet` | 120 | All 500,000 operations/s served |
| 1,000 nodes, at an eighth of the fleet's load per node | `growth-1000` | 200 | Ready in 12 s. 260,371 operations/s; write p99 50 ms. Devices resumed 1.37 s after a crash, and 3.92 s after the leader's. 11 healthy nodes were expelled outside the traffic, and rejoined |
| 240 nodes, at that load per node | `growth-240` | 48 | 1,977 operations per CPU-second, against 1,915 at 1,000 nodes: the cost of an operation does not grow with the cluster |
| Storm and burst, with one node on a machine | `fleet-storm` | 240 | 197,558 takeovers/s, then 1.91 of 2 million operations/s. The backlog drained in 21 s, and no node was expelled |
| A machine loses power | `fleet-power-loss` | 120 | Its 50,000 devices resumed in 1.85 s, and three copies were back in 7.8 s |
| A 60/40 split for 6 s | `fleet-split` | 240 | Three copies were back 7.6 s after the heal. 2.4 million devices moved to the majority and overloaded it: 4.6% of the operations never finished |
| 12 zones restart in turn | `fleet-roll` | 120 | No error but `FENCED`. A zone's devices had moved after 2.1 to 4.0 s |
| Every machine loses power, twice: one disk old, then one empty | `power-loss-24` | 12 | No acknowledged write lost. Three copies were back 4 s after the restart, and the last of 600,000 devices resumed 32 s after their 5 s of reconnects |
| Three machines lose power in turn, with `memory` durability | 24 nodes, three external kills | 6 of 8 cores | No acknowledged write lost. The 100,000 to 140,000 displaced devices resumed in 3.4 to 6.2 s |

## The share of voters at 240 nodes

Commit `d8d42be`, 240 nodes on 120 machines, 500,000 operations/s, `disk` durability, `--gomaxprocs 1`, 1.2 million records for 8 s.

| Nodes per voter | Operations per CPU-second | Cores of a machine, with its tunnel | Packets/s of the busiest machine | p99 ms |
|---|---|---|---|---|
| 1 | 6,767, 6,959 | 2.29, 2.26 | 18,000 | 62, 58 |
| 2 | 7,432, 7,329 | 2.14, 2.15 | 19,000 | 52, 54 |
| 4 | 7,309 | 1.94 | 23,000 | 110 |
| 8 | 8,022 | 1.70 | 34,000 | 202 |
| Valkey, 60 shards | 5,065 | 1.99 | 18,000 | 1,686 |
| Valkey, 20 shards (served 430,000/s) | 5,444 | 1.20 | 18,000 | Fell behind |

## What would limit 10,000 nodes

These are estimates. Nothing above 1,000 nodes has been run.

| Limit | At 10,000 nodes | What would lift it |
|---|---|---|
| Lease renewals at one leader | 50,000 a second, about 1.5 cores | One renewal for each zone, which a member of the zone collects |
| The mesh: any node can be a key's home | 10,000 connections and 150 MB for each node, and 50 million handshakes after a full restart | Close idle connections and resume TLS sessions, or give homes to a few hundred nodes |
| Rebuild reports from every member | 10,000 for each new home, and the slowest member delays the keys that nobody owns | Collect empty reports through the tree that forwards map changes |
| 4,096 partitions | Most nodes would be home to none | Create the cluster with 65,536, at a map of several MB; or split partitions online |
| Map changes at most every 200 µs per member | 2 s for each step of a repair | A deeper forwarding tree, and placement changes sent only to the nodes concerned |
| Two failures at once in one partition (R8) | Routine | Five voters, or letting an expelled process that never restarted keep its replicas |

Several independent clusters, with devices assigned by hash, avoid all of these.
