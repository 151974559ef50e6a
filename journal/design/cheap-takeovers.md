# Takeovers after a crash stay single, and get cheaper

## Problem

A lost node's 500,000 devices come back within seconds, and each takeover pays for a lookup, a load and a write-back. At 596ef666 one took 141 µs and 59 allocations over the whole cluster, against a limit of 10 µs.
The first idea was to do these steps in bulk, with one message for many keys.

## Where the time went

Four nodes with 100,000 records of 1 KB each, one of them killed, on four shared cores. Shares are of the survivors' CPU time, generator included.

| Part | Share |
|---|---|
| The owner and the home, without their sends | 19% |
| Voters: writes, loads and copies | 13% |
| Reads of the replica log, and their replies | 12% |
| The callers, of which 5% is the growth of their stacks | 12% |
| Garbage collection | 10% |
| Decoding, mostly its allocations | 6% |
| Syncs and acknowledgements | 6% |
| TLS and sockets | 6% |
| **What a frame costs beyond its fields: header, lock, clock and link** | **4%** |

No function had over 6%. Frames already share packets, and a shard handles up to 128 under one lock. So a message for many keys could save at most the last row.

## Options

`BenchmarkTakeovers` moves 100,000 records to three nodes, after a crash or from a running owner. On a busy host its CPU time varied twofold between runs, so the table gives counts and shares of profiles.

| Option | Outcome | Kept |
|---|---|---|
| Decode the metadata once and into the pipeline. Reuse messages, contexts and the home's queues. One allocation for the keys of a reply. No timer for a token that an acquire is about to replace | 64 to 37 allocations after a crash, and 55 to 35 for a move. 9.4 to 7.5 KB, and 7.1 to 5.4 KB | Yes |
| A new voter gets small values whole (R11) | Before, 0.6 refusals for each takeover, each with two messages and a second round trip. Now none. It sends more for a key that is written twice before the copy | Yes |
| A load uses the node's own copy if another node has granted it (R4) | No value crosses the network for two fifths of the loads on five nodes, but for only 6% on 47 | Yes |
| The client's requests in a flat array instead of a heap | The heap was 2% of the profile, for every write | Yes |
| A filter in front of the count of flapping keys | One allocation and one map insertion fewer at the home | Yes |
| A smaller frame for `AcquireAndApply` | 536 to 152 bytes. Each waiting caller had passed 4 KiB of stack by a few hundred bytes, and then copied it to 8 KiB | Yes |
| Copies yield for as long as takeovers last, also at the word of their source (B12) | They had yielded for 2 s, and only to loads at their own voter. A substitute serves none | Yes |
| A filter instead of a map for the keys that a voter stores during a copy (R16) | The map took 2% of a run, and 3% after its crash. A scan then reads up to a few percent more keys through their owners | Yes |
| A write that has waited alone runs without an origin | One allocation and two map operations fewer for each write in an overload | Yes |
| Prefetching entries, pipelines and tasks for 32 messages at a time (2e37f36d) | `dense-6`: 8,900, 8,490 and 9,090 operations per CPU-second, against 6,540, 8,710 and 8,900 without. The handlers saved 9 s of 421, and the prefetch took 8. `BenchmarkTakeovers` showed nothing either | No |
| Messages with many lookups, grants or loads | At most 4%, for new formats and a split by shard | No |
| A write-back without the value | It was a patch already, unless the record had entries in a log | No change |
| The home prefetches a dead owner's records, and sends each with its grant | The value would cross the network twice, and the home would hold 100 MB for devices that may not return. It saves a round trip but no CPU time, which is the limit | No |
| The home passes the grant through a voter, which adds the value | One message of seven fewer. But the origin would need a second way to load, with its own hedges and reloads (R18) | No |

**The target of half the CPU time is missed.** The benchmark ran on 1399af9d and on be504644 at the same time, twice, on the same four cores of a busy host. The later build also has the shards and the intake.

| Takeover | CPU time before, µs | After | Allocations before | After |
|---|---|---|---|---|
| After a crash | 124, 140 | 105, 113 | 65 | 36 |
| From a running owner | 89, 104 | 91, 107 | 55 | 32 |

Most of the remaining allocations are those of decoded messages, and the time is spread over cache misses, system calls and wake-ups in every layer.

## Less garbage

A takeover still allocated 7.2 KB in 31 objects, of which 1.4 KB stay. The survivors of a dense crash stall while one of them collects, so bytes count for more than their CPU time.

| Source | Bytes | Change |
|---|---|---|
| The entries that a voter reads, and the result of a chain | 1,130 | The voter lends each load's read a buffer, until it has encoded the reply |
| The voter's request, read, closure and reply | 560 | Reused |
| The decoded lookup, grant and reply | 460 | Recycled once their shard has handled them |
| The origin | 260 | Reused from the next tick on, when no caller can hold it |
| The reports for the absent process (H19) | 240 | Pages, in place of one growing slice |
| An event timer for the token that the acquire replaces | 170 | Not set. The first attempt above had missed a second path to it |
| The loaded value, which the first write replaces | 1,150 | **Stays.** Results, request logs and flushes may refer to it, so a pool would risk a wrong value |

