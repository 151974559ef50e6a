# A failure waits only for a processor

## Problem

B7 held failures whenever requests waited. On a node that was cut off, 25,000 callers with deadlines of 250 ms therefore returned seconds late, while its processors were mostly idle.
A cancellation did not end the wait either.

All figures are from a 32-core machine that ran other work, with load averages of 25 to 240. Variants ran side by side, so compare only those of one run.
The overload had three nodes of one processor, deadlines of 250 ms, no back-off, and 60 times the load for 2 s: 300,000 writes/s, or 120,000 takeovers/s beside as many writes.

## Pacing the start of a retry failed

The first design returned every failure at once, marked its key, and made the key's next call wait before it entered the core, newest first. That wait could end with its context.
It met every deadline that the scheduler allowed, and collapsed in an overload. In one run each, with bursts of 100 and 80 times the load:

| Completed in the backlog, per second | Writes | Takeovers |
|---|---|---|
| Holding failures | 49,900 | 21,600 |
| Pacing starts | 3,500 | 0 |

The core then had 3% of the CPU for its messages. The rest went to the callers' contexts, timers, wake-ups and garbage. No design avoids that: callers that return on time and retry at once
fail 100,000 times a second, which takes a whole core. **With too little CPU, either deadlines or goodput must give way.**

## Holding failures only while that helps

| Variant, each adding to the one above | Outage: longest delay in two runs, s | Writes per CPU-second in the backlog, three runs | The same with takeovers |
|---|---|---|---|
| As released | 4.7, 5.0 | 13,800; 9,100; 16,200 | 6,100; 8,000; 8,400 |
| Without a recent success, full batches follow each other at once | 0.9, 1.1 | 12,600; 8,000; 15,600 | 6,100; 8,300; 8,800 |
| An interval ends when the run queue is empty | 0.6, 0.8 | 12,100; 7,400; 13,200 | 5,900; 7,800; 9,100 |
| It must be empty at five checks in a row | See below | 13,300; 6,800; 15,000 | 6,100; 8,100; 9,200 |
| No pacer, for comparison | 0.6, 0.9 | | |

- One check mistook the wait for a round of commits for spare capacity. It cost 13% to 27% of the writes in five runs.
- The last variant drained the writes in 18.3 and 16.5 s, against 17.2 and 15.0 s. In the second run, at a load average of 240, no variant drained.
  It drained the takeovers in 18.3, 14.0 and 8.1 s, against 17.1, 12.2 and 8.6 s.
- During the 2 s burst of takeovers, its goodput was 7,200, 8,900 and 12,300 a second, against 7,600, 14,300 and 19,300. That figure varies widely, but was lower in all three runs.
- The check of the run queue is for a backlog behind a slow disk. Its gain there was not measured.

`GOMAXPROCS=2 go test ./internal/runtime/node -run '^$' -bench DelayAfterDeadline/outage -benchtime 1x`, alternately at a load average of 25:

| Delay after the deadline in an outage | Median, s | Longest, s |
|---|---|---|
| d015576 | 1.19, 1.17, 1.27 | 2.17, 2.27, 2.55 |
| The last variant | 0.015, 0.023, 0.012 | 0.70, 0.71, 0.70 |

## Equal shares in an overload

That fixed outages, but in an overload the slowest failures were still 5 to 13 s late. The following runs had reserved cores.

**The limit.** N callers with a deadline D that retry at once make N / D calls a second. A call that only waits for its context costs 8 µs, and one that fails in the node about 25 µs.
So 25,000 callers at 250 ms need 0.8 processors without any store, and 2.5 with this one. If failures get a share S of P processors, they are late by about N x 25 µs / (S x P) - D.
The pause between batches was 15 times a batch's run time, so failures got under a tenth of the CPU.

`GOMAXPROCS=2 go test ./internal/runtime/node -run '^$' -bench DelayAfterDeadline -benchtime 1x` runs three nodes and 25,000 callers in one process. With a deadline of a minute, 43,800 calls succeed each second.
One run each. *Shedding* kept all but 2,048 calls out of the core, where they only waited for their context.

