# No call visits all records

**Problem.** With a million records, each status took the owner's lock for 20 to 30 ms, a crash's map for 242 ms and an expulsion for 4.3 s. A drain passed all drained entries again on every tick.
After a pause the node also loaded every value again.

**Result.** The longest call with 500,000 handles in one shard, in ms (`BenchmarkDenseShard`; three alternating runs on a busy machine):

| Call | Before | After | Change |
|---|---|---|---|
| Statistics | 13, 21, 13 | 0.02 | A striped counter of uses replaces the sum over all entries |
| A map that moves one home in 48 | 33, 23, 25 | 4.4, 5.4, 4.9 | Entries are listed by partition |
| An insertion | 126, 79, 18 | 18, 10, 10 | The table has 64 segments that grow separately. The rest was not traced; a segment has 8,000 entries |
| An expulsion | 971, 884, 852 | 0.005 | Handles are listed when needed, or 1,024 in a tick (H26) |

The search for hot keys releases the lock after every 1,024 entries, and a drain and the sweeper keep a cursor. Those were not timed alone.

## Whole runs

Three runs each at 85bdd658, on 32 idle cores with `--gomaxprocs=8`. None had a violation, an unfinished operation or a lost handle. Neither target is met.

| Workload | Measure | Runs | Target |
|---|---|---|---|
| `dense-pause-6` | All 500,000 devices write again, s after the pause of 3 s began | 17.4, 19.1, 16.4 | 8 |
| `dense-drain-6` | The others' p99 during a drain, ms | 2,298, 210, 323 | Twice the usual |
| | During a status poll, ms | 171, 26, 137 | The same |

The p99 before those events was itself 20 to 570 ms, which was not traced. After the pause, the node resumes about 35,000 handles a second while 11 of the cores are idle.
In a smaller run it was demoted as saturated and slow within 2 s. Calls that await a resume also bypass the intake (B14), and the window of resumes has not been varied.

## What failed

- **A cheaper eager expulsion.** A table of the right size, and dropping the old one whole, gained nothing: 1.2 to 2.1 s against 1.0, now that it also kept the copies. The guess had been that the map's growth was the cost.
  The profile shows four dependent cache misses for each handle, more of them in the order of partitions than in that of arrival.

## Rejected

- **Counting uses in steps of 16,** to spare the shared counter. A dense node's records each have few uses, so the metric would lag by a whole sweep.
- **Keeping the old entry in place of its copy.** It refers to its shard, whose directories would stay in memory until the last handle had resumed.
- **Reusing a kept copy on the strength of its token.** A write by key leaves the token unchanged.
- **Reusing it when only a log has its version.** That concerns the last second's writes, which load as before.