That leaves 4.3 KB in 19 objects. Both builds of `BenchmarkTakeovers` ran at once on five cores of a busy guest, where one build alone varied from 43 to 73 µs: 68.3, 63.0 and 64.5 µs before, and 65.6, 59.8 and 60.9 µs after.

With the later changes to writes and memory, that was 62.0, 74.9 and 56.9 µs against 54.0, 67.4 and 49.2 µs, with 4.0 KB in 17 objects. Run in turn, it was 55.8 and 55.9 µs against 39.1 and 54.1 µs.

**So 50 µs is reached only while the host is quiet, and the gain is about an eighth.** Of 58 µs in one profile, the shards took 23, the voters 10, the poller 6, the reads 6, the disk's writes 5, the callers 4 and the collector 2.
No step that could be removed has over 1.5%. Each of the nine handlers begins with cache misses on the record's entry, task or index row, and batched messages would not remove those.

## The dense crash

`scripts/bench-variant ./roamkv workloads/dense-6.json` kills one of six nodes with 500,000 devices each, at 250,000 operations/s. The runs were profiled, on an otherwise idle guest of 32 cores.
None had a violation, an unfinished operation or a false expulsion. **The target of 5 s is missed.** At 596ef666 half of the devices took 21 to 31 s, and the cluster never recovered.

| Build | Half resume, s | 99%, s | Backlog gone, s after the kill | Connected devices' p99, s |
|---|---|---|---|---|
| 64b85146, with the default of 5 processors for each node | 5.8, 7.0, 5.1 | 15.5, 12.7, 10.5 | 18.8, 13.7, 13.2 | 12.9, 5.9, 5.9 |
| **5aae09e3, with `--gomaxprocs=8`** | 8.8, 4.4, 3.8 | 17.3, 9.2, 8.4 | 23.7, 12.4, 10.6 | 19.3, 8.1, 3.9 |
| That, and loads get four times the slots while writes wait (f3044181) | 3.9, 3.8, 4.2 | 8.0, 8.0, 8.5 | 11.4, 14.8, 12.5 | 8.6, 10.7, 8.6 |

The last two rows alternated. In the first run of the second row the host withheld 1.4 cores, and the cluster was behind before the kill.
The priority for loads was removed: it gains under a second, and the connected devices pay for it.

What holds it back:

1. **CPU time.** The peak alone takes 21 to 22 cores, and the survivors then run at 26 to 28. They complete 80,000 to 130,000 takeovers/s in their best seconds, but only while other operations queue.
   Of 426 s, the shard loops took 149, the callers and their generator 114, the poller 46, the voters' workers 39 and the log's readers 12. Garbage collection took 35, partly within those. No function of the store has over 3%.
   With the default of 5 processors for each node, five survivors can use only 25 cores.
2. **The first second is lost.** The workload kills the exit watcher too, so the expulsion waits for the lease. The map then takes 80 to 110 ms to install, and the rebuilds end after 140 to 370 ms. That leaves a backlog of about 180,000 operations.
3. **A backlog costs more than prompt work.** Each waiting caller has a stack, and a node grows from 2.5 to about 4 GB. Single seconds then have a quarter of the takeovers, presumably during a garbage collection.
4. **Homes move again** 3 to 4 s after the expulsion, in both runs whose logs were read. That is another rebuild of about 200 ms. In the later runs below, each such move followed the demotion of a survivor as `saturated` or `slow`.

### On a slower host

Six more runs of f74975e3 with `--gomaxprocs=8` alternated while the host withheld 2 to 6.5 cores. None had a violation or a false expulsion.

| Build | 99% resume, s | Unfinished operations | First demotion as `saturated`, s after the expulsion |
|---|---|---|---|
| f74975e3 | 24.3, 19.5, 18.0 | **587,278**, 0, 0 | 7.9, 11.3, none |
| Saturation must last 2 s instead of 250 ms, for 10 s after a departure | 13.4, 14.0, 15.8 | 0, 0, 0 | 10.1, 10.2, 7.3 |

The second build was not kept. Its rule could have changed at most one run of the first row, so the difference is the host's.
The run with unfinished operations had fallen to a fifth of the peak before the kill. It demoted three survivors in turn, each of which sent its work to the others.
So a cluster without spare CPU time still recovers slowly, and its demotions may add to that.

A lost zone, and 47 survivors on separate machines, were not measured.

## Wrong guesses

- **Copies were blamed for a single crash.** They begin only when the reservation of 6 s has ended (R21), so they matter for a lost zone, and for a recovery that is late already.
- **A grant's log entries looked expensive.** Only the keys of the last second's writes have any, which is about 4% of a dense node's.
