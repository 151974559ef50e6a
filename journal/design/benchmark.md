# Benchmark: load generation and checking

The benchmark must drive 1,000 processes and 150 million operations, check every answer, and use so little CPU that it does not decide the comparison between stores.
Figures are single runs on a shared 32-core KVM guest that other jobs kept busy.

## Schedule

| Option | Verdict |
|---|---|
| Every worker computes the whole schedule | Not built: work and memory per worker would grow with the cluster |
| One file of all operations for each worker | Not built: 150 million steps of 22 bytes are 3.3 GB, and every machine would generate all of them |
| **Files of moves, remote operations and churn only; workers draw the rest** | Chosen. The schedule of `fleet.json` takes 3.0 s to generate (`BenchmarkGenerateFleet`) |

Workers never talk to each other, so two moves of one device can reach the store in the wrong order. Each acquire therefore carries a generation from the schedule, as a real
server's would, and the store refuses the older one.

Operations of one device run concurrently. Running them in turn is simpler, but the most popular device of the fleet makes about 200 writes a second, and would queue behind
itself at 5 ms a write: the benchmark would measure its own queue.

In a CPU profile of 24 workers at 50,000 operations/s, the generator's goroutine took 1.8 of 65.8 s, of which 0.6 s were the store's local reads. The benchmark's share of the
other goroutines was about 1.2 s. That leaves out the kernel's cost of one timer wake-up a millisecond. The price of that tick is about 0.6 ms of median latency on a read
whose service time is 0.004 ms.

## Threads

With `GOMAXPROCS` 1, 24 workers gave 4,817 operations per CPU-second and a p99 of 46 ms (while being profiled); with 2, 3,988 and 19 ms. The default is an even share of the
cores. The load on the machine differed between the two runs, so the choice deserves a measurement on a quiet one.

## History

A call is written to a shared file mapping as unknown before it is made, and completed in place. That costs no system call, and survives `kill -9`. A buffered log would lose
the last acknowledged writes of a killed owner, which are the ones most likely to be lost. Latencies come from the same file, so a killed worker's are reported too.

## Checker

Porcupine searches, which is exponential in the number of concurrent calls, and a hot record has thousands. Unique payloads and a counter that rises by one make the order of
writes evident instead. One core sorts and checks 500,000 calls in 0.33 s (`BenchmarkCheckShard`), so 150 million take about 100 CPU-seconds. A test compares the verdicts with porcupine's
on 10,000 random histories.

Payload and counter are checked apart. A joint check needs each update to increment the counter atomically, which would add work to every store's update.

Between machines, clock uncertainty hides any error shorter than it. So the checker also orders calls by token, which needs no clock. The first version of that check gave the
initial, absent value the token of its first reader, and so missed a new owner that saw nothing of the previous owner's first write. A scripted case found it.
