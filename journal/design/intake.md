# Requests wait in an intake

## Problem

After the crash of a dense node, each survivor had 70,000 to 90,000 acquires in its core. From their first deadline it ran 19,000 cancellations a second and as many resubmissions under the owner's lock.
The oldest acquire started first, B3 counted its lookup but not its load, and so it expired midway. Ticks visited the backlog, and held the lock 16% to 29% of the time. Calls returned seconds late ([K25](../bugs/k25-calls-return-late-in-overload.md)).

## Options

| Option | Result |
|---|---|
| A semaphore in the node, which keeps acquires above 3,072 out of the core and starts the newest first | A prototype. It restored 1.2 lookups for each takeover. But the acquires of a blocked partition fill it, it ignores the groups by peer, and the simulator does not run it |
| The same for writes | Not built. Writes of one key would no longer share a commit, which is why goodput rises with a backlog |
| Refusing a request whose expected wait exceeds its timeout | Not built. 100,000 callers with a back-off of 100 ms then fail a million times a second, against 25,000 if they wait for a deadline of 4 s |
| **A queue by key in front of the shard's tasks, from which a caller withdraws with one compare-and-swap** | Chosen. The windows of B2 pull from it, so their slots expire as before, and a blocked partition holds up no other |

A key keeps its position when its callers give up. So a retry has a whole timeout when its turn comes, and no device starves, as it would if the newest went first.

## The cost of a failure

`GOMAXPROCS=2 go test ./internal/runtime/node -run '^$' -bench DelayAfterDeadline/overload/timeout=250 -benchtime 1x`: three nodes and 25,000 callers in one process, which retry at once after 250 ms.
Single runs on a busy 32-core guest, unless a cell has two. Each row adds to the one above.

| Change | Thousand calls/s | Median delay, s | Longest, s | Thousand successes/s |
|---|---|---|---|---|
| 596ef666 | 50 | 0.23 | 0.85 | 28 |
| Withdrawal without the core | 53 | 0.00 | 0.93 | 27 |
| A failed call reuses its memory | 46 | 0.08 | 1.33 | 22 |
| The core times the call out, and the pacer wakes it: one wake-up | 70 | 0.08 | 0.59 | 33 |
| Batches pause for 1 ms, and not for as long as the last one ran | 75, 84 | 0.09, 0.05 | 0.60, 0.41 | 27, 32 |
| 200 failures for each processor in a batch, not 100 | 93, 88 | 0.03, 0.04 | 0.23, 0.27 | 32, 29 |
| 400 | 99, 96 | 0.02, 0.02 | 0.27, 0.20 | 37, 33 |
| 1,000 | 97, 88 | 0.02, 0.03 | 0.20, 0.28 | 32, 22 |
| No store at all | 100 | 0.00 | 0.09 | |

With 75,000 callers, batches of 200, 400 and 1,000 kept 29,000, 19,000 and 8,000 successes a second, and were up to 1.4, 1.2 and 2.3 s late. So a batch has 300.

- **Wrong guess: that the cancellation under the lock was the cost.** Withdrawal alone gained nothing here. Most of a failure is the cache misses of each wake-up, on the caller's stack and context.
- **The old pause did not give failures half of the time.** A batch's run time included the turns of the node's goroutines, so failures got a fifth.
- **Without any pacing** the slowest calls were still 0.6 s late, because the scheduler is unfair to a long run queue. Goodput halved, and on one processor fell to 40 a second.
- **What remains** is the garbage collector. A cycle scans 25,000 stacks, and takes both processors for 0.2 s.

The single wake-up has a price: such a caller does not watch its context, so it notices a cancellation only at its deadline. Hence it applies only from 4,096 callers with at most a second left.
Polling their contexts would cost 7% of a core for each 25,000 (estimated).

## Windows from the round trip

Three nodes in regions 30, 60 and 80 ms apart, with four shards each, of which one takes over 15,000 devices at once. Two alternating runs each, which differ only in `MaxWindowGrowth`.

