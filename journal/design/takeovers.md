# The cost of a takeover

## Problem

24 nodes committed 85,000 takeovers/s against Valkey's 112,000, and a crash's 25,000 devices resumed in 0.83 s (`recovery-time.md`).
A takeover was a move, a commit of the generation and a commit of the first write. After a crash, a load from three voters preceded them.

Figures come from an idle 32-core virtual machine with 24 nodes of one processor each, unless marked *busy*: those are 9 nodes on 10 cores
of a shared machine, where repeats differ by a third. The storms are `storm-overload-24` with fewer seconds and more devices.

## Profile

In a saturated storm (busy) no function took over 3.1%. Socket writes took 15%, the voter 11%, the move 7%, allocation 8%, and growing
the stacks of waiting callers 7%. The time is cache misses, so the gain had to come from fewer steps. After a crash, answering loads took
14% of the survivors' CPU.

## Changes

| Change | Its own effect |
|---|---|
| `AcquireAndApply`: one commit for the generation, the write-back and the first write | 8 messages and 2 fsyncs instead of 12 and 4. With 54,000 takeovers/s offered, 32,000 instead of 23,000 (busy) |
| A load asks two voters, and one for the value | 4 messages and one read of the log instead of 6 and three. Its time was not measured by itself |
| Patches (`patches.md`) | The generation and the write-back no longer carry the value |
| 256 first writes in flight instead of 48 | The first table below |
| 128 loads in flight instead of 48 | The second table below |

| First writes in flight | Takeovers/s of 200,000 offered | Their p99 | Others' p99 |
|---|---|---|---|
| 48 | 61,200 | 2,248 ms | 160 ms |
| 96 | 187,400 | 209 ms | 62 ms |
| 192 | 197,400 | 71 ms | 51 ms |
| 384 | 197,100 | 81 ms | 58 ms |

| Loads in flight | Resume after a crash | Others' p99 (steady: 15 ms) |
|---|---|---|
| 48 | 0.88 s | 25 ms |
| 128 | 0.70 s | 29 ms |

These are single runs, and the run with 48 first writes was the machine's first, which tends to be slow.

## Result

| Workload, shortened | Before | After | Target |
|---|---|---|---|
| `crash-24`, resume, run alternately | 1.00, 0.87, 0.79 s | 0.70, 0.68, 0.73 s | 0.8 s |
| The same, others' p99 | 68, 36, 28 ms | 30, 26, 29 ms | |
| The same with `separate_takeover_calls` | | 0.71 s | |
| `zone-loss-24`, resume | 3.3, 3.4 s | 2.92 s; 2.25 s on an earlier build with 96 loads | 3 s |
| `move-churn-24`, takeovers' p99 | 30 ms | 15 ms, in 4 s without the workload's faults | 25 ms |

Eight pauses of 250 ms caused no expulsion, and no run had a violation. The combined call does not measurably shorten the resume: that gain comes from
the window, the loads and the patches. It cuts a takeover's median latency from 13.8 to 7.9 ms. The expulsion is now 0.5 s of the 0.7 s.

The storm offered 300,000 takeovers/s for 1.5 s, to 500,000 records. The builds ran alternately, on a host a quarter slower than the one above.
The new build includes the concurrent changes to patches, transport and memory.

| Store | `disk` | Others' p99 | `memory` | Others' p99 |
|---|---|---|---|---|
| Before | 22,500, 35,800, 40,500 | 1,082, 604, 390 ms | | |
| After | 114,600, 108,000, 113,800 | 1,250, 1,317, 877 ms | 149,700 | 885 ms |
| Valkey, 8 shards, combined call | 51,600, 44,400 | 5,704, 5,134 ms | 185,300 | 1,082 ms |

All three are far beyond saturation there, so these are not their peaks. Throughput falls while the backlog grows: in a similar run (busy), it was
53,000/s while takeovers arrived, and 84,000/s once they stopped. The difference is the callers' goroutines, whose stacks are allocated, grown
and scanned on the node's only processor. Other devices' latency is not protected in such an overload.

## Wrong guess

The storm was thought to be limited by CPU, because the nodes were busy. The window was the limit: 48 slots at a commit latency of 15 ms
are 3,200 takeovers/s a node. The nodes were busy with the backlog that it caused. They used 18.5 cores for 61,000 takeovers/s with 48 slots,
and 16.2 cores for 197,000 with 192. A narrow window thus raised the latency of other traffic, which it was meant to protect.

## Fairness of the benchmark

- Valkey and etcd get the same combined call, as one function and one transaction. `separate_takeover_calls` restores three calls for all.
- A takeover whose first write is a lock, a tenth of them, keeps separate calls for all.
- Valkey's default shard count ignored a storm's rate. It now counts it.

## Designs not built

- **Acknowledging an acquire before its generation commits.** A crash could then admit an older connection.
- **A closure in the acquire.** It would run either under the layer's mutex, or on a record that has not yet been written back (R4).
- **Merging the load into the write-back**, as a write on the condition that the voter holds no later version. A lagging voter would accept it,
  and a later load could prefer that copy to a committed write.
- **Fewer allocations.** `BenchmarkMoveAndWrite` makes 40 of them, 4.6 KB in all, of which 2.3 KB is the record. Reusing messages would remove
  about a fifth, which is 2% of the CPU by the profile.

## Contenders that aborted each other

In seed 40,021,405 commits were slower than the handover timeout, which also ran while a transfer waited for the owner's own load (O5). A resume and another node's calls
took the record from each other in turn, each before its write-back committed. That timeout now starts when the transfer is accepted, and a deferred transfer has its own, of 5 s.
Retrying the aborted calls would have kept the livelock. Waiting for the acquire's own deadline would let one client's timeout block a record.
