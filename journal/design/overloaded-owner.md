# An owner with too little CPU

## Problem

In the [dense fleet](../measurements/dense-fleet-waiting.md), a node that lost 60% of its time to the hypervisor fell from 16,000 commits a second to under 100, and its latency rose to 5 to 9 s. Its counters showed two feedback loops.

- It ran up to 12,000 forwarded operations a second, although about 4,200 were offered. An origin repeats a batch once the *home* has answered a marker, so each second of the owner's delay added about one copy of every batch.
- Its window for other nodes' commits had narrowed to 32 slots a shard, and held about 1,000. Forwarded reads took those slots without waiting, so forwarded writes never got one, and were repeated too.

One machine shows the same: six nodes, of which one runs for a tenth of the time, had 2,000 forwarded operations a second for 600 offered, and up to 700 slots held of 32.

```sh
scripts/bench-variant ./roamkv workloads/dense-overload-3.json nodes=6 nodes_per_zone=2 records=180000 duration_s=15 ops_per_s=30000 moves_per_s=1200 call_deadline_s=0 \
  'events=[{"at_s":2,"action":"slow","nodes":[5],"cpu_fraction":0.12,"duration_s":11}]' --gomaxprocs=2
```

## Options

That command, with five variants side by side on six cores each of an idle 32-core guest. Each variant always had the same cores. The figures are the slow node's commits a second, of about 2,950 offered.
In the first series the hypervisor also withheld 2.5 to 8 cores, and its first run had a fraction of 0.2. In the second it withheld under 0.5. Two further runs at 0.2 had no overload, and no variant differed.

| Variant | First series | Second series |
|---|---|---|
| Before | 55, 260, 563, 470 | 1,148; 1,238; 2,022 |
| A home drops repeats for a congested owner | Not run | 906; 864; 1,565 |
| **And forwarded reads hold no slot** (chosen) | 226; 564; 1,274; 1,283 | 981; 969; 1,974 |
| Both, and a demoted node narrows its windows only for timeouts | 217; 1,187; 1,369; 1,082 | |
| Both, and it never narrows them | 835; 774; 1,108; 1,021 | |
| The same, and it ignores that its peers seem congested | 840; 856; 1,159; 1,533 | |
| Both, and local reads have their own window of 4,096 | | 929; 1,059; 1,199 |
| The same, and a demoted node ignores congestion | | 832; 1,089; 1,387 |

- **The two rules gain most in the deepest overloads.** In the first series they gave 2.2 to 4.1 times the commits, and the node's takeovers rose from 24, 74, 121 and 104 a second to 63, 109, 177 and 174, of 200 offered.
  In the second, commits took under 0.5 s, so little was repeated, and both variants did 2% to 30% worse than the old code. The first rule has little to drop there, so the cores were suspected.
  A third series alternated the old code and both rules over the cores, with 120,000 records for 12 s. The means of its six runs were 229, 786, 856, 1,464, 1,065 and 1,306 commits before, and 366, 1,068, 1,327, 1,314, 1,795 and 1,613 after. Single clusters differed by a factor of up to 3 within a run.
- **The first rule alone,** in three noisy runs on a busy machine: 644, 2,222 and 849 commits against 134, 446 and 1,592.
- **The second rule alone** cut the forwarded writes that waited in a shard from 273, 227 and 58 to 64, 62 and 30.
- **A storm is no worse.** When 90% of the devices of those nodes reconnected in 2 s, they completed 7,700, 11,200 and 10,800 takeovers a second before, and 6,300, 14,100 and 18,100 after.

## Wrong guesses

- That narrow windows held the goodput down. Without narrowing, latency at the node rose from 0.4 to 1.1 s in two runs, for its peers too, and it completed a third fewer takeovers. Only in the deepest overloads did commits gain.
- That reads which miss the read barrier's rounds take half of the writes' slots. With a window of their own they held 6 to 58 slots, and the commits did not rise.

## What remains

The slow node usually completes a third to two thirds of its writes, and under a tenth in the worst runs. The connected devices' p99 is 3 to 11 s. Its backlog is gone within a second of the event's end, or 3 s in the worst run. **The target of 90% at five times the capacity is still missed.**

In a profile of the overloaded state alone, the callers' goroutines took 34% of the CPU and their generator 5%, the shards 27%, and reading sockets 15%. Page faults were 10% of all, and the growth of stacks 6%. No part of the store stood out.
The callers' share follows the offered rate, not the completed one, and the node cannot defer it: each call has its goroutine and stack before the node sees it. On the fleet's hosts a first touch of memory also took about 35 µs.

`BenchmarkFivefoldOverload` forwards nothing, so these rules do not apply to it. One run on six busy cores kept 14% of its peak, with 307,000 goroutines. Over that run, 29% of the CPU went to the callers, 29% to the shards and 7% to assists of the collector.
