# What a node costs for each peer

**Problem.** With 596ef666, 1,000 nodes on 125 uneven machines never finished loading. Handshakes to the slowest machines timed out, and peers routed around them.

## Counts

| For each peer | Cost |
|---|---|
| Connections | One on the data lane. The control lane should reach only the coordinators and the seeds, and the bulk lane only the voters of a copy |
| An idle connection | 11 KB of heap at each end, no goroutine and no buffer. One TCP keepalive a minute, and two peeks at its socket a second |
| A handshake | About 1 ms at each end. Of a profile's 2.46 s: key exchange 0.6 s, the proofs of both keys 0.3 s, the checks of both chains 0.2 s, system calls 0.4 s, garbage collection 0.5 s |

So a mesh of 1,000 costs each node one CPU-second, once. That is no reason for a minute without progress. The rest was work that a late node caused by being late.

## Reproduction

60 nodes on three cores, with a build that logged connections by lane and frames by kind. A second variant counted 8 members as one size factor and tripled the lease, as at 1,000 nodes.
In it, every twelfth node slept 200 ms in each handshake while it held the scheduler's slot, which stands for 1,000 handshakes of 12 ms. The machine was busy, so these runs show causes and no rates.

| Seen | Cause | Change |
|---|---|---|
| The oldest member spent 55% of its CPU on lists of absences, for good | [K1230](../bugs/k1230-absence-requests-saturate-oldest-member.md) | A tree, and a back-off |
| That node began no handshake for 18 s | Each step yielded, and so waited for a time slice of every busy goroutine | Waiting handshakes share 4 ms |
| A slow node began five handshakes a second, and all failed. It had 2 of 59 data connections after a minute | [K1231](../bugs/k1231-handshake-queue-collapses.md) | Its own dials go first, and none begins late or after the peer has gone |
| 2,287 relays during the start | A test that itself opened the connection got a quarter of a lease, because the handshake had not begun when its timeout was chosen. Each relay then tested all links | The first round is extended at its end, by the size factor |
| A control connection between all pairs | A late data lane was pinged on the control lane. A node without a lease polled all members there. Each search chose new relays, each map new forwarders, and a node behind asked any sender for the map | Each of those now uses an open connection, or waits |
| 70 heartbeats a second for each node while the leader was late | One to each coordinator every 60 ms. At 1,000 nodes each coordinator would get 16,000 a second, during an election | Four in a lease above 125 members, which is 2,700 |
| 19 bulk connections for each node | A slow member reported to each new home on a new connection | The data lane above 125 members |

| 60 nodes on three cores, one run each | Before | After the first, second and fourth change |
|---|---|---|
| All devices resume after two crashes, s | 15.1, 9.0 | 1.7, 1.5 |
| Errors other than fencing | 600 | 0 |

## Each change by itself

The second variant, twice in turn:

| Build | The load takes, s | Relays | Handshakes begun by each node |
|---|---|---|---|
| All changes | 17, 19 | 14, 30 | 120, 131 |
| Without the longer first round | 14, 13 | 285, 309 | 120, 120 |
| Without the order of dials, and their early end | 25, 26 | 42, 132 | 140, 131 |

**The longer first round has a price:** relays do bypass a queue of handshakes. They cost that run nothing, because its slow nodes slept. On a slow machine the tests of 1,000 peers compete with the handshakes for the CPU and the network, so the rule stays.
A node now verifies a chain once for all peers that share it. That is 8% of the profile, and within the noise of `BenchmarkIdleConnections`.

### Beside thousands of callers

After a crash of all 48 nodes on three cores, the devices' retries kept thousands of goroutines runnable, and a yield lasted about a second. The runtime preempts a chain of handshakes after 10 ms, so a longer time slice could not help.
Four nodes had no data connection 20 s after their restart, and the mesh took 56 s. A yield now adds a slot for each 16 ms that it has lasted. In two runs the mesh then took 14 and 24 s.
The devices resumed after 38 s in one of those, and not within the run in the other: their retries still saturate such cores ([K31](../bugs/k31-slow-recovery-on-starved-cores.md)).

