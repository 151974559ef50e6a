# No reader waits for a shard's installation

**Problem.** A frame of a newer epoch waits until the node has that map (M1), and all peers send such frames at once. So each map stopped all of a node's input until every shard had installed it, two or three times a second in a recovery.
That took 7 to 28 ms on most of 48 dense machines, and up to 270 ms on those that lost half of their time. There the pollers spent up to a sixth of their time on it, mostly while the installing goroutine waited for a shard's mutex.

## Changes

| Change | Its own effect |
|---|---|
| Frames are taken once the installation is each shard's next step (S1) | The readers' wait for a map, as a mean: 38, 36 and 42 ms before, and 9.1, 2.1 and 0.8 ms after, on a saturated node with four threads on one core. On its peers: 6.7, 7.4 and 5.5 ms, then 2.2, 2.4 and 0.6 |
| The timeline checks the partitions once, and a set's zones only until two differ | `BenchmarkWithMap`: 431, 383 and 429 µs, then 140, 202 and 148 |
| The read barrier sizes its tables | `BenchmarkInstallMap`: 371, 378 and 363 µs, then 273, 255 and 241 |
| Its tick visits only the witnesses that owe an answer | `BenchmarkTick`, 480 voters: 310 to 370 ns with warm caches, then 16 to 23 |

A map took about 4.3 ms of CPU time on those machines, 0.45% of a node's.

**The trap.** A shard's goroutine can lock its mutex before the step is offered, and take a frame of the new epoch from its queue afterwards. So it looks for a step again once it has its batch. Every other path checks the epoch before it locks.

## Not built

- **No wait for the voter's first shard.** It must precede the others (R8), so each of those would have to lock it.
- **Checking only the changed partitions.** An expulsion, which is the urgent map, can change the result for any of them.
