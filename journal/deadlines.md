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
| **It must be empty at five checks in a row** | See below | 13,300; 6,800; 15,000 | 6,100; 8,100; 9,200 |
| No pacer, for comparison | 0.6, 0.9 | | |

- One check mistook the wait for a round of commits for spare capacity. It cost 13% to 27% of the writes in five runs.
- The chosen variant drained the writes in 18.3 and 16.5 s, against 17.2 and 15.0 s. In the second run, at a load average of 240, no variant drained.
  It drained the takeovers in 18.3, 14.0 and 8.1 s, against 17.1, 12.2 and 8.6 s.
- During the 2 s burst of takeovers, its goodput was 7,200, 8,900 and 12,300 a second, against 7,600, 14,300 and 19,300. That figure varies widely, but was lower in all three runs.
- The check of the run queue is for a backlog behind a slow disk. Its gain there was not measured.

`GOMAXPROCS=2 go test ./internal/runtime/node -run '^$' -bench DelayAfterDeadline -benchtime 1x`, alternately at a load average of 25:

| Delay after the deadline in an outage | Median, s | Longest, s |
|---|---|---|
| d015576 | 1.19, 1.17, 1.27 | 2.17, 2.27, 2.55 |
| Chosen | 0.015, 0.023, 0.012 | 0.70, 0.71, 0.70 |

## What remains

In the overload above, the slowest failures are still about 5 s late.