| Pause, in run times | Longest delay, s | Successes/s | With shedding: delay | Successes/s | One processor: delay | Successes/s |
|---|---|---|---|---|---|---|
| 15 | 4.8 | 39,700 | | | 5.4 | 15,400 |
| 3 | 1.9 | 31,000 | | | 5.4 | 17,600 |
| **1** | 1.3 | 27,700 | 1.0 | 28,300 | 3.5 | 16,400 |
| 0.5 | 0.8 | 31,400 | 0.7 | 33,500 | 4.3 | 16,300 |
| 0 | 0.7 | 15,100 | 0.6 | 22,600 | 1.1 | 3,100 |
| No store | 0.1 | | | | 0.35 | |

Batches of 25 or 400 for each processor, in place of 100, only moved along the same curve.

On real processes, three nodes of two processors were offered 450,000 writes/s from 25,000 devices each, or 180,000 takeovers/s from 100,000, for 2 s. Each cell is the longest delay, then the time to drain, in seconds.

| Variant | Writes | Takeovers |
|---|---|---|
| A pause of 15 run times, three runs | 6.0, 6.3, 7.3; 12.3, 13.5, 15.4 | 11.7, 12.8, 11.4; 13.1, 14.4, 13.6 |
| **One run time**, alternating with those | 1.3, 1.5, 1.6; 15.8, 17.1, 19.2 | 4.0, 4.5, 4.8; 16.5, 19.3, 19.1 |
| Half of one | 1.6; 20.7 | 4.4; 20.9 |
| Half of one, with shedding above 4,096 calls | 1.1; 20.2 | 3.7; 15.8 |
| No pause | 0.8; never | |

- With one processor, the writes' longest delay fell from 12.6 to 4.9 s. The former drained in 24.9 s, and the latter had 43,000 operations left when the run ended.
- Shedding was rejected. It gained a fifth, and would be a second admission mechanism that ignores the classes of B2. A plain request id would also wait there untracked (O21).
- A fixed limit on the delay was rejected: it is the last row whenever there are enough callers.
- The check of the run queue is gone, because a pause is now shorter than its five samples.

**Those 43,000 operations were most likely a backlog that outlasted the run.** The benchmark stops 15 s after its schedule. On 32965df and a busy machine, the same burst on one processor a node was served at 26,000 writes/s,
and at no less than 8,800 in any second. It left 297,317 operations with a `duration_s` of 13, and none with 75: it drained in 44.2 and 44.9 s. The takeovers of 100,000 callers a node drained in 22.8 and 21.4 s.

## Shedding without pacing failed

The cheapest possible failure was tried last. Beyond a limit of calls in the core, a call only waited for its context, and returned a preallocated error without waiting for a batch.
The same benchmark, with deadlines of 250 ms, two runs each, on four reserved cores of a busy machine:

| Callers, processors | As it is: longest delay, s | Successes/s | Limit of 2,048: delay | Successes/s | Limit of 256: delay | Successes/s |
|---|---|---|---|---|---|---|
| 25,000, two | 0.97, 1.07 | 28,000; 27,100 | 0.43, 0.37 | 16,000; 16,800 | 0.34, 0.29 | 13,000; 18,500 |
| 25,000, one | 3.4, 3.3 | 12,400; 18,800 | 0.77, 0.71 | 3,100; 7,100 | 0.76, 1.06 | 1,900; 4,500 |
| 75,000, two | 2.6, 2.2 | 24,100; 22,700 | 3.3, 3.2 | 1,000; 860 | | |

It would meet the 0.5 s of K25's test, at 60% of the goodput. But with three times the callers it kept 4% of the goodput, and its slowest calls were later than with pacing, so it is not in the code.

## What remains

No design was both on time and productive where the callers' retries need more than the whole CPU. The delay was then within twice that of the design that collapses. [The intake](intake.md) later halved the cost of a failure, and replaced the pause.
