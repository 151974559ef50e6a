# A standby stores its mirror's state, and a promotion begins new terms

## Problem

A cluster in another region could only be rebuilt from a full backup, and a second restore was refused. With the change feed and stamped overwrites (Q5), three questions remained:
how a cluster stays closed to clients, where a mirror keeps its position, and how tokens keep rising when the source's last ones are unknown.

## Options

| Question | Choice | Why not the other |
|---|---|---|
| A new state, or a backup that is never complete? | The latter (M10) | Its rules are the ones needed: no clients, synced writes, kept stamps, no idle expiry. A second flag would have had to join each of them |
| Can a running cluster become a standby? | No, only `init` | One wrong address would overwrite a live cluster |
| The position in a file, in a record, or in the map? | In the map | A file can outlive its standby or miss a loss of data, and ties the mirror to a host. A record would take a key from the users. The map changes up to four times a second, which no client of a standby can feel |
| The lag as a metric of the mirror, or of the standby? | Of the standby | It must keep rising when the mirror is dead, and `promote` must print it when the source's region is gone. It reads up to 250 ms too high |
| Tokens above the highest that was mirrored? | No, above the ceiling (M23) | The source issues tokens during the lag, and for keys that are never mirrored. The ceiling bounds those without a message |
| Finding the extra keys after another full copy | A deletion with the lowest version for every key | A set of the copied keys would take over 1 GB for 80 million. The deletions double the writes of such a copy, and the first copy needs none |

## Wrong guesses

- **New home terms are enough.** They raise the tokens of acquires. But the token of a lock is the version of its write, and a record that a node still owned kept its old sequence. Owners now release their records at the promotion.
- **The owners can simply drop those records.** An abandoned write may reach a voter after a client has read the key as absent. They wait for their writes instead.
  An ended home term also made a leaving record serve again, under its old sequence (`TestRaceTermEndsWhileRecordOfStandbyWaitsToLeave`).
- **The check of M10 at the first node keeps a mirror out.** A forwarded write can arrive after the promotion, so the owner checks too.
- **The feed's closing of a time can serve as the fence.** It waits only for writes that have been sent, not for those that have run and wait for a slot. The fence is a query of its own.

The margin of 4,096 terms has one cost. If the source was itself restored or promoted in the 14 minutes before, it raises the standby's ceiling by up to that long, and a restore of an older backup within that time may begin below the promoted cluster.

## Measurements

Two `roamkv dev` clusters, the mirror and the load shared three cores of a busy AMD EPYC guest. A proxy added 80 ms to each round trip between the mirror and the source; it does not model TCP's slow start.
Records had 1 KB, and the writes followed a Zipf distribution of 0.6. The standby had three nodes. Each row is one run of 20 s, and the lag is `roamkv_mirror_lag_seconds`.

| Source | Writes/s | Median lag | Highest lag | Cores: standby | Cores: mirror |
|---|---|---|---|---|---|
| 3 nodes, 60,000 records | 1 | 0.65 s | 1.05 s | 0.15 | 0.01 |
| | 2,500 | 0.53 s | 0.99 s | 0.43 | 0.07 |
| | 5,000 | 0.71 s | 0.99 s | 0.73 | 0.12 |
| | 10,000, which saturated the cores | 1.87 s | 4.22 s | 1.02 | 0.10 |
| 24 nodes with owner logs, 40,000 records | 0 | 0.83 s | 1.13 s | 0.16 | 0.01 |
| | 2,000 | 1.52 s | 2.18 s | 0.34 | 0.03 |

The writes of `steady-24` were then measured on an idle guest with 32 cores, at 6ae9df19: 24 source nodes, 600,000 records, and 27,000 increments a second through the Redis port, for its 25,000 writes and 2,000 moves.
That load has no reads and no takeovers. The two sizes of the standby alternated, three runs each.

| Standby | Median lag | Highest lag | Cores: standby | Cores: mirror | First copy |
|---|---|---|---|---|---|
| 3 nodes | 1.87, 1.83, 1.79 s | 2.81, 2.52, 2.52 s | 2.2 to 2.6 | 0.18 to 0.24 | 15.8 to 17.7 s |
| 6 nodes | 1.72, 1.72, 1.69 s | 2.58, 2.63, 2.36 s | 2.9 | 0.19 | 16.1 to 16.6 s |

The target of 3 s holds, with a margin of 0.2 s in the worst run. A larger standby gains little, and 2,000 writes a second already had a median of 1.5 s. So the lag is mostly that of the feed, whose rounds take a second with owner logs.

Each change costs the standby a lookup, a load and a write, since it keeps no record in memory. Keeping them would save the first two, but needs the source's memory and a fixed node for each key. It was not built.

## Fault tests on real processes

Nodes of both clusters and the mirror were killed, paused, drained and wiped under load, with 3 to 27 nodes in the source and 1 to 24 in the standby. Each standby converged to its source. Three things showed:

- A mirror that restarted during an outage of its source exited with code 4, because its first request was never retried. It now waits if the standby has followed a source before. A first start still fails at once, which reveals a wrong address.
- After an accepted loss of data in the source, the next full copy deletes the lost records from the standby too. That is what convergence requires, so the manual says to stop the mirror first.
- Two mirrors that a supervisor restarts can supersede each other's full copy repeatedly: they exited 37 times in one run of 70 s. No copy finished until one of them stayed stopped. The standby then converged, and each exit names the cause.
