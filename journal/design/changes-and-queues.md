# One set of writes, and a queue in each record

## Problem

A trial broker kept a field per message, sorted them on each read, and appended with `Update`: 967 appends a second on one record, against
12,573 increments. `Change` had no `Delete`, so a clean start took two commits, and a draft could not set an expiry.

All figures below are from a shared 32-core machine with a load average of 50 to 110.

## The queue

| Option | Result |
|---|---|
| Reserved fields | Not built. Every field lookup would scan the messages, and `HGETALL` would have to hide them |
| A third record type | Not built. It could not share a commit with the session's fields |
| A section before the fields, under the last unused flag bit | Chosen. Earlier records decode unchanged, and a lookup skips the section by its size |

An empty queue keeps its record, as a Redis stream does. Otherwise the numbering would restart below a reader's cursor whenever the reader caught up.
Keeping the numbering through a deletion was rejected: it would last only until the tombstone is purged, at a time that no caller can know.

**Speed.** `BenchmarkHotKey`, writes a second, alternating:

| | Increment | Enqueue |
|---|---|---|
| Only the queue's holder writes too, to trim | 9,233; 7,506; 10,249 | 6,082; 6,673; 5,596 |
| Both holders write once per 100 | 7,378; 5,715; 5,950; 7,331 | 7,498; 5,607; 7,684; 6,542 |

The first row suggested that copying the longer record was the cost. It was the holder's extra commit. Each write does copy the record, so
a long queue is as slow as a large hash; that was not measured. Without a queue, a field read took 34 to 47 ns against 35 to 47 ns before,
and applying an increment 785 to 1,027 ns against 761 to 1,117 ns.

**Patches.** The generic diff finds a run that keeps its distance from either end. A commit that both trims and appends has none, and a busy
queue batches exactly those. The record layer now tells the diff where the kept entries start. Bytes of edits for a record of about 50 KB:

| | Append | Trim | Both |
|---|---|---|---|
| Generic diff | 156 | 39 | 43,254 |
| With the hint | 187 | 59 | 198 |

## Changes

A compare-and-swap that does not swap fails its whole list. Letting the others run, as in a Redis transaction, would contradict "all or none",
and the MQTT example needs the guard: without it, a message would recreate an expired session with no expiry.

A draft cannot compute an expiry or a lock token. Sending those changes as further operations would give two runs of one closure different
request id fingerprints. Replaying every change at the owner would copy the record once for each, under the owner's mutex. So the commit is
still one `Replace`, which carries only the changes of locks and expiries.

## The MQTT example

It has 250 lines of code, without imports and comments. `BenchmarkDelivery` has 10,000 paho clients on three brokers, and 1,000 messages a
second. The time runs from when a message was due to be published, so it includes the lateness of the benchmark's timer.

| Routing | p50, ms | p99, ms |
|---|---|---|
| Read the topic's record, then enqueue | 5.1 to 7.2 | 13.6; 38.9; 17.5; 245; 15.9; 14.1 |
| Enqueue to the device that the topic names | 2.9 to 4.0 | 11.9; 15.2; 12.2; 11.6; 11.5; 12.1; 14.1; 11.2; 11.1 |
| The same on a memory file system | 2.9 to 3.1 | 9.3; 10.9; 9.8 |

Reading a rarely used topic's record from another broker moves it, which is a second commit, so a device's own topics have no record.
The target of 10 ms at p99 was missed here. Removing the disk gained only 2 ms, and runnable tasks were waiting for a processor 11 to 60% of the time.
At a load average of 6 to 14, p99 was 11.1, 6.1 and 6.5 ms for a device's own topic, and 8.7, 10.1 and 8.6 ms for shared ones
(`go -C examples/mqtt test -run '^$' -bench . -benchtime 10000x -count 3`).

The test fails, as it should, when the broker skips queued messages and when it abandons the handles of a drain.
