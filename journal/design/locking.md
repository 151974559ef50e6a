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

## Scaling with processors

The target is four times the writes with 8 processors as with 1. `workloads/write-peak-3.json` on an idle 32-core guest, one run each:

| | Thousand writes/s | Cores |
|---|---|---|
| Three nodes, 1 processor | 82 | 3.0 |
| 8 processors | 118 | 7.2 |
| **The same, with a goroutine for a busy voter** | 179 | 11.2 |
| Twelve nodes of 2 processors: an upper bound for four shards, since they share nothing | 279 | 19.5 |

The first limit was no mutex. The poller's goroutine ran both the voter and the owner's acknowledgements, a third of all work. From 40,000 frames a second it now passes the voter's frames to
another goroutine. Probes take the same queue, so they still prove that earlier frames were handled.

The owner's mutex was the next limit. It covers 29% of the CPU, 18% for submissions and 10% for acknowledgements, and is held about 85% of the time. Spinning on mutexes is 3%.
By Amdahl's law that allows 3.4 times one processor. Cache lines that move between cores make a write 60% more expensive, which leaves 2.2.

Prefetching the records of a batch before taking the mutex gained nothing (175 against 187). [Shards](shards.md) came later, for dense nodes.
