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
| 500 ms (chosen at first) | 0 | 175 ms |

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
longest lease that any predecessor granted. For the same reason the base duration is a setting of the cluster, not of each node.

| Members (4,096 partitions, fsync 10 ms) | Leader's messages/s | A member's | Formation | Leader sends in formation | Expulsion of a member / the leader |
|---|---|---|---|---|---|
| 24 | 702 | 21 | 0.4 s | 11 MiB | 522 / 905 ms |
| 240 | 5,222 | 21 | 0.8 s | 62 MiB | 522 / 885 ms |
| 1,000 | 10,412 | 11 | 1.1 s | 293 MiB | 1,062 / 1,415 ms |

One run each. The layer's own code took 6 ms of CPU per second at 1,000 members, so sockets will dominate.

## A shorter lease

Once a crash is reported and handles outlast an expulsion, the lease only times the failure of a machine. The harness, 6 nodes, 40 seeds, with up to 20 ms
of delay per message for the pauses:

| Lease | Longest pause without an expulsion | Silent death until all have the map, median / maximum | `short-pauses-24`, one run |
|---|---|---|---|
| 300 ms | 250 ms | 301 / 324 ms | |
| 350 ms | 300 ms | 338 / 381 ms | No expulsion |
| **400 ms** (now the default) | 340 ms | 386 / 432 ms | No expulsion |
| 500 ms | 420 ms | 493 / 540 ms | |

350 ms would gain 48 ms, and halve the slack for scheduling after a pause or a TCP retransmission. The lease now grows from 192 members, so 240 keep 500 ms,
and the leader's load stays at 2,400 renewals a second up to 576.

`freeze-24` with `reconnect_spread_s` 0.05 resumed in 0.78, 1.58, 1.01 and 0.87 s, and with 500 ms in 5.45 and 0.86 s. The machine had a load average of 60 to 99
on 32 cores, so these do not show whether the target of 0.6 s is met. In the slowest run, the extension below presumably outlasted the 3 s pause.

## Silence in overload

In a fourfold burst on 240 saturated machines, two healthy members were expelled as silent. The leader waited longer only if a tenth of the members were late at once.

| Option | Verdict |
|---|---|
| A fixed wait of seconds after any sign of overload | Not built. One slow fsync would multiply the time to resume |
| Count the backlog that members report now | A dead node causes one, and so delays its own expulsion. A mutation shows it |
| **An extension of three times the duration of the overload, up to ten leases** | Chosen. It replaces the count of late members, and two constants |

In two runs of `freeze-24`, with write p99s of 22 and 97 ms, no renewal was late or backlogged in the steady state. The cost is that a machine that fails during
an overload is expelled up to 4 s later.

## A host that fills its processors

A goroutine that is preempted goes behind all that are runnable, and so does one that holds a mutex that the renewal needs. Runs of `test/busyhost` in which the
node was expelled, on a busy machine:

| Load | Without a watcher | With starvation notices (M14) |
|---|---|---|
| 64 spinning goroutines for 5 s, one processor | 4 of 4 | 0 of 4 |
| 25,000 tasks of 200 µs, one processor | 0 of 4 | 0 of 4 |
| Both ends of 5,000 TLS handshakes, two processors | 2 of 4 | 0 of 4 |
| 25,000 of them, about 20 s | Not run | 2 of 3; no handle was lost |

One of the last two was expelled as unreachable, which starvation now excuses too. The other presumably met the limit of 10 s. That limit stays: a node that
answers nothing blocks the takeovers of its records and every directory rebuild, while an expulsion costs it no handle.

Three later runs of 25,000 handshakes took 31 to 34 s. Two met that limit, after about 23 s, and none lost a handle. A prototype then kept 16 timers in reserve, whose goroutines
the scheduler runs next, to renew the lease and answer peers. The node was still expelled in 4 of 8 runs. In the traced ones a tick blocked for 15 and 28 s, presumably behind a goroutine
that was preempted with membership's mutex. The prototype was dropped.

Not built: a thread that renews without a processor needs the runtime's private functions and TLS records encrypted in advance. An open TCP connection cannot
tell a busy process from a frozen one.

The substitute ticks and the handshakes' yield stay, because a notice renews no lease and sends no heartbeat. 24 nodes on 3 cores, without watchers, with 72,000
operations/s offered for 3 s, had 13, 7 and 12 late renewals with them, and 37, 30 and 39 without. Neither variant expelled anyone.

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
| M2: grant without a round | `TestReplacedLeaderGrantsNothing` |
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
| M6: a sole Raft voter starts at once (survived at first) | `TestBootstrapNodeOnFirstDiskDoesNotForkCluster` |
| M9: leave without relinquishing the lease | `TestRollingRestartKeepsEveryOtherLease` |
