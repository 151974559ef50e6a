# Format versions and cluster settings

## Problem

The first release documented rolling upgrades without a mechanism for them. The hello compared two ranges of wire versions and kept neither, no encoding
had a version, and a trailing byte closed the connection. A coordinator skipped a committed entry that it could not decode, so an older one would have
served another map than its peers.

The limits on keys and records were settings of each node. With 4 MiB on one node, a 2 MB hash written there could not be incremented after a takeover
elsewhere, and the status said healthy. The lease had no setting at all.

## Which version a frame uses

| Option | Verdict |
|---|---|
| The highest that both ends of a connection support | Not built. A frame is encoded before its connection exists and may outlive it in a queue. Raft entries and map changes are encoded once, then stored and forwarded, so they need a second mechanism anyway |
| Tagged fields that an old release skips, as in protobuf | Not built. Skipping is the fault: a coordinator that ignores a field diverges |
| **The cluster's version, stated in each frame and stored value** | Chosen. One byte a frame. A frame in a newer format proves that the cluster has adopted it, so the same check refuses an old release |

Stored values of format 2 have no version. None begins with a zero byte, so a zero marks the new prefix.

The leader waits a minute before it raises the format. Without the wait, the drain of the last old node, or its brief expulsion, would lock it out.
`TestRollingUpgradeRaisesFormat` and the simulator's `TestMixedReleasesServeAndOldOneIsThenRefused` mix version 3 with a version 4 that has the same
fields. They test the negotiation; only the format 2 fixture tests a difference in fields.

## Limits that nodes already have

| Option | Verdict |
|---|---|
| Refuse a join with other limits | Breaks the documented way to raise a limit, a rolling restart |
| Ignore the nodes' values | An upgraded cluster with long keys could not read them |
| The highest among the current members | The limit falls when that node crashes, which is the original fault |
| **The highest that any node has joined with, unless an operator has set one** | Chosen. A rolling restart can no longer lower a limit; the node warns instead |

Three processes of the first release stored a 2,000-byte key with 2 MB. After a restart with the new binary, and after another without the flags, other nodes incremented it.

## Lowering the lease

A new leader must know the longest lease that can still be valid. So the map keeps the former duration until a leader has seen it pass. Without that,
`TestLoweredLeaseWaitsForLongerOnes` expels a member that holds a lease. Members pace their renewals by a capped duration, because renewals also carry
the reports that advance a recovery.

## Raising the lease

This looked safe, and was not. Table time stopped a fifth of the lease after the last round, so it jumped when the lease rose. With a leader that took 250 ms to sync
a change from 400 ms to 1.25 s, a member was expelled with a valid lease (`TestRaceRenewalWaitsForRaisedLease`). That bound now changes only when a round finishes.
