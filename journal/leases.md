# Leases and failure detection

## Problem

A local read is safe only while the owner cannot have been expelled, so an expulsion must wait for the lease. The lease is therefore
the floor of the time to resume after a crash (target: 0.8 s, 1.5 s for the Raft leader, 3 s for a zone). It must also outlast a
250 ms pause, and 1,000 members must not overload one leader.

All figures below come from the package's test harness: simulated time, 1 ms per hop, 10 ms ticks, a fixed fsync latency that blocks the
node, and no cost for CPU or bandwidth. They show the protocol's delays, not a real machine's.

## Lease duration

A member renews five times per lease. One 250 ms pause of a member, with 0 to 20 ms of extra delay per message, 100 seeds:

| Lease | False expulsions | Slack after the pause and one renewal interval, with the 5% margin |
|---|---|---|
| 300 ms | 2 | 5 ms |
| 400 ms | 0 | 90 ms |
| 500 ms (chosen) | 0 | 175 ms |

400 ms would pass here, but a real pause comes with scheduling delay and an fsync, and 500 ms already meets the target.

Time from a crash until every node has installed the expulsion (24 nodes, 40 seeds, median / maximum):

| Crash | fsync 2 ms | fsync 50 ms |
|---|---|---|
| A member | 476 / 528 ms | 524 / 576 ms |
| The leader | 867 / 907 ms | 1,059 / 1,099 ms |
| 8 nodes with the leader | 1,367 / 1,407 ms | 1,641 / 1,681 ms |

The leader sends its appends before its own fsync, which is why 50 ms appears once in the first row.

## Load on the leader

At a fixed 500 ms, 1,000 members would send and receive 20,000 messages a second: 0.6 core at 30 µs a message (computed). The lease
therefore grows from 250 members to 1 s at 500. It follows the replicated *peak* member count, because a new leader must know the
longest lease that any predecessor granted. For the same reason the base duration is fixed at creation, not read from each node.

| Members (4,096 partitions, fsync 10 ms) | Leader's messages/s | A member's | Formation | Leader sends in formation | Expulsion of a member / the leader |
|---|---|---|---|---|---|
| 24 | 702 | 21 | 0.4 s | 11 MiB | 522 / 905 ms |
| 240 | 5,222 | 21 | 0.8 s | 62 MiB | 522 / 885 ms |
| 1,000 | 10,412 | 11 | 1.1 s | 293 MiB | 1,062 / 1,415 ms |

One run each. The layer's own code took 6 ms of CPU per second at 1,000 members, so sockets will dominate.

## Options not taken (reasoned, not measured)

- **A ReadIndex round per renewal** multiplies the leader's messages by the number of coordinators. One round per 25 ms serves all.
- **Raft's own election timer** spreads over 300 to 600 ms and draws from `crypto/rand`. The layer ticks Raft only on the leader, and
  calls `ForgetLeader` and `Campaign` from its own timer: 300 to 400 ms, and reproducible from a seed.
- **A lease that outlasts every election** needs about 700 ms, which every crash would pay. Instead a lease may lapse briefly after a
  leader's crash, and reads confirm with the voters.
- **"Over a tenth silent" taken literally** makes every crash in a cluster of under ten nodes wait twice. It also takes two members.
- **Raft IDs derived from names** would let a wiped node know its ID, but a second process with the same name would then fence a live
  coordinator, and each promotion would force an election. Each promotion gets a new ID instead.

## What went wrong

- A draining coordinator that had already left the map did not get the announcement of its removal, which went to members only. It
  found out after an election timeout: 340 ms to leave instead of about 20 ms. The rolling restart test caught it.
- Of 17 mutations of the rules, four survived the first tests. Two hid each other: a late vote is stopped both by the start vector check
  and by the rebuild of the Raft node. The random schedules (8 seeds per mutation) caught only two of the 17, so the scripts matter.

| Mutation | Caught by |
|---|---|
| M1: apply a change to any epoch | `TestRaceCommitDecidedOnOldNext` |
| M2: grant without a round | `TestDeposedLeaderGrantsNothing` |
| M2: count the lease from the reply | `TestDelayedGrantCountsFromRequest` |
| M3: no drift margin | `TestLeaseOnSlowClockExpiresBeforeExpulsion` |
| M3: count silence during the leader's stall | `TestStalledLeaderExpelsNobody` |
| M3: a new leader assumes no leases | `TestDeadCoordinatorsAreReplaced` |
| M3: keep the lease table across another leader's term (survived at first) | `TestReelectedLeaderHonorsLeasesOfInterveningLeader` |
| M3: no wait in a mass silence | `TestMassSilenceGetsAnotherLeasePeriod` |
| M6: one report fewer; no vote for itself; not the highest term | `TestRaceCoordinatorVotesTwiceAfterLosingDisk` |
| M6: only the last configuration; keep its own log | `TestRaceOldDiskWhileLeaderUsesPreviousConfiguration` |
| M6: accept another start vector (survived at first) | `TestRaceAppendFromFormerStartArrivesLate` |
| M6: no rebuild (survived at first) | `TestRaceVoteFromFormerStartArrivesLate` |
| M6: a sole voter starts at once (survived at first) | `TestFounderOnFirstDiskDoesNotForkCluster` |
| M9: leave without surrendering the lease | `TestRollingRestartKeepsEveryOtherLease` |
