# The local read

The target is no allocation and at most twice the time of a sharded Go map that also reads a clock. **It is met**: a read by
handle takes 0.6x to 0.7x of that map, and a read by key 1.1x to 1.4x. Against a map without a clock read they take 1.1x to
1.3x and 2.2x to 2.6x.

## Problem

With 25,000 records of 1 KB read out of order, a read is a chain of dependent cache misses. By handle there were five: the public
handle, ownership's handle, the entry, the committed copy and the record's bytes. A map has three or four.

## Decision

- An entry has at most one handle in its life, so ownership's `Handle` is the entry.
- The entry holds the record's pointer and length under a sequence lock (`readable.go`), instead of an atomic pointer to a copy.
  A reader that overlaps a commit does not spin, because the writer may be descheduled. It submits the read.
- The fields that a read needs are the first 40 bytes of the entry.

The order of O7 is unchanged: the value, then both clocks, then the lease.

## Measurements

`go test -run '^$' -bench LocalRead -benchtime 0.4s`, three alternating runs, on a 32-core virtual machine with a load average of
22 to 39. Nanoseconds; no variant allocates. The two changes were made together, and only a read by handle gains from the first.

| Read | Before | After |
|---|---|---|
| By handle (both changes) | 1,074, 1,121, 1,103 | 631, 602, 669 |
| By key (the sequence lock alone) | 1,635, 1,497, 1,472 | 1,335, 1,215, 1,227 |
| Sharded map | 467, 427, 460 | 520, 554, 496 |
| Sharded map with a clock read | 1,022, 898, 959 | 959, 848, 1,095 |

Each link cost about 250 ns here. The clock read adds 300 to 600 ns to the map, far more than its own 45 ns. The probable reason
is that reading the time stamp counter waits for earlier loads, so that the misses of consecutive reads no longer overlap.

## Not built

- One clock instead of two. The monotonic clock misses a suspend and the wall clock can step back, so the lease needs both.

## Related decisions

A hash table that points straight to entries saves one more miss by key ([memory.md](memory.md)). A handle now outlasts its entry, so its state lies in
the public handle instead ([handles.md](handles.md)).
