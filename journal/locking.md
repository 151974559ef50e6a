# Locking in a node

## Problem

The protocol layers are state machines without goroutines, so that the simulator can run them. A real node calls them from callers, socket readers, disk
goroutines and timers at once. A local read must cost about as much as a map lookup, and a lease renewal must never wait for data traffic.

## Options

Only the last was built; the others are compared by reasoning.

| Option | Judgement |
|---|---|
| One goroutine runs the core, behind a channel | Each request and reply is a hand-off, and wake-ups are the main cost of a write ([write-path.md](write-path.md)) |
| One mutex | A renewal waits behind data, so an overload becomes an expulsion |
| A mutex for each shard of partitions | The only one whose writes scale with cores. But windows, batches for a peer and the installation of a map all span partitions |
| **A mutex for each role: membership, owner, voter** | Work runs on the goroutine that has it, and leases are independent of data |

No goroutine holds two of the three. A layer leaves what it has for another in an atomic or a mailbox. A local read takes none ([local-read.md](local-read.md)).
The package comment of `internal/protocol/core` has the lock order.

## What failed

Each failure was a wait under a mutex, or a queue in front of it.

| Failure | Effect | Change |
|---|---|---|
| Disk reads under the voter's mutex | With reads of 1 ms, an unrelated write took up to 1 s | [A pool of readers](disk-reads.md) |
| Syncs of the control log under membership's | No leader at 200 ms a sync | [Background writes](elections.md) |
| Logging under membership's | A full pipe expelled the leader | [A queue for the log](process-environment.md) |
| Callers queued on the owner's, in front of acknowledgements | An overload outlasted its cause | [One caller at a time](back-pressure.md) |
| The runtime preempts the holder of membership's | One tick took 1 s | [The leader tolerates lateness](overload.md#false-expulsions) |

## Limit

One mutex covers all writes and lookups of an owner, so that work cannot use more than one core. On one processor, mutexes were 1% of the profile of pipelined writes
([redis-front-end.md](redis-front-end.md)). The fleet needs about 2,100 operations/s from a node. Contention on many cores was not compared with shards.
