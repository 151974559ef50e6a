# One view of the cluster

## Problem

Tried in a browser on six nodes, the status described only the answering node and its map. Without a leader nobody is expelled, so that map was wrong when it mattered most.

| Trial | Before | After |
|---|---|---|
| Kill two coordinators and one other node | `unknown`, 6 nodes, 0 unavailable | `unavailable`, three names, 2,048 unavailable; unready within 3 s |
| Restart them after 60 s | An outage of 740 ms | 61.2 s, also on a restarted node |
| 1,000 keys and 280 operations/s on another node | 0 and 0 | 1,000 and 280 |
| 200 reads/s of an old key, 80 writes/s of a new one | 37 and 80 | 200 and 80 |
| Kill 7 of 24 | 4 named | 7 named |
| Drain | Two copies for 6 s | Three throughout |

## How reports travel

| Option | Verdict |
|---|---|
| The browser or the node calls every HTTP port | Not built. Embedded nodes may have none, and generated passwords differ. |
| Reports in lease renewals | Not built. It costs while nobody looks, and ends with the leader. |
| A query over the peer connections, on demand | Chosen. |

With 240 idle processes on 24 shared cores, an overview takes 1.05 s and is 150 KB. It costs the asking node about 30 ms of CPU; the cost to each other node was below the noise
of 3 ms. A node with records also makes five passes over them under the owner's mutex: about 3 ms in all for 25,000, and at most 1.5 ms at once. Probes, metrics and `/v1/status` ask no other node.

The first version used the control lane, so as to reach nodes whose data path is stuck. In its one run at 240 nodes, the first overview opened 239 connections at once, took 2.5 s,
and ended with the asking node's lease expired. On the data lane, first overviews took 1.3 s and ended healthy in 3 of 3. The machine was busy in both runs, so this is weak evidence.
A stuck node is expelled, so only absent nodes are now asked on the control lane.

## Rates

A key's rate was its count since the sweeper last saw it *change*, so idle time diluted it. A counter per interval would not fit the entry's 160 bytes, and sampling in the background
would hold the mutex for nobody. Each report therefore compares two samples one second apart. The price is that `roamkv status` takes that second.

## Readiness

Requiring a lease made all five survivors of seven unready while their writes succeeded. Not requiring one would keep a node that is cut off ready. So a member that has had no lease for
1 s (per 125 members) asks the others directly, and stays ready if most answer. With or without a lease, it is unready if most partitions have no write quorum. In a partial outage some
requests fail whatever the probe says; the state is then `unavailable`. The same answers name the dead nodes and date the outage.

## Drains

Replacing every draining voter at once would end the property that a roll copies only differences (`TestRollingRestartCopiesNothing`). Waiting after the exit would report the truth but
keep the window with two copies. So only `roamkv drain` marks the member as decommissioning. SIGTERM and `Node.Drain` keep the reservation, and with it two copies for up to 6 s after the exit.

## Other outages

A second trial, with other faults than the first, found four more false statements.

| Trial | Before | After |
|---|---|---|
| Kill all nodes, and restart them after 10 s or more | An outage of 600 ms | 13 s, from the kill |
| Restart two of three nodes after a full outage | The page showed 0 records and 0 unavailable | It shows only the problems |
| Exceed `max_connections` | `healthy` | `degraded`, with the node and the repair |
| Fill every disk, which also stops the leader | 0 unavailable and ready; advice to empty each disk | Failed disks count without a leader |

A history lives in memory, so none survives a full outage. The cluster time in Raft is up to a minute old, and only coordinators have it. Each node therefore sets the modification time of
`last-lease` once a second, without a sync. The outage runs from the latest of those times to the first new lease. After a power cut it can be too long by the file system's commit interval.

A limit's repair is a restart, but the Kubernetes roll waited for `healthy`. It now requires that state only once it has seen it, and `safe-to-stop` always.

## An unset zone

No default can know the real zone.

| Option | Verdict |
|---|---|
| Name those nodes in the status | Built first, and kept. Alone, it leaves the placement unsafe until somebody reads the warning. |
| Require `zone` unless the node listens on loopback | Not built. It stops every deployment that follows the released manual, although three hosts have only one possible placement. |
| Derive the zone from the subnet or a cloud's metadata | Not built. Subnets span zones in some clouds, and neither knows racks. |
| Refuse a new disk whose host name would be a fourth zone | Chosen. It also catches one forgotten `zone` in a cluster that has three. |

A disk that has been a member is never refused, or a restart after an outage could block partitions. The first draft counted only the members' zones, and so admitted
a fourth host that joined a new cluster before one of its coordinators (`TestNewClusterWithoutZonesAdmitsOnlyItsCoordinators`).
An operator who sets `zone` on the refused node alone gets only the warning for the first three.

## A wrong clock

One clock over 10 s off first made the state `degraded`. That held every roll, although no request depends on that clock and a full restart takes the coordinators' median.
It is now a warning. The state is `degraded` only without a majority of correct coordinator clocks.

## Rolls, pauses and partial outages

A third trial found more.

| False statement | Cause | Change |
|---|---|---|
| 3,950 records instead of 3,000 | A former voter keeps its copies for minutes | Each report says how many of its copies are in other voters' partitions |
| A dead node vanished after a roll | Each history began with its process | A node that joins continues the history of an older member |
| "0 unavailable" while half of the requests failed | Only write quorums counted | Partitions whose home is silent count too. A test compares the figure with failed writes in a split |
| A request to start nodes that already ran | They were not members | The overview uses every answer that it got |
| All nodes silent, after a pause of the asking one | Its timeout passed during the pause | It asks again if it was paused or expelled meanwhile |
| `degraded` without a notice | The state and the notices had separate conditions | The state derives from the notices' list |

Listing absent nodes in the map would also survive a full restart. It was not built, because it would make every map larger for the sake of a display.

## A package of its own

Forty of `node.Node`'s methods served only the status. They are now three types in package `monitor`, which sees the node through one struct of getters, and package `query`.
