# Placement

## Problem

Voters must be balanced, in three zones, and shared with few peers (R10). A join or loss should move only its own share, and a restart nothing. The planner runs at the Raft leader, so it must be fast at 1,000 members.

## Options

Only the last was built; the others were rejected on paper.

| Option | Why not |
|---|---|
| Rendezvous hashing | With 12 replicas per node at 1,000 nodes, loads vary about twofold. At 240 nodes a node has about 80 peers. |
| Hashing with bounded loads | One change cascades into unrelated moves. |
| Fixed triples of nodes | Two nodes serve a whole repair, and a replacement takes a whole node's load. |
| **Greedy assignment of groups** | |

A *group* is a run of partitions with the same voters. Its size is the power of two that gives each node 8 to 16 groups, which bounds the peers near 32 and the imbalance at one group. Growth splits groups. They do not merge when a cluster shrinks, so one that shrinks severalfold has more peers per node than a new one.

Where a standby node exists, the groups now lie on disjoint triples (`proxied-writes.md`).

The layout lives only in the leader's memory and names nodes, not incarnations. The replicas of a removed node stay reserved for 6 s, which leaves 8 s of the 15 s target for copying. A drain shrinks to two voters in the same way as a crash, so a rolling restart copies only differences. A partition that waits under R8 keeps its layout, or the first nodes back after an outage would be given everything.

## Results

`go test -v ./internal/protocol/placement`, 4,096 partitions. The 240 and 1,000 nodes are in zones of 8.

| Nodes | Replicas per node | Homes per node | Most peers | Replicas copied for a join | For a loss after it |
|---|---|---|---|---|---|
| 3 | 4,096 | 1,365-1,366 | 2 | 3,072 | 1,024 |
| 24 | 512 | 170-171 | 14 (20 after the join) | 480 | 512 |
| 240 | 48-52 | 17-18 | 26 | 48 | 52 |
| 1,000 | 12-13 | 4-5 | 26 | 12 | 13 |

A rolling restart, a slow restart of all nodes and a late return each put no partition on a disk that never had it. With instant copies, losing a third of 240 nodes takes 4 epochs, and growing from 3 to 240 takes 48.

`BenchmarkPlan` at 1,000 members: 10 ns when idle, 8.7 ms for an expulsion, 24 ms for the first placement.

## What failed

- The first placement took 192 ms while ties were broken by hashing every candidate. Starting the search at a pseudorandom index gave 24 ms.
- A rebalancing step with three uneven zones took 230 ms, because every node of a large zone searched all donors in vain. Skipping a zone after its first failure, together with the next change, gave 1.6 ms.
- Levelling loads exactly copied 704 replicas after a loss at 25 nodes. Tolerating a gap of one group copies 512, and leaves 480-544 replicas per node.
- The random test found a safety bug. A delta that never committed left its incarnation numbers in the layout, the next delta gave them to other nodes, and a recovery then listed one source twice. The layout now checks the name too.

## Known limit

A new leader does not know which node gave up a replica. It gives such replicas to any node that has none, which is right for one restarting node; several that restart across the same election may swap replicas.