## The first run on 125 machines

`growth-crashes-1000`, then with 2 million devices and 125,000 operations/s, at 5a787430. The machines hashed from 880 to 6,775 MB/s. The cluster formed in 6 s, and loaded in 43 s, 17 of which waited for a few machines.
It then collapsed, with two false expulsions and 926,000 unfinished operations, and no violation.

A machine's tunnel sent at most 24,000 packets/s, or 13,000 on a slow one, and the steady load took 10,000: at 125 operations/s for each node nothing shares a packet, so each costs 7 frames.
Four machines were saturated before any fault. The benchmark waited 5 s for one of them to select a node, and then released 5 s of operations at once.

| Frames a second for each node | Steady | Collapsed | Cause | Change |
|---|---|---|---|---|
| Read barrier | 250 | 2,900 | With its holders late, every read asked three voters, and each late voter was asked five times a second | At most 64 are asked, and all share 40 repetitions a second (O26) |
| Pings and relayed frames | 70 | 3,300 | 1,000 peers tested each late node, and it tested them all, after a quarter of a lease | Tests and markers wait by the size factor |
| Polls for contact | 0 | 1,400 | Repeated to all silent members twice a second | Five eighths first, and one repetition in 4 s |
| Open data connections | 999 | 326 | A queue of 2 to 3 s outlasted `TCP_USER_TIMEOUT` | It grows to 10 s, and echo requests wait by the size factor |

Each of these was a constant rate for each late peer, so a node whose own link was the cause multiplied it by 1,000. The price is that a link which really breaks in such a cluster is relayed after 3 s more.

`FindMember` is most of the time that a map's installation takes. It now searches only as many members as there are gaps between the incarnations: 17 ns in place of 60 among 1,000 members after three crashes.

## The second run

At 4df1c2a6, with 1 million devices and 62,500 operations/s, on machines that hashed from 3,468 to 6,613 MB/s. No operation failed. All devices resumed 0.42 s after a node's crash, 0.68 s after the leader's, and 3.38 s after that of 20 nodes without their watchers.

| The rack's 3.38 s | s |
|---|---|
| Leases end, in four maps | 1.1 to 1.3 |
| Most rebuilds end | 2.0 |
| The last ends, after the report of a node on a slow machine | 2.7 |
| That node's own last takeover | 3.4 |

A map's installation took 14 ms on the median node and 111 ms at p99, and the pings of observers rose from 57 to 195 a second because each member had gained peers. So such removals now share a map, and the peers share the former rate.
Twice that load, at which the first run had collapsed, was also clean, with 0.64, 1.41 and 4.10 s. Its machines were more even, and no selection held its traffic, so it does not show which change was needed.

A repeat at 7355a31f expelled the rack in one map, after 1.6 s. But one machine, which lost 46% of its time, then fell behind: its eight nodes were expelled, and the last device took 23.5 s, against 8.1 s for 99% and 2.1 s for half.
Its machines hashed from 1,675 MB/s. One run cannot tell whether they or the changes since were the cause.

## Not built

| Option | Why not |
|---|---|
| Session resumption | A pair usually meets once, so a ticket would have to be valid at every node. TLS 1.3 repeats the key exchange, so it would save an eighth |
| X25519 without ML-KEM | It saves about as much, and gives up the protection of recorded traffic against a quantum computer |
| One connection for all lanes | Leases would wait behind data. Only a few peers need a second lane |
| A longer timeout for handshakes | An acceptor that refuses a late one loses almost nothing. The waste was in the dials |

## Wrong guesses

- That the cost of a handshake was the problem. Halving it would only have moved the collapse to a machine twice as slow.
- That planning in the leader grows too fast. In the simulator's 1,000 nodes, all of the leader's ticks took 0.6 of 150 s. Installing each map on every node took about half.
