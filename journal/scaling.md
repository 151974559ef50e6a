# Scaling to 240 and 1,000 nodes on separate machines

## Problem

The simulator formed 1,000 nodes, but it has no queues. Real machines do. These were virtual, with 2 to 3 ms of idle round trip and a user-space tunnel that saturates one core at
about 40,000 packets a second, and some were much slower than others. Every failure below is the same one: overload made the protocol send more. No run that reached its check had a violation.
Each figure is a single run, and later runs include all earlier changes, so the gains are not separated.

## What failed, in order

| Run | What happened | Cause | Change |
|---|---|---|---|
| 24 nodes, 600,000 devices reconnect at once | Goodput fell to 3,700 operations/s on 25 busy cores, with megabytes in every socket | Queued writes were retransmitted after 100 ms, up to 25,600 a second for each node | A window of 512 requests, and a timeout that follows the mean latency (`replication/congestion.go`) |
| 240 nodes, four on a machine | 70 false expulsions, and 12,692 records unreadable | The tunnels were full. Each complaint of one node about one peer expelled a node, which added load. Records whose voters included both a killed and an expelled node then waited under R8 | Few complaints must last 20 leases. Two nodes on a machine |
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

## Open

- **Recovery from deep overload is slow.** With two nodes on a machine, a storm and then a 4x burst never drained, and 25 nodes were expelled. In a profile of the same collapse on one machine,
  24% of the CPU grew the stacks of the callers' goroutines, of which the generator starts up to 131,072 in a process; 9% was the store's ticks. After a 60/40 split, likewise, 4.6% of the operations never finished.
  The next step is a much lower limit on pending requests that follows the measured service rate, with callers that shed load when refused.
- **One pair of nodes appeared to stop talking, once.** After a leader's crash at 24 nodes, 1% of the lookups never finished, and 47,918 records went unread. That count fits one dead data connection.
  Nobody complained, since pings also use the control lane. The connections' readers have since been replaced by the pollers, and it has not recurred. The cause was not found; the benchmark now logs its stacks when a final read stops.
- **A leader's crash cost 3.9 s at 1,000 nodes:** 0.7 s for the election and 1.1 s for the lease. The rest was not traced on the machines. The section above has a likely cause and its fix, neither confirmed there.
