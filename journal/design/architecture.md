# Home, owner and voters, instead of Raft for each partition

## Problem

240 servers hold the connections of 6 million devices. About 95% of the operations should find their record in local memory, and 20,000 records
a second must move to another server. An acknowledged write must survive any one crash, and a record must never have two owners.

The home and the moving owner, as in Samba's CTDB, were a requirement. No other architecture was built, so the comparison below is reasoning only.

## Options

| Option | A read at the device's server | A takeover | Why not |
|---|---|---|---|
| One Raft group | A round trip to the leader | A log entry | One log takes every write |
| A Raft group for each partition | The same, unless the server happens to lead that partition | A log entry | Leadership belongs to a partition, and its devices are spread over all servers |
| That, and a cached copy with a lease for each record | Local | A log entry, after the old lease is revoked | It needs the owner and its fencing anyway, and each write then passes through a leader: four hops |
| A Raft group for each record | Local | A change of members, and an election | 6 million groups, whose copies follow the devices |
| CTDB as it is | Local | Three hops | Its volatile records are not replicated, and a recovery covers the whole database |
| **Home, owner and fixed voters** | Local | Three hops and one write | |

## Why no log is needed

The home already gives each record one writer, and numbers its owners. A version is that sequence and a counter, and a write replaces the whole state.
So a voter only keeps the highest version: there is no order between keys to agree on, and no election for a partition. A new owner reads a quorum and
writes the result back (R4).

Raft remains for what does need agreement: the members, homes and voters. It is on the path of no read or write.

## Costs

- Reconfiguration, recovery and the purge of tombstones (R5 to R9) are this project's own, where Raft would have supplied them.
  They need the [simulator](simulator.md) and the [mutations](mutations.md).
- A partition that loses two voters together waits for all three (R8). A Raft group resumes with any two, because it trusts their disks.
- A new home needs a report from every member before it can call a key unowned (O8), so the slowest member delays a recovery.
- Local reads depend on a lease, and so on clock rates. [Confirmed reads](confirmed-reads.md) do not.
- An owner writes to voters all over the cluster, so its links are too quiet to batch. [Proxied writes](proxied-writes.md) give up the two saved hops for that.

[Fixed voters](fixed-voters.md) compares the places for the copies, and [the write path](write-path.md) a log for each owner.
