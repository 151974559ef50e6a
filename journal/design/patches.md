# Patches

## Problem

Every write sent the whole record to three voters, which appended all of it. With 1 MiB records that gave 64 operations per CPU-second against
Valkey's 172, and a tie at 16 KB. A takeover's generation commit and a load's write-back do not change the value at all, and cost as much.

"Idle" figures are from an idle 32-core AMD EPYC guest, three alternating runs. "Busy" ones are from 10 cores of such a guest with a load
average of 30 to 100. Nodes have `GOMAXPROCS=1`. "Off" is the same commit with `MeanChainCost` 0. No run had a violation.

## Result

`scripts/bench-variant ./roamkv workloads/steady-24.json duration_s=5`, idle, at `51be81e`. 40% of the workload's writes replace the whole
payload, so patches can save at most 60% of the bytes.

| Records | Operations per CPU-second, off | On | p99 ms, off | On |
|---|---|---|---|---|
| 60,000 of 1 KB, 50,000/s | 7,570, 7,245, 7,599 | 8,618, 8,268, 7,703 | 19.5, 17.8, 21.4 | 16.3, 15.8, 16.8 |
| 6,000 of 16 KB, 10,000/s | 2,276, 2,369, 2,631 | 2,802, 2,795, 2,760 | 27.4, 24.1, 19.7 | 13.2, 12.1, 15.5 |
| 240 of 1 MiB, 200/s | 54, 71, 85 | 148, 161, 139 | 78.6, 38.8, 35.1 | 23.1, 19.8, 22.8 |

`crash-24`, shortened to 11 s, idle:

| | Off | On |
|---|---|---|
| Time to resume, s | 0.96, 0.86, 0.86 | 0.80, 0.84, 0.84 |
| The others' p99, ms | 35.7, 21.2, 29.5 | 26.1, 20.7, 24.0 |
| Operations per CPU-second before the crash | 8,020, 9,227, 8,635 | 8,786, 9,462, 9,229 |

Loads were expected to slow the recovery down. The small write-backs save more than the chains cost. Chains are short in that run, though;
the next section has long ones.

With patches on, 11% of the CPU at 1 MiB went into assembling frames: a buffer grew by a quarter at a time, and was then too large to be pooled.
A second pool for large buffers, and keeping the encoder's, took 89, 89, 88 operations per CPU-second to 100, 105, 104 (busy). It costs that
workload 10 MB a node.

## How long a chain may be

`BenchmarkReadChain`, µs for a read from the page cache, busy. Each patch is one more `pread`, about 2 µs.

| Patches | 0 | 1 | 4 | 16 | 64 |
|---|---|---|---|---|---|
| 1 KB | 4.5 | 7.9 | 12.5 | 35.8 | |
| 16 KB | 13 | 23 | 30 | 45 | 118 |
| 1 MiB | 272 | 383 | 508 | 499 | 557 |

Six nodes, 30,000 records of 1 KB, 54,000 increments/s and no other writes, one node killed after about ten writes to each record; busy.
The survivors are saturated after the kill, so the time to resume shows CPU cost.

| `MeanChainCost` | Off | 8 | 16 | **32** | 64 |
|---|---|---|---|---|---|
| Operations per CPU-second | 13,803, 12,938 | 14,773, 14,697 | 14,923, 15,271 | 15,629, 16,293 | 15,678 |
| Time to resume, s | 1.81, 1.94 | 1.74, 1.70 | 1.76, 1.81 | 1.81, 1.85 | 1.67 |

The gain levels off at 32, and the time to resume does not follow the length. There is no separate size threshold: a patch's cost is its share
of the value, fixed fields included, so a record of 100 B is nearly always sent whole.

## Decisions

- **Diff the bytes, not the fields.** Replication stays ignorant of the record's format, and coalesced writes, locks and `Update` need no
  cases. A common prefix and suffix would not do: the revision changes at the start and a counter may follow the payload, so both are empty.
  `Diff` looks for 16-byte anchors at doubling offsets, so a replaced value costs a few probes.
- **The owner ends chains, without counting.** A count would have to be stored and moved with each record. Leaving it to the voters' refusals
  costs two messages and a round trip each time. A voter that flattened its own chain would read the disk on the write path. So the owner
  sends a write whole if a number derived from its version is below its cost. Multiples of the golden ratio kept every chain of one owner within
  twice the mean, where random numbers would exceed that in one chain of seven.
- **Retransmissions stay patches.** The first plan was to retransmit the whole value. That adds bytes exactly under overload, and a refusal
  already handles a missing base.
- **The spare is repaired after the commit.** Its refusal usually arrives when the request is gone. Ignoring it would leave that voter behind
  for every later patch, so the client asks the ownership layer for the committed copy. It sends it under the refused write's number, which
  makes it no different from a delayed duplicate.
- **The index holds 16 bits of the value's checksum.** With only a checksum of the result, a value damaged in its owner's memory would be
  accepted by all three voters, and fail all three logs at the next compaction. Now they refuse the patch and get the whole value.
- **A chain counts as its result in the live data.** Counting its entries would let patches raise the limit that they should be compacted to.
  With 90% increments and 10% locks, three nodes with 32 MB of records used 79 to 82 MB each, and 87 MB with patches off.
- **Compaction looks up only whole values.** A base precedes its patches, so flattening at the base settles them all.

## Costs

- The index has 3 more bytes for each copy, and about 4 more while it is a chain.
- A log of the same size has more entries, so start-up and compaction take longer; see below. It also fills more slowly, so it is compacted less often.
- A chain that is not in the page cache takes one disk read for each patch, one after another. See [disk-reads.md](disk-reads.md).
- The owner still copies the record for each write, compares it, and checksums it twice. A move still carries all of it.

## Start-up, compaction and scans

`go test ./internal/runtime/storage -run '^$' -bench FullLog -benchtime 1x` with `GOMAXPROCS=1`; busy, one run, files in the page cache. The log has
three copies of 1 KB for each record and is as large as it gets. A real compaction pauses (`overload.md`), so these are its shortest times.

| Records of the node | Disk | Overwrites that are patches | Open, s | Compact every segment, s |
|---|---|---|---|---|
| 25,000 | 168 MB | 0 | 0.33 | 0.69 |
| | | 55%, as in the workloads | 0.38 | 1.05 |
| | | 90% | 0.92 | 1.84 |
| 250,000 | 1,635 MB | 0 | 4.1 | 5.4 |
| | | 55% | 5.5 | 10.7 |
| | | 90% | 9.2 | 19.2 |

`go test -run '^$' -bench NodeSize -benchtime 1x`: three nodes in one process, each record written once; busy, one run.

| Records of each node | Scan of all three nodes' records, s | Restart until ready, s |
|---|---|---|
| 25,000 | 2.9 | 1.3 |
| 250,000 | 17.5 | 2.2 |