| Windows | Takeovers/s | Last device, s |
|---|---|---|
| Fixed | 3,830; 3,820 | 3.7, 3.7 |
| **In proportion to the fastest commit** | 17,700; 19,400 | 0.65, 0.60 |

The median latency of lightly loaded windows was considered as the round trip, and not built. On a saturated node it includes queueing, so wider windows would raise it further.

## Ticks

In a profile of a collapse on starved cores, with the intake in place, `tickPipelines` still took 2.8% of all CPU, and half of that for loads. Each pipeline and each lookup now has a timer, whose interval grows with its age.
Replication's client already had a heap and a budget for each tick. The gain was not measured alone.

## Batches

32 submissions share the shard's lock, a reading of the clock and a prefetch. `write-peak-3` on four busy cores gave 16,800 writes per CPU-second before and 17,400 after, in the only pair of three without steal time. That is within the noise.

- In a profile, the `select` on a shared context took 2.5% of the CPU, half of it in the channel's lock. Callers now watch one of 64 copies of such a channel.
- Waking a caller took 2.6%, nearly all in cache misses. Deferring that until the shard unlocks would only move it, so it was not built.
- Reading the clock for the deadline inside the queue's lock made each waiting caller's stack grow past 4 KiB, which took 6% of the CPU after a crash. `Execute` now has a frame of 112 bytes instead of 336, and the loop converts the time.

## With shards, on idle cores

An idle 32-core guest whose speed varied between runs, with several of these Go benchmarks side by side on separate cores. *Before* is 571c534a, which also lacks the shards and the read barrier, so these are not the intake's own gains.

| | Before, two runs | After, two runs |
|---|---|---|
| `BenchmarkStormOfAcquires`, 300,000 at once: thousand acquires/s | 21, 13 | 49, 37 |
| Thousand failed calls | 325, 696 | 1, 122 |
| Connected devices' writes, p50 and p99, ms | 6, 213; 11, 255 | 3, 286; 7, 213 |
| `BenchmarkFivefoldOverload` with timeouts of 5 s: peak, thousands/s | 66, 45 | 182, 125 |
| Goodput, percent of that | 17, 5 | 28, 43 |
| Recovery, s | 3.2, over 7 | 0.6, 2.4 |

**The target of 90% of the peak is missed.** Twelve further runs kept 14% to 25% with timeouts of 1 s, and 24% to 52% with 5 s. They recovered within 0.3 to 3.2 s.
That benchmark starts a goroutine for each call in the node's process. Five times its peak would be 900,000 a second, more than its processors can start, and it reached only 0.5 to 1.4 times the peak. So the run queue is never short.
The probable cause is that each hop of a commit then waits behind thousands of new goroutines, while the window narrows because of that latency. That was not traced.

- **A submission queue without a lock gained nothing,** although a mutex profile had 95% of all waiting on that lock. Goodput was 14%, 20% and 25% against 18%, 23% and 24%, and with 5 s 42%, 48% and 52% against 24%, 50% and 45%. It is not in the code.
- **The shards made failures late again.** Their loops lengthen each round of the pacer, so it held 22,000 of the 25,000 callers while the rest kept the node busy. Releasing four batches at once, while at most 50 wait, cut the longest delay from 0.35–0.88 s to 0.26–0.54 s in nine runs each.
  Goodput was 36,000 to 60,000 a second before, and 37,000 to 55,000 after. 75,000 callers were 1.9 to 3.0 s late with either.
- **Larger windows of lookups are undecided.** In single runs of `dense-6`, 99% of the devices resumed in 18.3 s as it is, in 10.1 s with four times the slots, and in 14.8 s without the acquires' equal share. The unchanged build varies from 8 to 18 s with its host.
  Without that share, the connected devices' p99 was 1.6 s, against 15.6 and 6.4 s.
