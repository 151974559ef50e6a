# Where the time to resume goes

## Problem

With the [exit watcher](../design/exit-watcher.md), a voter's 25,000 devices resumed in 0.40 s and a zone's in 3.4 s. The profile was flat, and was read as "the CPU is the limit".

A temporary tracer then recorded, on every node and every 10 ms, the CPU time, page faults, epoch and completed operations. Runs have 24 nodes on a quiet 32-core
machine, with the [commands](measurements.md#commands) of the manual. *Small* is 9 nodes on 9 shared cores, with as many displaced devices for each survivor. *P* is `GOMAXPROCS`.

## The trace of a voter's crash

| From the kill | What happens |
|---|---|
| 1 ms | The coordinators have the exit notice |
| 10 to 50 ms | The members install the expulsion |
| 0 to 50 ms | Each node starts 22,000 callers a second, at about 30 µs each. A quarter of its CPU grows their stacks |
| 50 to 200 ms | The 11 voters are saturated. The other nodes are half idle |

The crash took 0.26 s with P=1, but 0.46 to 0.51 s with P=8, whose last fifth of the takeovers ran at 20,000 a second on a nearly idle cluster. So CPU was not that limit.

**Roofline.** A takeover after a crash costs about 60 µs on the voters, their own share of the devices included. Eleven single processors, less 0.3 each for the steady load, need 0.19 s for
25,000. Eight need 2.1 s for a zone's 200,000, or 1.5 s with no other load. With P=1 both events are now near that bound, and no function has over 4% of the profile.

## Designs

| Design | Without | With | Kept |
|---|---|---|---|
| **Copies slow down during a burst of loads (B12)**, P=8 | 0.40, 0.35, 0.41 s; others' p99 126, 118, 150 ms | 0.23, 0.27, 0.25 s; 41, 47, 52 ms | Yes |
| A delta encodes each list of replicas once. Median time to the expulsion's map (small, with the next three rows) | 49, 44, 35 ms | 28, 32, 22 ms | Yes |
| One reader passes disk reads to the voter in batches (6 nodes, P=8) | 0.80, 0.67 s | 0.69, 0.60 s | Yes |
| Hints wait for acquires (B12): hints after a zone's loss | 29,000 to 42,000 | 2,000 to 5,500 | Yes |
| A load asks two voters during a reconfiguration too, and a draining one last: reads for each load in a drain | 2.3 (12 nodes) | 1.2 | Yes |
| A hedge waits for the mean latency: hedges (small) | 3,226, 2,776, 2,845 | 1,833, 3,213, 1,119 | Yes, since a zone's loss with wide windows caused 101,000. No gain in time was shown |
| Readers that contend for the pool retire, P=8 | 0.27, 0.18, 0.17 s | 0.19, 0.20, 0.20 s | No |
| Windows of 64 instead of 256 and 512 (small) | 0.24, 0.25, 0.19 s; 57, 85, 57 ms | 0.26, 0.31, 0.28 s; 23, 25, 22 ms | No: still four times the steady p99, and time to resume comes first |
| Windows of 768 (small) | The same | 0.26, 0.19, 0.17 s; 121, 82, 67 ms | No |
| Priority for writes: a voter pauses for 1 ms after 32 loads (small) | The same | 0.23, 0.24, 0.22 s; 46, 53, 51 ms | No |
| A load frees its acquire's slot (small, medians of six) | 0.22 s; 58 ms | 0.22 s; 100 ms | No |
| That, only above 1,024 waiting acquires. A zone, P=1 | 2.62, 2.22, 1.98 s | 1.94, 2.13, 1.80 s | No: in the third and quietest pair, writes took 77 ms instead of 23 meanwhile |
| The same, P=8 | 2.56, 1.64, 1.40 s | 1.53, 1.56, 1.35 s | No: 26 ms instead of 11 |

The voter's [own goroutine](../design/locking.md) and other changes to the write path arrived after the first row, and took its 0.25 s to about 0.2 s.

## Wrong guesses

- **The slow tail was first blamed on the 32 readers**, because thousands of loads were queued. Batching them left it as it was.
- **The copy looked innocent**, at 1% of the cluster's profile, and delaying it had gained nothing in a small cluster. But it runs on just two voters, which serve a quarter of all
  takeovers. It takes the voter's mutex about 4,000 times, and presumably puts the data lane's reader to sleep each time. Only a trace of each node showed it.
- **The rebuild (O8) was thought to be the tail at 240 nodes.** In six crashes on machines, the last rebuild ended 151 to 278 ms after the notice, and the last device resumed 393 to 604 ms after the kill.
  Only about 104 devices, whose home died too, need a rebuild, yet 2,000 to 8,000 finished between 300 and 400 ms. The expulsion took 86 to 128 ms from the first node to the last, which led to the smaller delta.

## Not built

A rebuild that does not wait for every member could grant a key whose loaded copy names the dead incarnation. But that owner may have handed the record over just before it died.
The receiver would have to serve nothing before its first commit, a change of home would have to fence that commit, and a grant would have to be revocable.
A standby home adds a hop to moves instead. Either helps only those 104 devices, and the slowest member has as many of its own to take over.

## What remains

- **Other devices' p99** is 4 to 12 times the steady one. Twice would allow 40 ms of slow writes, and the arrival of the callers alone saturates the machine for 50 ms, before the first load.
- **A drain** of 50 ms is a crash plus the draining node's serial work: it ends 25,000 handles and answers their transfers.
- **240 processes on one machine** still cannot carry a tenth of the fleet's load. One run, on a host that withheld 5 cores on average, completed 28,000 of 50,000 operations/s and left 68,880 unfinished,
  with no violation or false expulsion. Its 57,000 directed links are too quiet to batch, and each process has its own timers. System calls took 43% of the profile, socket writes alone 28%,
  and the check of the connections' liveness 6%. Handling requests and frames took 17%.

## The result at 240 nodes

These changes did not shorten the time at 240 nodes on 120 machines. A voter's crash took 0.51, 0.54 and 0.57 s, each as the first crash of its run.
Before them, on other machines, three crashes of one run took 0.60, 0.41 and 0.39 s.

In the second run, every node had the new map 72 ms after the first report of the exit, and the last rebuild ended at 257 ms. The cluster completed 54,000, 144,000
and 111,000 takeovers/s in the second to fourth tenths of a second. Those machines serve about 215,000 in a long storm, which needs no loads, so 25,000 devices
take at least 0.12 s. With the map and a takeover's steady p99 of 0.1 s, that alone is 0.29 s.
