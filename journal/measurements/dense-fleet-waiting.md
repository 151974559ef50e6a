# Why the dense fleet waits with idle cores

**Question.** The dense fleet [fell behind before its crash](where-the-time-goes.md), and a commit took 380 ms. One machine does not show that. Is the time spent in the network, at a few slow machines, or in the nodes' own windows?
24 machines are the fewest with owner logs. Each runs a probe of the round trip, the scheduler and the disk beside its node, and the node prints its windows each second.

**Method.** Machines of 8 cores at the dense fleet's rates, with 100,000 devices each unless stated. One run for each row. The hypervisor withheld 20% to 70% of the time of up to a third of the machines, and different ones every 10 to 40 s.
So only large differences mean anything.

## Not the network

While commits took 300 to 600 ms, the probe's round trip through the same tunnel stayed at 4 ms, a sync at 1 ms, and a third of the cores were idle. The queues were inside the nodes.
Execution traces showed the one data poller busy or blocked all the time. The counters showed logs at their limit within 3 s of the peak's start, and an allocation profile led to the holders' snapshots.

## Each change

All rows ran on the same machines, one after another, and each includes those above it. The peak offers a million operations/s for 10 s.

| Change | Completed, thousands/s | p50, ms | Median p99, ms | Packets/s of a machine | Most time withheld |
|---|---|---|---|---|---|
| None, but appends are not copied and no poller waits for a shard | 735 | 1,074 | 10,201 | 12,000 | 55% |
| [Snapshots without batches](../design/holder-continuations.md) | 965 | 29 | 206 | 16,900 | 34% |
| A log of 64 MiB instead of 16 | 971 | 24 | 126 | 17,900 | 40% |
| [Several pollers](../design/several-pollers.md) | 977 | 23 | 2,114 | 21,500 | 52% |
| [Writes 3 ms apart](../design/write-spacing.md) | 928 | 23 | 16,106 | 11,300 | 56% |
| [Twice the slots, and no narrowing below 500 ms](../design/slow-peers-and-windows.md) | 993 | 20 | 115 | 10,900 | 41% |

The snapshots were the cause. The p99 of the other rows follows the slowest machine: one that loses half of its time cannot serve its own devices at the peak.

## Wrong guesses

- That the tunnel was saturated. It never was at this size.
- That the windows came first. They turned a delay into a backlog, but did not cause it.
- That first touches of memory were slow in these machines. A page fault took 2.4 µs, as elsewhere.
- That idle workers of the garbage collector starved the node. Where a collection hurt, it had no idle time, and scanned up to 470 MB of stacks of waiting callers for 0.8 s. That is an effect of a backlog, which then slows that node's partners.

## Two more causes, at 48 machines

- **A visit for each echo.** While a holder is late, reads ask the voters, and each of their echoes queued a check of up to 1,024 partitions in every shard. One node with 4% withheld read 174 frames in a second, and took 3 s to acknowledge its own batches. The visits now coalesce.
- **A late voter retained whole logs.** Entries were repeated only after 5 s, and 48 MiB last 3 s. In the 5 s after a crash, 350,000 and 930,000 writes found their log full; with early repetitions (L6), 1,400 to 18,000 did.
