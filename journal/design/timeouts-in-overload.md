# Timeouts keep a node overloaded

## Problem

At five times its capacity a node kept a small part of its goodput, and often stayed overloaded after the load had fallen. After the loss of a zone on real machines, nodes with 393,000 waiting callers timed out 60,000 calls a second.

## Method

Three nodes of two processors, on six cores of a 32-core guest that other work shared. Runs alternated, and single ones differ by up to half. *Before* is 13c1487e.

```sh
taskset -c 24-29 scripts/bench-variant ./roamkv workloads/dense-overload-3.json records=150000 ops_per_s=12500 moves_per_s=500 churn_per_s=12 \
  duration_s=11 'events=[{"at_s":0.5,"action":"rate","factor":25,"duration_s":10.4}]'
```

That offers 312,000 operations/s, a fifth of the workload's burst. A patch limited each pool of callers to 26,000 goroutines, which is also a fifth. Goodput is the mean from the fourth second on.
With pools of 1,000 nothing times out, and the *peak* is 102,000, 108,000 and 113,000 a second. So these runs offer three times the capacity, and not five.

## Waiting is cheap, and timing out is not

With the default timeout of 5 s and whole pools, a burst of 5 s completed 116,000 operations/s, although 190,000 callers waited in a node. With deadlines of 1 s and 78,000 callers, it completed 43,000. These are single runs.

| Percent of the CPU, with deadlines of 1 s | Before | Rounds of 64 failures | `BenchmarkFivefoldOverload`, after |
|---|---|---|---|
| The collector, with assists | 25 | 19 | 28 |
| The application: its generator, its callers, and their contexts' timers | 30 | 25 | 21 |
| The library on the callers' goroutines, with the growth of their stacks | 14 | 12 | 25 |
| Submissions, timeouts, the pacer and the poll for cancellations | 16 | 14 | 14 |
| Messages of the shards, the poller, the voter and syncs | 10 | 24 | 5 |

No function of the library stands out. A collection stops a node for about a second: each runnable caller first assists, and the node's own goroutines wait behind them.

## A longer default timeout (B19)

A call without a deadline has a timeout that the node chooses, so the node can limit the rate of those failures. Keeping an expired request queued would do the same, but would change the deadlines that the protocol sees.
These runs have `call_deadline_s=0`, whole pools and an overload of 23 s, of which the first 6 do not count.

| | Thousand operations/s | Percent of the peak | Thousand failures/s in a node |
|---|---|---|---|
| Before | 26, 29, 54 | 24 to 50 | 35, 34, 36 |
| Only the small rounds, below | 33, 34 | 31 | 29, 30 |
| **And the longer timeout** | 62, 65, 86 | 57 to 80 | 15, 16, 14 |

The cost is that such a call can take 20 s to fail, also if the node is cut off after it began.

## Small rounds of late failures (B7)

A round had up to 1,200 failures for each processor, and each hop of a commit waited for one. Rounds of 64 at all times made the 25,000 callers of `BenchmarkDelayAfterDeadline` 1.1 s late instead of 0.45 s.
So they are small only once calls are late in any case, and until no failure waits.

| | Before | After |
|---|---|---|
| Deadlines of 1 s: thousand operations/s | 29, 32, 30 | 39, 44, 46, 33 |
| The mean delay of a failure after its deadline, s | 0.42, 0.36, 0.34 | 0.97, 0.90, 0.96, 0.76 |
| A burst of 5 s: thousand operations/s | 40, 49, 29 | 31, 56, 29 |
| Thousand operations unfinished 20 s after it | 1,121; 648; 1,111 | 103, 579, 747 |
| 25,000 callers at 250 ms: the longest delay, s | 0.55, 0.60, 0.47 | 0.44, 0.49, 0.44 |
| 75,000: the longest delay, s | 2.4, 2.5, 2.9 | 3.9, 4.4, 4.5 |
| Their median delay, s | 0.70, 0.53, 0.60 | 0.40, 0.10, 0.03 |
| Their thousand successes/s | 26, 24, 24 | 24, 26, 30 |
| `BenchmarkFivefoldOverload` with 1 s on six cores: percent of the peak | 6.4, 4.2, 4.3 | 5.6, 3.5, 4.3 |

This trades the latest calls for about a third more goodput in a long overload. It does not end that overload.

## No gain

| Attempt | Result |
|---|---|
| The generator keeps its backlog in chunks. The slice was 17% of a worker's allocations | 28, 44, 49, 31 and 30 thousand operations/s, so none for goodput. It is kept |
| Windows never narrow | 6.5% and 5.3% in `BenchmarkFivefoldOverload`, against 3.9%; 40 thousand operations/s against 49 |
| That, with 16 times the slots | 9.4%; 48 thousand, with 28 times the unknown outcomes and a fraction of the takeovers at the end |
| The poller never yields | 4.2%; 46 and 45 thousand |
| Beyond 2,048 calls with short deadlines for each processor, a backlogged node refuses at once | 38%, with 27,000 goroutines instead of 500,000. But callers that retry got 14 thousand, falling to 1, and those of `BenchmarkDelayAfterDeadline` 64 successes a second |
| The same refusals, through the pacer | 11%, with 56,000 goroutines; 39 thousand, and on average no failure was late |

These are single runs, except the poller's. The last is the most promising. It was not adopted, because calls that wait for one blocked partition would make the node refuse all others, which B15 forbids. It would have to count in the intake, for each class.

## What holds the targets back

**90% of the peak, and recovery within 3 s, are missed.**

- N callers with a deadline D fail N / D times a second, whatever the store does. The application and the collector alone take half of the CPU then. Only late failures or early refusals lower that.
- `BenchmarkFivefoldOverload` can offer only 1.2 to 1.6 times the peak, because starting its callers takes the processors. Its waiting callers are bounded only by B15: up to 510,000, with 1.7 GB of stacks at 400,000.
- The workload's callers retry until they succeed, and a burst of 5 s at three times the capacity leaves 10 s of work even at the peak rate. So its backlog cannot be gone in 3 s. The benchmark without retries recovers in 0.8 to 1.0 s.
