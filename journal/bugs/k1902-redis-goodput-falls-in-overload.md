# K1902: the Redis port loses goodput in an overload

State: open

- **Found by** a model. Another traced it. Each of three nodes had at most one processor of a busy guest, where repeats of one run differ by up to half.
- **Symptom.** At five times its capacity, a node should keep 80% of its peak goodput.

  | Clients | Thousand commands/s | With few connections |
  |---|---|---|
  | 9,000 connections without pipelines, which reconnect and retry after 250 ms | A mean of 11 to 14 in four runs, and as little as 0 in the first second | 12 to 33 |
  | 4,000 connections with pipelines of 64, and no deadline | A mean of 30 to 54 in eight runs, and of 3 and 21 in two | 31 to 71 |

  A scaled `dense-overload-3` with `--interface=resp` kept 75% of its peak. With `call_deadline_s=0.25` it kept 47%, and left 431,000 operations unfinished. On busier cores it kept about a quarter.
- **Cause.**
  - *Reconnects.* The node's processor is full, but not with connecting: the profile is that of ordinary commands. 4,000 connections without timeouts also complete only 15 to 18 thousand. B11 admits clients until their latency exceeds their timeout, so about 1,000 to 4,700 commands a second are still abandoned.
  - *Pipelines.* Each connection's share is about one call, so all pipelines finish late, and those of unnamed clients reach their [time limit](../../docs/redis.md#time-limits). In the worst run, 50,000 commands a second failed, and writing the replies took 28% of the node's CPU.
  - *The benchmark.* Its client shares each connection among 1,024 calls, and keeps it open after a timeout. The node's count of commands equalled the client's successes, errors and timeouts together, and the timeouts were 40% in the first 15 s. So the node runs every abandoned command, and nothing tells it their deadlines.
- **Fixed in part.** A connection that waited for its calls allocated 16 KiB for each of them, to read ahead. That took 9% of the CPU with those pipelines. With a pooled buffer, three alternating runs needed 152 to 154 MB instead of 174 to 186.
  They completed 41, 37 and 54 thousand commands a second against 30, 38 and 40, which is within the noise. `TestChecksOfEmptySocketAllocateNoBuffer` pins it.
- **Since then,** in one run each on quieter cores, with deadlines of 250 ms, 1 s and 2 s: the 9,000 connections completed 20, 16 and 22 thousand a second, against 22 to 34 for 256. The 4,000 pipelining ones completed 42, 44 and 67, against 124 for 32, in under 240 MB.
  Once they had left, a small load had about its full rate within 2 s. But up to 20,000 pipelined commands a second got errors, which were not traced. A listen queue that is never empty may make a new connection's input seem older than its time limit.
- **Wrong guess.** The first run of 9,000 connections completed almost nothing, but its generator had one core. The table's had two, and used 57% to 140% of one. The two slow runs of pipelines came before it also had several source addresses, so it may have contributed to those.
- **Tried, in one run each, and not kept.**

  | Change | Result |
  |---|---|
  | B11's interval grows with the backlog, up to 10 ms | No gain without pipelines, and it would slow reconnects in a partial outage |
  | B11 waits 1 or 4 ms even without a backlog | Worse: almost nothing for 3 to 4 s, probably while the listen queue held connections whose clients had left |
  | A share of at least 8 calls | No gain, and a single command would wait behind a longer queue |
- **Test.** None. It is a target of speed. That workload shows it, with the [options of the scaled run](../design/delayed-failures.md#each-changes-own-gain).
